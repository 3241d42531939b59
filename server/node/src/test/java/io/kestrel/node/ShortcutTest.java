package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Append;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Subscription;
import io.kestrel.node.config.NodeSize;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The node's hub and a subscription's own reader both deliver. Together they must look like one. */
@Timeout(120)
class ShortcutTest {
    private static final Query WATCHED = Query.tagged("watched");

    private final Random random = new Random(1);
    private final List<Delivery> sent = new CopyOnWriteArrayList<>();
    private final AtomicBoolean sending = new AtomicBoolean();
    private final AtomicInteger overlaps = new AtomicInteger();
    private final AtomicInteger eventsFromReader = new AtomicInteger();
    private ScriptedNode node;
    private Subscription subscription;

    @BeforeEach
    void subscribe(@TempDir Path folder) {
        node = new ScriptedNode(folder, NodeSize.of(256 << 20, 2)).committingAtOnce();
        subscription = node.store()
                .subscribe(WATCHED, Position.START, ScriptedNode.caller())
                .join();
    }

    @AfterEach
    void stop() {
        subscription.close();
        node.close();
    }

    @Test
    void hubAndReaderTakeTurnsWithNoGapDuplicateOrReordering() {
        var offers = new AtomicInteger();
        read(delivery -> offers.incrementAndGet() % 3 != 0 && send(delivery));

        // Some appends match nothing, some are small enough for the hub, and some are too large for it.
        while (offers.get() < 100) {
            commit(List.of(0, 1, 1, 1, 3, 40).get(random.nextInt(6)));
            LockSupport.parkNanos(random.nextInt(6_000_000));
        }

        assertAllWasSentOnceAndInOrder();
        assertThat(eventsFromReader).hasPositiveValue();
    }

    @Test
    void theReaderSendsWhatTheShortcutDeclines() {
        var offers = new AtomicInteger();
        read(_ -> offers.incrementAndGet() < 0);

        while (offers.get() < 10) commit(1);

        assertAllWasSentOnceAndInOrder();
    }

    @Test
    void aReaderWhoseWaitEndsDuringADeliveryOfTheHubDoesNotRepeatIt() {
        var offered = new AtomicBoolean();
        read(delivery -> {
            // Longer than the reader waits before it reports progress.
            long untilNanos = System.nanoTime() + 1_000_000_000;
            while (!offered.get() && untilNanos - System.nanoTime() > 0) LockSupport.parkNanos(10_000_000);
            offered.set(true);
            return send(delivery);
        });

        while (!offered.get()) {
            commit(1);
            LockSupport.parkNanos(20_000_000);
        }

        assertAllWasSentOnceAndInOrder();
    }

    @Test
    void whatTheShortcutThrowsEndsItsReaderAndNothingElse() {
        var gone = new UnavailableException("the client has gone", ScriptedNode.PATIENCE);
        var sentBefore = new AtomicInteger(-1);
        CompletableFuture<Void> reader = read(_ -> {
            sentBefore.set(sent.size());
            throw gone;
        });

        while (!reader.isDone()) commit(1);

        assertThatThrownBy(reader::join).cause().isSameAs(gone);
        assertThat(sent)
                .as("it may have sent that delivery, so none may follow")
                .hasSize(sentBefore.get());
        assertThat(node.fatal).isEmpty();
    }

    private CompletableFuture<Void> read(Predicate<Delivery> shortcut) {
        subscription.offerTo(shortcut);
        Runnable reader = () -> {
            while (true) {
                Delivery delivery = subscription.next();
                eventsFromReader.addAndGet(delivery.events().size());
                send(delivery);
            }
        };
        return CompletableFuture.runAsync(reader, Thread::startVirtualThread);
    }

    private boolean send(Delivery delivery) {
        if (sending.getAndSet(true)) overlaps.incrementAndGet();
        LockSupport.parkNanos(100_000);
        sent.add(delivery);
        sending.set(false);
        return true;
    }

    private void commit(int matches) {
        List<Event> events = new ArrayList<>(List.of(Event.of("Other", "other")));
        Stream.generate(() -> Event.of("Seen", "watched")).limit(matches).forEach(events::add);
        node.commit(Append.of(events));
    }

    private void assertAllWasSentOnceAndInOrder() {
        commit(1);
        var expected = node.read(Selection.events(WATCHED));
        ScriptedNode.await(
                () -> !sent.isEmpty() && !expected.head().isAfter(sent.getLast().through()));

        List<StoredEvent> events = new ArrayList<>();
        long through = 0;
        for (Delivery delivery : sent) {
            for (StoredEvent event : delivery.events())
                assertThat(event.position().value())
                        .isBetween(through + 1, delivery.through().value());
            assertThat(delivery.through().value()).isGreaterThanOrEqualTo(through);
            through = delivery.through().value();
            events.addAll(delivery.events());
        }
        assertThat(expected.first().truncated()).isFalse();
        assertThat(events).isEqualTo(List.copyOf(expected.first().events()));
        assertThat(overlaps).hasValue(0);
    }
}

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
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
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
    void aThreadThatIsBehindPutsRoundsOffButNotForEver() {
        var offers = new AtomicInteger();
        var timesAsked = new AtomicInteger();
        read(new Subscription.Shortcut() {
            @Override
            public boolean offer(Delivery delivery) {
                offers.incrementAndGet();
                return send(delivery);
            }

            @Override
            public boolean awaitsItsThread() {
                return timesAsked.incrementAndGet() > 0;
            }
        });

        while (offers.get() < 10) commit(1);

        assertThat(timesAsked).hasValueGreaterThanOrEqualTo(9 * 5);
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

    @Test
    void aWaitingSubscriptionReadsNothingForEventsThatItDoesNotMatch() {
        var wide = new Query(IntStream.range(0, 1000)
                .mapToObj(i -> new Query.Item(List.of(), List.of("other", "doc:" + i)))
                .toList());
        var pagesRead = new AtomicInteger();
        Subscription.PageGate gate = page -> {
            pagesRead.incrementAndGet();
            return page.get();
        };
        try (Subscription idle = node.store()
                .subscribe(wide, Position.START, ScriptedNode.caller())
                .join()) {
            idle.next(gate);
            pagesRead.set(0);
            for (int i = 0; i < 20; i++) commit(1);
            Position head = node.read(Selection.count(Query.ALL)).head();

            while (head.isAfter(idle.next(gate).through()))
                assertThat(node.fatal).isEmpty();
            assertThat(pagesRead).hasValue(0);

            node.commit(Append.of(Event.of("Seen", "doc:999", "other")));
            List<StoredEvent> events = List.of();
            while (events.isEmpty()) events = idle.next(gate).events();
            assertThat(events)
                    .singleElement()
                    .extracting(StoredEvent::position)
                    .isEqualTo(Position.of(head.value() + 1));
        }
    }

    @Test
    void aSubscriberWhoseMatchesTheHubHadNoRoomForGetsThemAll() {
        // Each event matches every tag's subscriber, which is more in one batch than any node keeps.
        List<String> tags = IntStream.range(0, 64).mapToObj(i -> "tag" + i).toList();
        List<Query> queries = tags.stream()
                .flatMap(tag -> Stream.of(Query.tagged(tag), Query.typeAndTags("A", tag)))
                .toList();
        var caughtUp = new AtomicInteger();
        List<CompletableFuture<Integer>> readers = queries.stream()
                .map(query -> CompletableFuture.supplyAsync(
                        () -> countThrough(10_000, query, caughtUp), Thread::startVirtualThread))
                .toList();
        ScriptedNode.await(() -> caughtUp.get() == queries.size());

        node.commit(Append.of(Collections.nCopies(10_000, Event.of("A", tags.toArray(String[]::new)))));

        assertThat(readers).allSatisfy(reader -> assertThat(reader.join()).isEqualTo(10_000));
    }

    private int countThrough(long position, Query query, AtomicInteger caughtUp) {
        try (Subscription one = node.store()
                .subscribe(query, Position.START, ScriptedNode.caller())
                .join()) {
            Delivery delivery = one.next();
            caughtUp.incrementAndGet();
            int events = 0;
            while (delivery.through().value() < position) {
                delivery = one.next();
                events += delivery.events().size();
            }
            return events;
        }
    }

    @Test
    void manySubscribersComingAndGoingEachGetExactlyTheirMatches() {
        List<String> tags = IntStream.range(0, 40).mapToObj(i -> "tag" + i).toList();
        // With these, an event that has all the tags is too much for the hub, which leaves it to the readers.
        Stream<Query> pairs = tags.stream().map(tag -> Query.tagged(tag, "tag1"));
        Stream<Query> others = Stream.of(
                Query.ALL,
                Query.ofTypes("A"),
                Query.typeAndTags("B", "tag0"),
                Query.typeAndTags("A", "tag2", "tag0").or(Query.tagged("tag0")).or(Query.ofTypes("A", "C")),
                Query.tagged("tag3", "tag2", "tag1").or(Query.tagged("tag1", "tag2", "tag3")));
        List<Query> queries = Stream.concat(pairs, others).toList();
        var end = new CompletableFuture<Position>();
        List<CompletableFuture<List<StoredEvent>>> readers = queries.stream()
                .map(query -> CompletableFuture.supplyAsync(() -> follow(query, end), Thread::startVirtualThread))
                .toList();

        for (int i = 0; i < 300; i++) {
            List<String> some = i % 50 == 0
                    ? tags
                    : tags.subList(0, 5).stream()
                            .filter(_ -> random.nextBoolean())
                            .toList();
            node.commit(Append.of(Event.of("ABC".substring(i % 3, i % 3 + 1), some.toArray(String[]::new))));
            LockSupport.parkNanos(random.nextInt(3_000_000));
        }
        end.complete(node.read(Selection.count(Query.ALL)).head());

        for (int i = 0; i < queries.size(); i++)
            assertThat(readers.get(i).join())
                    .as("%s", queries.get(i))
                    .isEqualTo(List.copyOf(
                            node.read(Selection.events(queries.get(i))).first().events()));
    }

    /** Subscribes anew after every other delivery of its own reader. */
    private List<StoredEvent> follow(Query query, CompletableFuture<Position> end) {
        List<StoredEvent> events = new CopyOnWriteArrayList<>();
        Position through = Position.START;
        while (end.getNow(Position.END).isAfter(through)) {
            try (Subscription one = node.store()
                    .subscribe(query, through, ScriptedNode.caller())
                    .join()) {
                one.offerTo(delivery -> delivery.through().value() % 7 != 0 && events.addAll(delivery.events()));
                for (int i = 0; i < 2; i++) {
                    Delivery delivery = one.next();
                    events.addAll(delivery.events());
                    through = delivery.through();
                }
            }
        }
        return events;
    }

    private CompletableFuture<Void> read(Subscription.Shortcut shortcut) {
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

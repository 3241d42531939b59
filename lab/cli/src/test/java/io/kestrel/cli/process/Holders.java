package io.kestrel.cli.process;

import static io.kestrel.cli.process.RealProcessTest.await;
import static io.kestrel.cli.process.RealProcessTest.committed;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.ConsumerWorker;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Load in the background: holds that release themselves, of which every second is paid for if it still can be. A consumer mails
 * each hold, and first fails at every fifth.
 */
final class Holders implements AutoCloseable {
    private static final Duration DELAY = Duration.ofSeconds(3);
    private static final Duration BREATH = Duration.ofMillis(40);

    private final KestrelClient client;
    private final Map<String, Position> holds = new ConcurrentHashMap<>();
    private final Set<String> paid = ConcurrentHashMap.newKeySet();
    private final Set<String> failedOnce = ConcurrentHashMap.newKeySet();
    private final ConsumerWorker worker;
    private final CompletableFuture<Void> holder;
    private volatile boolean stopped;

    Holders(KestrelClient client) {
        this.client = client;
        client.consumers()
                .put(ConsumerDefinition.of("mail", Query.ofTypes("Held"))
                        .maxAttempts(100)
                        .ackWithin(DELAY));
        worker = client.consumers().work("mail", message -> {
            String hold = message.events().getFirst().event().tags().getFirst();
            if (hold.matches(".*[05]") && failedOnce.add(hold))
                throw new IllegalStateException("the mail server is down");
            client.append(Append.of(Event.of("Mailed", hold)).acknowledging(message.receipt()));
        });
        holder = CompletableFuture.runAsync(this::keepHolding, Thread::startVirtualThread);
    }

    /** Stops holding, and waits until every hold has ended and been mailed. */
    void finish() {
        stopped = true;
        holder.join();
        await("every hold to end", () -> client.count(Query.ofTypes("Paid", "Released")) >= holds.size());
        await(
                "every hold to be mailed",
                () -> client.consumers().list().getFirst().lagEvents() == 0);
    }

    /** Each hold was mailed once, and either paid as its holder was told, or released once and not early. Returns these events. */
    Map<Position, Event> checkAgainst(List<StoredEvent> log) {
        Map<String, List<StoredEvent>> byHold = log.stream()
                .filter(stored -> stored.event().tags().getFirst().startsWith("hold:"))
                .collect(Collectors.groupingBy(stored -> stored.event().tags().getFirst()));
        assertThat(byHold.keySet()).isEqualTo(holds.keySet()).hasSizeGreaterThan(paid.size());
        byHold.forEach((hold, events) -> {
            assertThat(events)
                    .as(hold)
                    .map(stored -> stored.event().type())
                    .containsExactlyInAnyOrder("Held", "Mailed", paid.contains(hold) ? "Paid" : "Released");
            StoredEvent held = events.getFirst();
            assertThat(held.position()).isEqualTo(holds.get(hold));
            assertThat(events)
                    .filteredOn(stored -> stored.event().type().equals("Released"))
                    .allSatisfy(released -> assertThat(released.timestamp())
                            .isAfterOrEqualTo(held.timestamp().plus(DELAY)));
        });
        return byHold.values().stream()
                .flatMap(List::stream)
                .collect(Collectors.toMap(StoredEvent::position, StoredEvent::event));
    }

    @Override
    public void close() {
        stopped = true;
        worker.close();
    }

    private void keepHolding() {
        for (int number = 0; !stopped; number++) {
            String hold = "hold:" + number;
            Query ended = new Query(List.of(new Query.Item(List.of("Paid", "Released"), List.of(hold))));
            Append holding = Append.of(Event.of("Held", hold))
                    .followedBy(
                            FollowUp.after(DELAY, Event.of("Released", hold)).unless(ended));
            holds.put(hold, committed(client.append(holding)).first());
            if (number % 2 == 0
                    && client.append(Append.of(Event.of("Paid", hold)).onlyIf(Clause.noneEver(ended)))
                            instanceof AppendResult.Committed) paid.add(hold);
            LockSupport.parkNanos(BREATH.toNanos());
        }
    }
}

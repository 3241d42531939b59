package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Load in the background: two rivals for every seat, and a record of what each was told. */
final class Buyers implements AutoCloseable {
    private static final int AT_ONCE = 16;
    private static final int SALES_THAT_SHOW_PROGRESS = 200;
    private static final Duration BREATH = Duration.ofMillis(5);

    private final Map<Append, AppendResult> answers = new ConcurrentHashMap<>();
    private final AtomicLong attempts = new AtomicLong();
    private final AtomicLong sales = new AtomicLong();
    private final List<CompletableFuture<Void>> buyers;
    private volatile boolean closed;

    Buyers(KestrelClient client) {
        buyers = IntStream.range(0, AT_ONCE)
                .mapToObj(_ -> CompletableFuture.runAsync(() -> keepBuying(client), Thread::startVirtualThread))
                .toList();
    }

    void awaitMoreSales() {
        long target = sales.get() + SALES_THAT_SHOW_PROGRESS;
        RealProcessTest.await("more sales", () -> {
            buyers.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
            return sales.get() >= target;
        });
    }

    /** Every buyer has a final answer, each answer is true, and the log holds the sales and nothing else. */
    void checkAgainst(List<StoredEvent> log) {
        checkAgainst(log, Map.of());
    }

    /** @param others every event that the test itself was told had committed, which the log must hold as well */
    void checkAgainst(List<StoredEvent> log, Map<Position, Event> others) {
        others.forEach((position, event) -> assertThat(eventAt(log, position)).isEqualTo(event));
        List<StoredEvent> rest = log.stream()
                .filter(stored -> !others.containsKey(stored.position()))
                .toList();
        buyers.forEach(CompletableFuture::join);
        answers.forEach((append, answer) -> {
            Event wanted = append.events().getFirst();
            switch (answer) {
                case Committed sold ->
                    assertThat(eventAt(log, sold.first()))
                            .as("the event of %s", sold)
                            .isEqualTo(wanted);
                case Conflict lost -> {
                    Position at = ((BrokenClause) lost.cause()).position();
                    assertThat(seat(eventAt(log, at)))
                            .as("the seat in the way, at %s", at)
                            .isEqualTo(seat(wanted));
                    assertThat(eventAt(log, at))
                            .as("a buyer lost to its own purchase")
                            .isNotEqualTo(wanted);
                }
                default -> throw new AssertionError(wanted + " got no final answer: " + answer);
            }
        });
        assertThat(rest.size())
                .as("events in the log, against acknowledged sales")
                .isEqualTo(sales.get());
        assertThat(rest.stream().map(stored -> seat(stored.event())).distinct().count())
                .as("different seats")
                .isEqualTo(rest.size());
        assertThat(answers.size())
                .as("answers, of which some must be conflicts")
                .isGreaterThan(rest.size());
    }

    /** Lets the purchases under way finish. */
    @Override
    public void close() {
        closed = true;
        CompletableFuture.allOf(buyers.toArray(CompletableFuture<?>[]::new))
                .exceptionally(reportedByTheCheck -> null)
                .join();
    }

    private void keepBuying(KestrelClient client) {
        while (!closed) {
            long attempt = attempts.getAndIncrement();
            Append append = RealProcessTest.sale(Long.toString(attempt / 2), Long.toString(attempt));
            AppendResult answer = client.append(append);
            answers.put(append, answer);
            if (answer instanceof Committed) sales.incrementAndGet();
            LockSupport.parkNanos(BREATH.toNanos());
        }
    }

    private static Event eventAt(List<StoredEvent> log, Position position) {
        assertThat(position.value()).as("a position that a buyer was told").isLessThanOrEqualTo(log.size());
        return log.get((int) position.value() - 1).event();
    }

    private static String seat(Event event) {
        return event.tags().getFirst();
    }
}

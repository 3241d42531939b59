package io.kestrel.node.consumer;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.Workers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Works out how far each consumer has come, from this node's own index. For the status it does so each second, one at a time. */
public final class ConsumerMonitor implements AutoCloseable {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_COUNT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final LocalState state;
    private final LongSupplier clockMillis;
    private final Failures failures;
    private final Loop loop;
    private volatile List<Map<String, Object>> latest = List.of();
    /** The figures of the round that is under way, by name. */
    private final SequencedMap<String, Map<String, Object>> round = new LinkedHashMap<>();

    private @Nullable ChainHead seen;

    public ConsumerMonitor(LocalState state, LongSupplier clockMillis, Workers workers) {
        this.state = state;
        this.clockMillis = clockMillis;
        this.failures = workers.failures();
        this.loop = new Loop("consumer-status", this::refresh, workers.onFatal());
        loop.start();
    }

    /** For the status. */
    public List<Map<String, Object>> details() {
        return latest;
    }

    private static Map<String, Object> figures(ConsumerStatus status) {
        return Map.of(
                "name", status.definition().name(),
                "position", status.position().value(),
                "lagEvents", status.lagEvents(),
                "lagMillis", status.lagMillis(),
                "parked", status.parked());
    }

    private long refresh() {
        try {
            if (!state.readiness().isReady()) return INTERVAL_NANOS;
            IndexView view = state.indexed().view();
            if (latest.isEmpty() && view.end().chain().equals(seen)) return INTERVAL_NANOS;
            if (statusAfter(round.isEmpty() ? "" : round.lastEntry().getKey(), _ -> true, view)
                            .orElse(null)
                    instanceof ConsumerStatus next) {
                round.put(next.definition().name(), figures(next));
                return Loop.AGAIN;
            }
            latest = List.copyOf(round.values());
            seen = view.end().chain();
        } catch (RuntimeException failure) {
            failures.explain(failure);
        }
        round.clear();
        return INTERVAL_NANOS;
    }

    /** Of the next consumer, in the order of names, whose query is wanted. */
    Optional<ConsumerStatus> statusAfter(String name, Predicate<Query> wanted, IndexView view) {
        for (String passed = name;
                ConsumerRows.after(passed, view) instanceof StoredConsumer next;
                passed = next.definition().name()) {
            Optional<ConsumerStatus> status =
                    wanted.test(next.definition().query()) ? status(next, view) : Optional.empty();
            if (status.isPresent()) return status;
        }
        return Optional.empty();
    }

    /** Empty if it is being created or deleted. */
    Optional<ConsumerStatus> status(StoredConsumer consumer, IndexView view) {
        return Optional.ofNullable(new ConsumerRows(consumer.id()).progress(view))
                .map(progress -> status(consumer.definition(), progress, view));
    }

    private ConsumerStatus status(ConsumerDefinition consumer, ConsumerProgress progress, IndexView view) {
        long head = view.head();
        long after = progress.settledThrough();
        long lagEvents = progress.unsettledEvents()
                + unlessCostly(
                        () -> view.count(consumer.query(), progress.frontier(), head), head - progress.frontier());
        long[] oldest = lagEvents == 0
                ? new long[0]
                : unlessCostly(() -> view.find(consumer.query(), after, head, false, 1), new long[] {after + 1});
        if (oldest.length == 0)
            return new ConsumerStatus(consumer, Position.of(Math.max(head, after)), lagEvents, 0, progress.parked());
        long lagMillis =
                clockMillis.getAsLong() - state.applied().event(oldest[0]).timestampMillis();
        return new ConsumerStatus(
                consumer, Position.of(oldest[0] - 1), lagEvents, Math.max(0, lagMillis), progress.parked());
    }

    private static <T> T unlessCostly(Supplier<T> question, T bound) {
        try {
            Runnable giveUp = () -> {
                throw new OutOfTimeException();
            };
            return TimeLimit.until(System.nanoTime() + LONGEST_COUNT_NANOS, giveUp, question);
        } catch (OutOfTimeException _) {
            return bound;
        }
    }

    @Override
    public void close() {
        loop.close();
    }
}

package io.kestrel.node.consumer;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.Workers;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Works out how far each consumer has come, from this node's own index. For the status it does so each second, one at a time. */
public final class ConsumerMonitor implements AutoCloseable {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** @param hasLagMillis whether that figure is exact, as it may be while the events are still being counted */
    private record Reading(Counted counted, ConsumerStatus status, boolean hasLagMillis) {}

    /** What was counted in one index does not hold for the next. */
    private record Counted(long consumer, int indexGeneration) {}

    private record Tally(SettledMark mark, LagCounter counter) {}

    private final LocalState state;
    private final LongSupplier clockMillis;
    private final Failures failures;
    private final Loop loop;
    private final Map<Counted, Tally> tallies = new ConcurrentHashMap<>();
    private volatile List<Map<String, Object>> latest = List.of();
    /** The figures of the round that is under way, by name. */
    private final SequencedMap<String, Map<String, Object>> round = new LinkedHashMap<>();

    private final Set<Counted> inRound = new HashSet<>();
    private boolean isCounting;
    private @Nullable ChainHead seen;

    public ConsumerMonitor(LocalState state, LongSupplier clockMillis, Workers workers) {
        this.state = state;
        this.clockMillis = clockMillis;
        this.failures = workers.failures();
        this.loop = new Loop("consumer-status", this::refresh, workers.onFatal());
        loop.start();
    }

    /** For the status. Those that are still being counted are listed apart, with only the figures that are known. */
    public Map<String, Object> details() {
        Map<Boolean, List<Map<String, Object>>> byExactness = (state.readiness().isReady()
                        ? latest
                        : List.<Map<String, Object>>of())
                .stream().collect(Collectors.partitioningBy(figures -> figures.containsKey("lagEvents")));
        return Map.of(
                "consumers",
                byExactness.getOrDefault(true, List.of()),
                "consumersBeingCounted",
                byExactness.getOrDefault(false, List.of()));
    }

    private static Map<String, Object> figures(Reading reading) {
        ConsumerStatus status = reading.status();
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("name", status.definition().name());
        figures.put("position", status.position().value());
        if (!status.counting()) figures.put("lagEvents", status.lagEvents());
        if (reading.hasLagMillis()) figures.put("lagMillis", status.lagMillis());
        figures.put("parked", status.parked());
        return figures;
    }

    private long refresh() {
        try {
            if (!state.readiness().isReady()) return INTERVAL_NANOS;
            IndexView view = state.indexed().view();
            if (latest.isEmpty() && view.end().chain().equals(seen)) return INTERVAL_NANOS;
            if (readAfter(round.isEmpty() ? "" : round.lastEntry().getKey(), _ -> true, view)
                            .orElse(null)
                    instanceof Reading next) {
                round.put(next.status().definition().name(), figures(next));
                inRound.add(next.counted());
                isCounting |= next.status().counting();
                return Loop.AGAIN;
            }
            latest = List.copyOf(round.values());
            tallies.keySet().retainAll(inRound);
            seen = view.end().chain();
        } catch (RuntimeException failure) {
            failures.explain(failure);
        }
        long restNanos = isCounting ? STEP_NANOS : INTERVAL_NANOS;
        round.clear();
        inRound.clear();
        isCounting = false;
        return restNanos;
    }

    /** Of the next consumer, in the order of names, whose query is wanted. */
    Optional<ConsumerStatus> statusAfter(String name, Predicate<Query> wanted, IndexView view) {
        return readAfter(name, wanted, view).map(Reading::status);
    }

    /** Empty if it is being created or deleted. */
    Optional<ConsumerStatus> status(StoredConsumer consumer) {
        return read(consumer).map(Reading::status);
    }

    private Optional<Reading> readAfter(String name, Predicate<Query> wanted, IndexView view) {
        for (String passed = name;
                ConsumerRows.after(passed, view) instanceof StoredConsumer next;
                passed = next.definition().name()) {
            Optional<Reading> reading = wanted.test(next.definition().query()) ? read(next) : Optional.empty();
            if (reading.isPresent()) return reading;
        }
        return Optional.empty();
    }

    private Optional<Reading> read(StoredConsumer consumer) {
        var counted = new Counted(consumer.id(), state.indexed().generation());
        var rows = new ConsumerRows(consumer.id());
        Tally tally = tallies.computeIfAbsent(
                counted, _ -> new Tally(new SettledMark(rows, STEP_NANOS), new LagCounter(STEP_NANOS)));
        ConsumerProgress progress;
        LagCounter.Lag lag;
        boolean hasMark = true;
        synchronized (tally.counter()) {
            // The newest, since the counter may be ahead of the caller's.
            IndexView view = state.indexed().view();
            progress = rows.progress(view);
            if (progress == null) return Optional.empty();
            if (consumer.definition().strict()) {
                hasMark = tally.mark().advance(progress, view);
                progress = progress.settledThrough(tally.mark().settledThrough());
            }
            lag = tally.counter().advance(consumer.definition().query(), progress, view);
        }
        boolean hasAge = hasMark && lag.hasAge();
        long lagMillis = lag.events() == 0
                ? 0
                : clockMillis.getAsLong()
                        - state.applied().event(lag.position() + 1).timestampMillis();
        var status = new ConsumerStatus(
                consumer.definition(),
                Position.of(lag.position()),
                lag.events(),
                Math.max(0, lagMillis),
                progress.parked(),
                !lag.isCounted() || !hasAge);
        return Optional.of(new Reading(counted, status, hasAge));
    }

    @Override
    public void close() {
        loop.close();
    }
}

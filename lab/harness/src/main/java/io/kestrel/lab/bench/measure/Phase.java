package io.kestrel.lab.bench.measure;

import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * The figures of one stretch of a run. A call belongs to the phase in which it was meant to start, however late its
 * answer comes. A commit counts towards the rate of the phase in which it was acknowledged.
 */
public final class Phase {
    /** Where the waits of one {@link Audience} go. */
    record Sink(Waits commits, Waits refusals, WaitsOverTime overTime) {}

    final long startNanos;
    final Sink[] sinks;
    final Waits otherBystanders = new Waits();
    final Waits bystandersInRush = new Waits();
    final WaitsOverTime bystandersOverTime;
    final Waits hotSales = new Waits();
    final Waits hotRefusals = new Waits();
    final Waits subscriberLag = new Waits();
    final Waits lateness = new Waits();
    final LongAdder open = new LongAdder();
    final LongAdder attempts = new LongAdder();
    final LongAdder declined = new LongAdder();
    final LongAdder refusedWithRetryTime = new LongAdder();
    final LongAdder events = new LongAdder();
    final LongAdder committedInFirstSecond = new LongAdder();
    final Map<Step, LongAdder> commitsByKind = new EnumMap<>(Step.class);
    final Gaps gaps;

    /** The commits between the two scrapes that {@code allocatedBytes} comes from. */
    final LongAdder commitsOfAllocations = new LongAdder();

    Map<String, Double> allocatedBytes = Map.of();
    NodeTimes nodeTimes = NodeTimes.NONE;
    Map<String, Double> cores = Map.of();
    List<Gaps.Pause> pauses = List.of();
    double busiestDriverThread;

    private final ProcessUse processes;
    private final Map<String, Double> cpuSecondsBefore;
    private final Map<Long, Long> threadNanosBefore = ProcessUse.threadNanos();
    private long endNanos;
    private double longestGapMs;
    private long resumedNanos;

    Phase(ProcessUse processes) {
        this.processes = processes;
        for (Step step : Step.values()) commitsByKind.put(step, new LongAdder());
        cpuSecondsBefore = processes.cpuSeconds();
        startNanos = System.nanoTime();
        gaps = new Gaps(startNanos);
        bystandersOverTime = new WaitsOverTime(startNanos);
        sinks = new Sink[] {
            new Sink(otherBystanders, otherBystanders, bystandersOverTime),
            new Sink(bystandersInRush, bystandersInRush, bystandersOverTime),
            new Sink(hotSales, hotRefusals, new WaitsOverTime(startNanos))
        };
    }

    public double seconds() {
        return (endNanos - startNanos) / 1e9;
    }

    /** Every call that is not the crowd's. */
    public Waits bystanders() {
        return otherBystanders.plus(bystandersInRush);
    }

    /** Other fans' holds that began during a {@link Meter#rush}. */
    public Waits bystandersInRush() {
        return bystandersInRush;
    }

    /** Of the bystanders who began between these times after the phase did, to about 3%. NaN if none did. */
    public double bystanderP99Ms(Duration from, Duration until) {
        return bystandersOverTime.p99Ms(from, until);
    }

    /** The four groups of an on-sale, by the names that reports give them. */
    public Map<String, Waits> groups() {
        Map<String, Waits> groups = new LinkedHashMap<>();
        groups.put("hotSale", hotSales);
        groups.put("hotRefusal", hotRefusals);
        groups.put("bystander", bystanders());
        groups.put("bystanderInRush", bystandersInRush);
        return groups;
    }

    public double committedPerSecondAtFirst() {
        return committedInFirstSecond.sum() / Math.min(1, seconds());
    }

    /** NaN if the phase was no longer than a second. */
    public double committedPerSecondAfterTheFirst() {
        return seconds() > 1 ? (committed() - committedInFirstSecond.sum()) / (seconds() - 1) : Double.NaN;
    }

    /** The median second's p99 of bystanders in the last fifth of the phase, over that in the first. */
    public double drift() {
        double[] seconds = bystandersOverTime.p99MsBySecond(startNanos, endNanos);
        int fifth = seconds.length / 5;
        if (fifth == 0) return Double.NaN;
        return median(seconds, seconds.length - fifth, seconds.length) / median(seconds, 0, fifth);
    }

    /** For a phase that begins with a fault: how many seconds after commits resumed had a p99 over {@code limitMs}. */
    public long slowSeconds(double limitMs) {
        return Arrays.stream(bystandersOverTime.p99MsBySecond(resumedNanos, endNanos))
                .filter(p99 -> p99 > limitMs)
                .count();
    }

    public Waits hotSales() {
        return hotSales;
    }

    public Waits hotRefusals() {
        return hotRefusals;
    }

    public Waits subscriberLag() {
        return subscriberLag;
    }

    /** How long after their intended time calls were started. This is the driver's share of every wait. */
    public Waits lateness() {
        return lateness;
    }

    /** A buyer in the crowd who got no answer counts in both hot groups, but only once here. */
    public long unanswered() {
        return otherBystanders.unanswered() + bystandersInRush.unanswered() + hotSales.unanswered();
    }

    /** Those of the {@link #unanswered} that were told when to try again. */
    public long refusedWithRetryTime() {
        return refusedWithRetryTime.sum();
    }

    /** Empty unless the phase came from {@link Meter#measureCosts}. */
    public NodeTimes nodeTimes() {
        return nodeTimes;
    }

    public long committed() {
        return commitsByKind.values().stream().mapToLong(LongAdder::sum).sum();
    }

    public double committedPerSecond() {
        return committed() / seconds();
    }

    public double eventsPerSecond() {
        return events.sum() / seconds();
    }

    /** Appends sent, those that met a conflict included. */
    public double attemptsPerSecond() {
        return attempts.sum() / seconds();
    }

    /** Purchases that a rule turned down. */
    public double refusalsPerSecond() {
        return declined.sum() / seconds();
    }

    public Map<String, Double> mixPercent() {
        Map<String, Double> mix = new TreeMap<>();
        commitsByKind.forEach((kind, commits) -> {
            if (commits.sum() > 0) mix.put(kind.label(), 100.0 * commits.sum() / committed());
        });
        return mix;
    }

    public double longestGapMs() {
        return longestGapMs;
    }

    /** The cores that each process kept busy. */
    public Map<String, Double> cores() {
        return cores;
    }

    /** On the heap of each process that told. Empty unless the phase came from {@link Meter#measureCosts}. */
    public Map<String, Double> allocatedBytesPerAppend() {
        Map<String, Double> bytes = new TreeMap<>(allocatedBytes);
        bytes.replaceAll((_, all) -> all / commitsOfAllocations.sum());
        return bytes;
    }

    /** As a share of one core. Near 1, the run has measured the driver and not the store. */
    public double busiestDriverThread() {
        return busiestDriverThread;
    }

    List<Waits> allWaits() {
        return List.of(otherBystanders, bystandersInRush, hotSales, hotRefusals, subscriberLag, lateness);
    }

    List<LongAdder> allCounts() {
        return Stream.concat(
                        Stream.of(
                                attempts,
                                declined,
                                refusedWithRetryTime,
                                events,
                                committedInFirstSecond,
                                commitsOfAllocations),
                        commitsByKind.values().stream())
                .toList();
    }

    /** In place of this machine's own. */
    void adoptPauses(List<Gaps.Pause> ofAll) {
        Gaps seenByAll = Gaps.of(startNanos, ofAll);
        longestGapMs = seenByAll.longestMs(startNanos);
        resumedNanos = seenByAll.resumedNanos();
    }

    void end(long nowNanos) {
        endNanos = nowNanos;
        longestGapMs = gaps.longestMs(nowNanos);
        resumedNanos = gaps.resumedNanos();
        pauses = gaps.pausesUntil(nowNanos);
        cores = processes.coresSince(cpuSecondsBefore, seconds());
        ProcessUse.threadNanos().forEach((id, nanos) -> {
            double share = (nanos - threadNanosBefore.getOrDefault(id, 0L)) / 1e9 / seconds();
            busiestDriverThread = Math.max(busiestDriverThread, share);
        });
    }

    private static double median(double[] values, int from, int to) {
        return Arrays.stream(values, from, to).sorted().toArray()[(to - from) / 2];
    }
}

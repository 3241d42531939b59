package io.kestrel.lab.bench.onsale;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.floor.Floor;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.profile.Profile;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.model.NodeStatus;
import io.kestrel.tickets.Checks;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** {@code bench onsale}: the main job. */
public final class OnSaleScenario implements Scenario {
    private static final Duration LENGTH = Duration.ofSeconds(60);
    /** A slow disk must not make the targets as easy as it likes. */
    private static final double HIGHEST_FLOOR_MS = 8;

    private static final double LEADER_MIB = 8 * 1024;

    /** A shorter run ends before the active tags outgrow any cache. */
    private static final Duration LONG_RUN = Duration.ofMinutes(10);

    private static final double MOST_DRIFT = 1.2;
    private static final double MOST_ALLOCATED_BYTES = 8_000;
    private static final double MOST_LOG_BYTES = 120;
    private static final double BURST_MS = 100;

    /** From so many times the full rate on, no store is expected to carry it. */
    private static final int OVERLOAD = 4;

    private static final double LEAST_SHARE_OF_BEST = 0.9;
    /** An overload may commit somewhat more than the best rate that was found. */
    private static final double ROOM_ABOVE_BEST = 1.2;

    private final boolean withFloor;
    private final int dataBytes;
    private final Checks checks;
    private final boolean profiled;
    private final Crowds crowds;

    /** Without the floor, waits have no targets. That saves time when one version is compared with another. */
    public OnSaleScenario(boolean withFloor, int dataBytes, Checks checks, boolean profiled, Crowds crowds) {
        this.crowds = crowds;
        this.profiled = profiled;
        this.checks = checks;
        this.dataBytes = dataBytes;

        this.withFloor = withFloor;
    }

    @Override
    public String name() {
        return "onsale";
    }

    @Override
    public void run(Run run) {
        BenchOptions options = run.options();
        Duration length = options.length().orElse(LENGTH);
        Duration whole = length.plus(crowds.laterTime(length));
        OnSalePlan plan = options.plan().withDataBytes(dataBytes).lasting(whole);
        boolean apart = run.machines().areSeveral();
        if (profiled && (apart || !options.connect().isEmpty()))
            throw new ClusterException(
                    "--profile needs all processes on this machine. Leave out --connect and --hosts.");
        boolean overload = isAtLeast(OVERLOAD, run, plan);
        double bestRate = overload ? BestRate.measure(run, plan, checks, length) : Double.NaN;
        double expectedRate = overload ? Math.min(plan.rate(), ROOM_ABOVE_BEST * bestRate) : plan.rate();
        run.requireDiskFor(Mix.events(expectedRate, plan.warmUp(), whole), plan.dataBytes());
        double floorMs = withFloor && !overload ? Floor.p99MsFor(run, plan, length) : Double.NaN;
        try (TestBed bed = TestBed.open(run, "the on-sale")) {
            measure(run, bed, plan, length, floorMs, bestRate);
        }
    }

    /** @param bestRate NaN unless it is an overload */
    private void measure(Run run, TestBed bed, OnSalePlan plan, Duration length, double floorMs, double bestRate) {
        Profile profile = profiled ? new Profile(bed, run.keptFolder("profile")) : null;
        double logBytesBefore = bed.logBytes();
        try (OnSale sale = OnSale.start(bed, plan, checks)) {
            crowds.prepareFirst(run, bed);
            sale.warmUp();
            long termBefore = bed.status().term();
            Phase phase = profile == null
                    ? sale.measureWithHotShow(length)
                    : profile.watch(sale.meter(), () -> sale.measureWithHotShow(length), run.report());
            List<Phase> later = crowds.sendLater(run, bed, sale, length);
            sale.stop();
            NodeStatus status = bed.status();
            String leader =
                    run.machines().on(0, () -> Objects.requireNonNullElse(status.leader(), "unknown"), String.class);
            double leaderMiB = bed.peakResidentMiB(leader);
            run.report().audited(sale.stopAndAudit());
            double logBytesPerEvent = (bed.logBytes() - logBytesBefore)
                    / (bed.status().head().value() - bed.ledger().start().value());
            Map<String, Waits> groups = phase.groups();
            report(run.report(), phase, groups, floorMs);
            Crowds.report(run.report(), phase, Figures.percentile(groups, 99), later);
            if (Double.isNaN(bestRate)) setTargets(run, plan, phase, leader, floorMs);
            else reportOverload(run.report(), phase, bestRate);
            if (length.compareTo(LONG_RUN) >= 0) run.report().target(Target.atMost("drift", phase.drift(), MOST_DRIFT));
            run.report()
                    .figure("checks", Figures.name(checks))
                    .figure("leader", leader)
                    .figure("leaderRssMiB", leaderMiB)
                    .figure("logBytesPerEvent", logBytesPerEvent)
                    .figure("elections", status.term() - termBefore)
                    .target(Target.atMost("the leader's memory (MiB)", leaderMiB, LEADER_MIB));
            if (dataBytes == OnSalePlan.FULL_DATA_BYTES)
                run.report().target(Target.atMost("log bytes an event", logBytesPerEvent, MOST_LOG_BYTES));
            Figures.noteFailures(run.report(), sale.meter());
        }
    }

    private static boolean isAtLeast(int timesTheFullRate, Run run, OnSalePlan plan) {
        return plan.rate()
                >= timesTheFullRate * OnSalePlan.FULL_RATE * run.options().scale();
    }

    /** A refusal that says when to come back is the right answer to the excess. A call that the driver held back had none. */
    private static void reportOverload(Report report, Phase phase, double bestOfTheSteps) {
        double best = Math.max(bestOfTheSteps, phase.committedPerSecond());
        double share = phase.committedPerSecond() / best;
        long silent = phase.unanswered() - phase.refusedWithRetryTime();
        report.figure("bestPerSecond", best)
                .figure("shareOfBest", share)
                .figure("unansweredWithNoRetryTime", silent)
                .target(Target.atLeast("share of the best rate", share, LEAST_SHARE_OF_BEST))
                .target(Target.atMost("calls with neither an answer nor a time to retry", (double) silent, 0))
                .summary("%s of the best rate, which is %s; %s calls had a time to retry, and %s had nothing"
                        .formatted(Numbers.format(share), Numbers.format(best), phase.refusedWithRetryTime(), silent));
    }

    private static void report(Report report, Phase phase, Map<String, Waits> groups, double floorMs) {
        double lagMs = phase.subscriberLag().p99Ms();
        double worstMs =
                groups.values().stream().mapToDouble(Waits::p99Ms).max().orElseThrow();
        Figures.addLoad(report, phase);
        Figures.addWaits(report, groups);
        report.figure("worstP99Ms", worstMs)
                .figure("hotSold", phase.hotSales().count() - phase.hotSales().unanswered())
                .figure(
                        "hotRefused",
                        phase.hotRefusals().count() - phase.hotRefusals().unanswered())
                .figure("refusedWithRetryTime", phase.refusedWithRetryTime())
                .figure("subscriberLagP99Ms", lagMs)
                .figure("drift", phase.drift())
                .figure("longestGapMs", phase.longestGapMs())
                .figure("floorP99Ms", floorMs);
        report.summary("%s committed a second, %s unanswered; drift %s; the driver's lateness has a p99 of %s ms"
                        .formatted(
                                Numbers.format(phase.committedPerSecond()),
                                phase.unanswered(),
                                Numbers.format(phase.drift()),
                                Numbers.format(phase.lateness().p99Ms())))
                .summary("microseconds an append: " + Numbers.describe(Figures.cpuMicrosPerAppend(phase)))
                .summary("bytes an append: " + Numbers.describe(Figures.allocatedBytesPerAppend(phase)))
                .summary("p99 ms: %s, subscribers %s, floor %s"
                        .formatted(
                                Numbers.describe(Figures.percentile(groups, 99)),
                                Numbers.format(lagMs),
                                Numbers.format(floorMs)))
                .summary(String.format(Locale.ROOT, "worst p99 %.1f ms", worstMs));
    }

    private void setTargets(Run run, OnSalePlan plan, Phase phase, String leader, double floorMs) {
        Map<String, Waits> groups = phase.groups();
        Report report = run.report()
                .target(Target.atLeast("committed appends a second", phase.committedPerSecond(), plan.rate()))
                .target(Target.atMost("calls with no answer", (double) phase.unanswered(), 0));
        boolean byRules = checks == Checks.RULES;
        boolean twiceThePeak = isAtLeast(2, run, plan);
        if (run.machines().areSeveral()) {
            setTargetsApart(report, phase, leader, twiceThePeak, floorMs);
            return;
        }
        if (twiceThePeak) {
            groups.forEach((name, waits) -> report.target(p99Within(name, waits, BURST_MS)));
            return;
        }
        double cores =
                Figures.coresPer100k(phase.cores(), phase.committedPerSecond()).getOrDefault(Figures.ALL, Double.NaN);
        boolean allCounted = run.options().connect().isEmpty();
        report.target(Target.atMost("cores for 100,000 a second", allCounted ? cores : Double.NaN, byRules ? 7 : 13))
                .target(Target.atMost(
                        "bytes allocated an append",
                        Figures.allocatedBytesPerAppend(phase).getOrDefault(Figures.ALL, Double.NaN),
                        MOST_ALLOCATED_BYTES));
        if (!withFloor) return;
        double yardstick = Math.min(floorMs, HIGHEST_FLOOR_MS);
        groups.forEach((name, waits) -> {
            int times = name.equals("bystander") ? 3 : 6;
            report.target(p99Within(name, waits, times * yardstick));
        });
        report.target(p99Within("subscriberLag", phase.subscriberLag(), 3 * yardstick))
                .target(Target.atMost("median of bystander", phase.bystanders().percentileMs(50), 1.25 * yardstick));
    }

    private static void setTargetsApart(Report report, Phase phase, String leader, boolean isBurst, double floorMs) {
        phase.groups().forEach((name, waits) -> {
            report.target(p99Within(name, waits, isBurst ? BURST_MS : Floor.boundApartMs(floorMs)));
            if (!isBurst) report.target(Target.atMost("p99.9 of " + name, waits.percentileMs(99.9), 250));
        });
        double leaderMicros = Figures.cpuMicrosPerAppend(phase).getOrDefault(leader, Double.NaN);
        if (isBurst) report.target(Target.atMost("the leader's microseconds an append", leaderMicros, 17));
    }

    private static Target p99Within(String group, Waits waits, double boundMs) {
        return Target.atMost("p99 of " + group, waits.p99Ms(), boundMs);
    }
}

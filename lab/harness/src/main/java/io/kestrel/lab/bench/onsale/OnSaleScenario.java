package io.kestrel.lab.bench.onsale;

import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.floor.Floor;
import io.kestrel.lab.bench.floor.FloorScenario;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.load.OnSalePlan;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.model.NodeStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** {@code bench onsale}: the main job. */
public final class OnSaleScenario implements Scenario {
    private static final Duration LENGTH = Duration.ofSeconds(60);
    /** A slow disk must not make the targets as easy as it likes. */
    private static final double HIGHEST_FLOOR_MS = 8;

    private static final double LEADER_MIB = 8 * 1024;

    private final boolean withFloor;
    private final int dataBytes;
    private final boolean rehearsed;

    /** Without the floor, waits have no targets. That saves time when one version is compared with another. */
    public OnSaleScenario(boolean withFloor, int dataBytes, boolean rehearsed) {
        this.dataBytes = dataBytes;
        this.rehearsed = rehearsed;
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
        OnSalePlan plan = options.plan().withDataBytes(dataBytes).lasting(length);
        run.requireDiskFor(Mix.events(plan.rate(), plan.warmUp(), length), plan.dataBytes());
        double floorMs = withFloor ? floorMs(run, plan, length) : Double.NaN;
        try (TestBed bed = TestBed.open(run, "the on-sale");
                OnSale sale = OnSale.start(bed, plan)) {
            if (rehearsed) sale.warmUpWithHotShow();
            else sale.warmUp();
            long termBefore = bed.status().term();
            Phase phase = sale.measureWithHotShow(length);
            sale.stop();
            NodeStatus status = bed.status();
            String leader = Objects.requireNonNullElse(status.leader(), "unknown");
            double leaderMiB = bed.processes().peakResidentMiB(leader);
            run.report().audited(sale.stopAndAudit());
            report(run.report(), plan, phase, floorMs);
            run.report()
                    .figure("leader", leader)
                    .figure("leaderRssMiB", leaderMiB)
                    .figure("elections", status.term() - termBefore)
                    .target(Target.atMost("the leader's memory (MiB)", leaderMiB, LEADER_MIB));
            Figures.noteFailures(run.report(), sale.meter());
        }
    }

    private static double floorMs(Run run, OnSalePlan plan, Duration length) {
        if (!run.options().connect().isEmpty())
            run.report().note("The floor was measured on this machine, not on the cluster's.");
        Duration warmUp = Collections.min(List.of(plan.warmUp(), FloorScenario.WARM_UP));
        return Floor.measure(run, plan.rate(), warmUp, Collections.min(List.of(length, FloorScenario.LENGTH)))
                .p99Ms();
    }

    private void report(Report report, OnSalePlan plan, Phase phase, double floorMs) {
        Map<String, Waits> groups = new LinkedHashMap<>();
        groups.put("hotSale", phase.hotSales());
        groups.put("hotRefusal", phase.hotRefusals());
        groups.put("bystander", phase.bystanders());
        double lagMs = phase.subscriberLag().p99Ms();
        Figures.addLoad(report, phase);
        Figures.addWaits(report, groups);
        report.figure("hotSold", phase.hotSales().count() - phase.hotSales().unanswered())
                .figure("subscriberLagP99Ms", lagMs)
                .figure("longestGapMs", phase.longestGapMs())
                .figure("floorP99Ms", floorMs)
                .target(Target.atLeast("committed appends a second", phase.committedPerSecond(), plan.rate()))
                .target(Target.atMost("calls with no answer", (double) phase.unanswered(), 0));
        if (!withFloor) return;
        double yardstick = Math.min(floorMs, HIGHEST_FLOOR_MS);
        report.target(Target.atMost(
                        "p99 of sales in the hot show (ms)", phase.hotSales().p99Ms(), 10 * yardstick))
                .target(Target.atMost(
                        "p99 of refusals in the hot show (ms)",
                        phase.hotRefusals().p99Ms(),
                        10 * yardstick))
                .target(Target.atMost(
                        "p99 of bystanders (ms)", phase.bystanders().p99Ms(), 4 * yardstick))
                .target(Target.atMost("p99 of subscribers' lag (ms)", lagMs, 4 * yardstick));
    }
}

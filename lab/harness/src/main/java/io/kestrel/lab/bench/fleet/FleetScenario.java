package io.kestrel.lab.bench.fleet;

import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.fleet.FleetPlan.Stage;
import io.kestrel.lab.bench.measure.Timeline;
import io.kestrel.lab.bench.measure.Timeline.Chart;
import io.kestrel.lab.bench.measure.Timeline.Point;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.model.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** The same on-sale on fleets of growing size, then with a tenth of the nodes failing, then on the voters alone. */
public final class FleetScenario implements Scenario {
    private static final double SMALL_NODE_MIB = 200;

    /** The leader at one moment. */
    private record Sample(String leader, long term, long sentBytes, long atNanos) {
        static Sample of(Host host) {
            NodeStatus status = host.leader().orElse(null);
            return status == null
                    ? new Sample("", -1, 0, System.nanoTime())
                    : new Sample(
                            status.node(),
                            status.term(),
                            FleetNode.number(status, "tree", "peerBytesSent"),
                            System.nanoTime());
        }

        double bytesPerSecondSince(Sample earlier) {
            return term == earlier.term
                    ? (sentBytes - earlier.sentBytes) * 1e9 / (atNanos - earlier.atNanos)
                    : Double.NaN;
        }
    }

    private final Function<BenchOptions, FleetPlan> planner;

    public FleetScenario(Function<BenchOptions, FleetPlan> planner) {
        this.planner = planner;
    }

    @Override
    public String name() {
        return "fleet";
    }

    @Override
    public void run(Run run) {
        FleetPlan plan = planner.apply(run.options());
        List<StageResult> results = new ArrayList<>();
        try (var host = new Host(run, plan, 0)) {
            host.start();
            try (Timeline timeline = run.newTimeline("the whole run")) {
                timeline.rate(Chart.RATE, "events", () -> (double) host.freshHead());
                for (Stage stage : plan.stages()) results.add(play(run, plan, host, stage, timeline));
            }
            host.dismiss();
        }
        report(run.report(), plan, results);
    }

    private static StageResult play(Run run, FleetPlan plan, Host host, Stage stage, Timeline timeline) {
        long start = host.freshHead();
        List<Sample> samples = new ArrayList<>();
        Runnable sample = () -> samples.add(Sample.of(host));
        List<HostFindings> findings = host.play(
                stage,
                () -> {
                    timeline.mark(stage.title());
                    sample.run();
                },
                sample);
        var result = new StageResult(stage, findings, samples.getLast().bytesPerSecondSince(samples.getFirst()));
        if (samples.getFirst().term != samples.getLast().term)
            run.report().note("The leader changed in the stage with " + stage.title() + ".");
        List<String> violations =
                result.audit(start, host.voterCopies(), plan.onSale().rules());
        run.report().audited(violations);
        run.say(stage.title() + ": " + (violations.isEmpty() ? Numbers.describe(result.figures()) : violations));
        result.failures()
                .forEach((reason, calls) -> run.report()
                        .note("With %s, %d calls had no answer: %s".formatted(stage.title(), calls, reason)));
        return result;
    }

    private static void report(Report report, FleetPlan plan, List<StageResult> results) {
        List<StageResult> calm = results.stream()
                .filter(result -> !result.stage().faults())
                .sorted(Comparator.comparingInt(result -> result.stage().replicas()))
                .toList();
        StageResult alone = calm.getFirst();
        StageResult few = calm.get(1);
        StageResult whole = calm.getLast();
        FleetFaults.Outcome fleetFaults = results.stream()
                .map(StageResult::fleetFaults)
                .reduce(FleetFaults.Outcome.NONE, FleetFaults.Outcome::plus);
        double slowdown = whole.p99Ms() / alone.p99Ms();
        double lagMs = whole.replicaLag().p99Ms();
        double egressRatio = whole.leaderBytesPerSecond() / few.leaderBytesPerSecond();
        report.figure("nodes", plan.nodes())
                .figure("machines", plan.hosts().size())
                .figure(
                        "unanswered",
                        results.stream()
                                .flatMap(result -> result.failures().values().stream())
                                .mapToLong(Long::longValue)
                                .sum())
                .figure("committedPerSecond", whole.committedPerSecond())
                .figure("slowdown", slowdown)
                .figure("replicaLagP99Ms", lagMs)
                .figure("leaderEgressRatio", egressRatio)
                .figure("killed", fleetFaults.killed())
                .figure("cutOff", fleetFaults.cutOff())
                .figure("innerNodesHit", fleetFaults.inner())
                .figure("healSeconds", fleetFaults.healSeconds())
                .target(Target.atMost("slowdown", slowdown, 1.5))
                .target(Target.atMost("replica lag p99 (ms)", lagMs, 250))
                .target(Target.atMost("leader egress ratio", egressRatio, 1.5));
        for (String kind : plan.large() ? List.<String>of() : StageResult.KINDS) {
            double peak = results.stream()
                    .mapToDouble(result -> result.peakMiB(kind))
                    .max()
                    .orElseThrow();
            report.target(Target.atMost("largest " + kind + " (MiB)", peak, SMALL_NODE_MIB));
        }
        results.forEach(result -> report.figure(result.stage().title(), result.figures()));
        Map<String, List<Point>> waits = new LinkedHashMap<>();
        waits.put("buyers", curve(calm, StageResult::p99Ms));
        waits.put(
                "replica lag",
                curve(
                        calm.subList(1, calm.size()),
                        result -> result.replicaLag().p99Ms()));
        report.curves(new Report.Curves("p99 by the number of read replicas (ms)", waits))
                .curves(new Report.Curves(
                        "What the leader sends to other nodes, by the number of read replicas (MB/s)",
                        Map.of("leader", curve(calm, result -> result.leaderBytesPerSecond() / 1e6))));
    }

    private static List<Point> curve(List<StageResult> results, ToDoubleFunction<StageResult> figure) {
        return results.stream()
                .map(result -> new Point(result.stage().replicas(), figure.applyAsDouble(result)))
                .toList();
    }
}

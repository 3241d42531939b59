package io.kestrel.lab.bench.scale;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Deployment;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** {@code bench history}: the same on-sale on logs of very different lengths, whose files are not in memory. */
public final class HistoryScenario implements Scenario {
    private static final List<Long> FULL_SIZES = List.of(1_000_000L, 10_000_000L, 100_000_000L);
    private static final int PAST_DATA_BYTES = 16;
    /** An event of the past takes 140 bytes in all, which is less than is allowed for another's overhead. */
    private static final double PAST_SHARE_OF_OVERHEAD = 0.8;

    public static final Duration LENGTH = Duration.ofSeconds(30);

    public static final double MOST_SLOWDOWN = 1.5;
    public static final double MOST_RESTART_SECONDS = 5;
    private static final double MOST_INDEX_BYTES = 60;

    private record Outcome(FolderSize size, Phase sale, Episodes after) {
        long unanswered() {
            return sale.unanswered() + after.unanswered();
        }
    }

    private final List<Long> sizes;
    private final @Nullable Path cgroup;
    private final long memoryMib;

    /** @param sizes in events; if empty, the usual ones, scaled */
    public HistoryScenario(List<Long> sizes, @Nullable Path cgroup, long memoryMib) {
        this.sizes = sizes.stream().sorted().toList();
        this.cgroup = cgroup;
        this.memoryMib = memoryMib;
    }

    @Override
    public String name() {
        return "history";
    }

    @Override
    public void run(Run run) {
        BenchOptions options = run.options();
        if (!options.connect().isEmpty())
            throw new ClusterException("History needs a cluster of its own. Leave out --connect.");
        Duration length = options.length().orElse(LENGTH);
        Duration episode = Collections.min(List.of(length, Episodes.LONGEST));
        Duration whole = length.plus(episode.multipliedBy(3));
        OnSalePlan plan = options.plan().lasting(whole);
        List<Long> wanted = sizes.isEmpty()
                ? FULL_SIZES.stream()
                        .map(full -> (long) Math.ceil(full * options.scale()))
                        .toList()
                : sizes;
        double saleEvents = Mix.events(plan.rate(), plan.warmUp(), whole);
        double events = PAST_SHARE_OF_OVERHEAD * wanted.getLast() + saleEvents;
        run.requireDiskFor(events, (int) (saleEvents * plan.dataBytes() / events));

        // The driver's first crowd meets code that is not compiled yet. In the yardstick, that would flatter the long
        // log.
        if (wanted.size() > 1) {
            measure(run, plan, 1, episode, episode);
            if (!run.report().auditPassed()) return;
        }

        List<Outcome> outcomes = new ArrayList<>();
        for (long size : wanted) {
            outcomes.add(measure(run, plan, size, length, episode));
            if (!run.report().auditPassed()) return;
        }
        report(run.report(), plan, outcomes);
    }

    private Outcome measure(Run run, OnSalePlan plan, long size, Duration length, Duration episode) {
        try (var cap = new MemoryCap(cgroup, memoryMib);
                Deployment voters = Deployment.prepare(run, cap::applyTo)) {
            LocalCluster cluster = voters.cluster();
            long head = voters.here().isEmpty()
                    ? 0
                    : Past.of(cluster, plan, PAST_DATA_BYTES)
                            .inFormat(run.options().entryFormat())
                            .give(voters.here(), size, run::say);
            Path folder = cluster.nodes().getFirst().dataDir();
            FolderSize before = run.machines().on(0, () -> FolderSize.of(folder, head), FolderSize.class);
            PageCache.writeBack(cluster.dir());
            if (!evict(voters)) run.report().note("The page cache could not be emptied, so the files were not cold.");
            voters.resume();

            try (TestBed bed = TestBed.withPast(run, voters, "%,d events".formatted(before.events()));
                    OnSale sale = OnSale.start(bed, plan)) {
                sale.warmUp();
                evict(voters);
                Phase main = sale.measureWithHotShow(length);

                Episodes after = Episodes.play(bed, sale, episode);
                run.report().audited(sale.stopAndAudit());
                Figures.noteFailures(run.report(), sale.meter());
                return new Outcome(before, main, after);
            }
        }
    }

    private static boolean evict(Deployment voters) {
        return voters.here().stream().allMatch(node -> PageCache.evict(node.dataDir()));
    }

    private void report(Report report, OnSalePlan plan, List<Outcome> outcomes) {
        Outcome largest = outcomes.getLast();
        double slowdown = largest.sale.bystanders().p99Ms()
                / outcomes.getFirst().sale.bystanders().p99Ms();
        double restartSeconds = outcomes.stream()
                .mapToDouble(one -> one.after.restartSeconds())
                .max()
                .orElseThrow();
        long unanswered = outcomes.stream().mapToLong(Outcome::unanswered).sum();
        Figures.addLoad(report, largest.sale);
        report.figure("unanswered", unanswered)
                .figure(
                        "unansweredAfterKill",
                        outcomes.stream()
                                .mapToLong(one -> one.after.newLeader().unanswered())
                                .sum())
                .figure("events", largest.size.events())
                .figure("slowdown", slowdown)
                .figure("restartSeconds", restartSeconds)
                .figure("indexBytesPerEvent", largest.size.indexBytesPerEvent())
                .figure("indexFiles", largest.size.indexFiles())
                .figure("segments", largest.size.segments())
                .figure("memoryCapMiB", cgroup == null ? Double.NaN : (double) memoryMib)
                .figure("sizes", outcomes.stream().map(one -> one.size.events()).toList())
                .figure("dataMiBBySize", each(outcomes, one -> one.size.dataMiB()))
                .figure(
                        "p50MsBySize",
                        each(outcomes, one -> one.sale.bystanders().percentileMs(50)))
                .figure(
                        "p99MsBySize",
                        each(outcomes, one -> one.sale.bystanders().p99Ms()))
                .figure(
                        "hotSaleP99MsBySize",
                        each(outcomes, one -> one.sale.hotSales().p99Ms()))
                .figure("scanEventsPerSecondBySize", each(outcomes, one -> one.after.scanEventsPerSecond()))
                .figure(
                        "duringScanP99MsBySize",
                        each(
                                outcomes,
                                one -> one.after.duringScan().bystanders().p99Ms()))
                .figure(
                        "newLeaderP99MsBySize",
                        each(outcomes, one -> one.after.newLeader().bystanders().p99Ms()))
                .figure("restartSecondsBySize", each(outcomes, one -> one.after.restartSeconds()))
                .figure("indexBytesPerEventBySize", each(outcomes, one -> one.size.indexBytesPerEvent()))
                .target(Target.atLeast("committed appends a second", largest.sale.committedPerSecond(), plan.rate()))
                .target(Target.atMost("calls with no answer", (double) unanswered, 0))
                .target(Target.atMost("slowdown on the longest log", slowdown, MOST_SLOWDOWN))
                .target(Target.atMost("seconds until a killed node is ready", restartSeconds, MOST_RESTART_SECONDS))
                .target(Target.atMost("index bytes an event", largest.size.indexBytesPerEvent(), MOST_INDEX_BYTES));
        if (cgroup == null)
            report.note("Only the heap was capped, so files stayed in the page cache once read. Use --cgroup.");
    }

    private static List<Double> each(List<Outcome> outcomes, ToDoubleFunction<Outcome> figure) {
        return outcomes.stream().map(figure::applyAsDouble).toList();
    }
}

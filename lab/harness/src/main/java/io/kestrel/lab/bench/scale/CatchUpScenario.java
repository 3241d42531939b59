package io.kestrel.lab.bench.scale;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Deployment;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.hosts.Machines;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Timeline.Chart;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.model.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/** {@code bench catchup}: the on-sale, while a voter returns that has missed millions of events. */
public final class CatchUpScenario implements Scenario {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Chart BEHIND = new Chart("Events that the returning node has yet to index", false);

    private static final double MOST_SLOWDOWN = 1.5;
    private static final double LEAST_EVENTS_PER_SECOND = 2_000_000;
    /** On separate machines, for 200 million events. */
    private static final double MOST_SECONDS_APART = 180;

    private static final double LONGEST_GAP_MS = 100;
    private static final double LEAST_SHARE_OF_PLAIN_COPY = 0.7;

    private final OptionalLong behind;
    private final boolean empty;

    public CatchUpScenario(OptionalLong behind, boolean empty) {
        this.empty = empty;
        this.behind = behind;
    }

    @Override
    public String name() {
        return "catchup";
    }

    @Override
    public void run(Run run) {
        BenchOptions options = run.options();
        if (!options.connect().isEmpty() || options.nodes() < 3)
            throw new ClusterException("Catching up needs a cluster of its own, with 3 nodes or more.");
        if (empty && run.machines().areSeveral())
            throw new ClusterException("--empty compares with a copy on one disk. Leave out --hosts.");
        CatchUpPlan catchUpPlan = CatchUpPlan.of(options, behind);
        OnSalePlan plan = catchUpPlan.plan();
        long missed = catchUpPlan.missedEvents();
        int dataBytes = catchUpPlan.dataBytes();
        double saleEvents =
                Mix.events(plan.rate(), plan.warmUp(), catchUpPlan.calm().plus(catchUpPlan.expected()));
        run.requireDiskFor(missed + saleEvents, (int)
                ((missed * dataBytes + saleEvents * plan.dataBytes()) / (missed + saleEvents)));

        try (Deployment voters = Deployment.prepare(run, spec -> spec)) {
            LocalCluster cluster = voters.cluster();
            LocalNode away = cluster.nodes().getLast();
            List<LocalNode> present =
                    cluster.allBut(away).stream().filter(voters::isHere).toList();
            Past past = Past.of(cluster, plan, dataBytes).inFormat(options.entryFormat());
            if (!empty && voters.isHere(away)) past.give(List.of(away), 0, run::say);
            if (!present.isEmpty()) past.give(present, missed, run::say);
            PageCache.writeBack(cluster.dir());
            PlainCopy plain = empty ? PlainCopy.of(cluster.nodes().getFirst().dataDir(), cluster.dir()) : null;
            if (!present.stream().allMatch(node -> PageCache.evict(node.dataDir()))) {
                run.report().note("The page cache could not be emptied, so the missed events were read from memory.");
            }
            startAlone(voters, present);

            try (TestBed bed = TestBed.withPast(run, voters, "the return");
                    OnSale sale = OnSale.start(bed, plan)) {
                sale.warmUp();
                double seconds = measure(run, bed, sale, away, catchUpPlan);
                if (plain != null) compare(run.report(), plain, PlainCopy.bytesIn(away.dataDir()) / seconds);
            }
        }
    }

    private static void compare(Report report, PlainCopy plain, double bytesPerSecond) {
        double share = bytesPerSecond / plain.bytesPerSecond();
        report.figure("plainCopyBytesPerSecond", plain.bytesPerSecond())
                .figure("catchUpBytesPerSecond", bytesPerSecond)
                .figure("shareOfPlainCopy", share)
                .target(Target.atLeast("share of a plain copy's speed", share, LEAST_SHARE_OF_PLAIN_COPY));
    }

    /** A start needs every voter, unless someone vouches for the disks of those that are there. */
    private static void startAlone(Deployment voters, List<LocalNode> present) {
        voters.machines().waitForAll();
        present.forEach(LocalNode::start);
        for (LocalNode node : present) node.await("vouched for", status -> status.ready() || vouchFor(node));
        voters.awaitReady();
    }

    private static boolean vouchFor(LocalNode node) {
        try {
            return node.http().post("/v1/admin/vouch", "{}").code() == 200;
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns how many seconds it took to catch up. */
    private static double measure(Run run, TestBed bed, OnSale sale, LocalNode away, CatchUpPlan catchUpPlan) {
        Report report = run.report();
        Machines machines = run.machines();
        Duration timeout = catchUpPlan.timeout();
        // It must be a machine that hears acknowledgements.
        int watcher = machines.firstWithLoad();
        var reached = new AtomicLong();
        Phase before;
        Phase during;
        long termBefore;
        long missed;
        try (var catchUpReader = new CatchUpReader(bed, bed.voters().grpcAddress(away))) {
            termBefore = bed.status().term();
            before = sale.measure(catchUpPlan.calm());
            missed = machines.on(watcher, () -> bed.ledger().highestAcknowledged(), Long.class);
            if (machines.own() == watcher)
                bed.timeline()
                        .gauge(BEHIND, away.id(), () -> (double) bed.ledger().highestAcknowledged() - reached.get());
            bed.timeline().mark("the voter returns");
            during = sale.measure(() -> {
                machines.on(watcher, catchUpReader::start);
                machines.on(bed.voters().machineOf(away), away::start);
                reached.set(machines.on(
                        watcher,
                        () -> {
                            if (Pacer.await(() -> hasCaughtUp(bed, away, catchUpReader, reached), timeout))
                                return reached.get();
                            throw new ClusterException("The voter did not catch up in " + timeout.toSeconds() + " s: "
                                    + catchUpReader.status());
                        },
                        Long.class));
            });
            bed.timeline().mark("caught up");
            run.say("Caught up %,d events in %.1f s".formatted(reached.get(), during.seconds()));
            long[] reads = machines.on(
                    watcher,
                    () -> {
                        if (!Pacer.await(() -> catchUpReader.answered() > 0, timeout))
                            bed.ledger().wrongAnswer("the returning voter is ready, but answers no read");
                        return new long[] {catchUpReader.answered(), catchUpReader.refused()};
                    },
                    long[].class);
            report.figure("readsOfReturningNode", Map.of("right", reads[0], "refused", reads[1]));
        }
        long elections = bed.status().term() - termBefore;
        report.audited(sale.stopAndAudit());

        double rate = reached.get() / during.seconds();
        double slowdown = during.bystanders().p99Ms() / before.bystanders().p99Ms();
        long unanswered = before.unanswered() + during.unanswered();
        Map<String, Waits> waits = new LinkedHashMap<>();
        waits.put("before", before.bystanders());
        waits.put("during", during.bystanders());
        Figures.addLoad(report, during);
        Figures.addWaits(report, waits);
        report.figure("unanswered", unanswered)
                .figure("behind", missed)
                .figure("readySeconds", during.seconds())
                .figure("catchUpEventsPerSecond", rate)
                .figure("slowdown", slowdown)
                .figure("longestGapMs", during.longestGapMs())
                .figure("elections", elections)
                .figure("missedEventDataBytes", catchUpPlan.dataBytes())
                .target(
                        machines.areSeveral()
                                ? Target.atMost("seconds until it is ready", during.seconds(), MOST_SECONDS_APART)
                                : Target.atLeast("events caught up a second", rate, LEAST_EVENTS_PER_SECOND))
                .target(Target.atMost("slowdown", slowdown, MOST_SLOWDOWN))
                .target(Target.atMost("longest gap (ms)", during.longestGapMs(), LONGEST_GAP_MS))
                .target(Target.atMost("calls with no answer", (double) unanswered, 0));
        Figures.noteFailures(report, sale.meter());
        return during.seconds();
    }

    /** It is ready, and has indexed all that had been acknowledged a moment ago. */
    private static boolean hasCaughtUp(TestBed bed, LocalNode away, CatchUpReader catchUpReader, AtomicLong reached) {
        long goal = bed.ledger().highestAcknowledged();
        Pacer.sleep(POLL);
        if (away.endedByItself()) throw new ClusterException(away + " ended by itself. " + away.describe());
        NodeStatus status = catchUpReader.status();
        if (status == null) return false;
        reached.set((long) Double.parseDouble(String.valueOf(status.details().get("indexHead"))));
        return status.ready() && reached.get() >= goal;
    }
}

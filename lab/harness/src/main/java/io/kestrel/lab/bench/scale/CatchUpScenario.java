package io.kestrel.lab.bench.scale;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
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
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** {@code bench catchup}: the on-sale, while a voter returns that has missed millions of events. */
public final class CatchUpScenario implements Scenario {
    /** The gRPC address of a voter on another machine, which someone else starts at the given time. */
    public record Elsewhere(String address, Instant startsAt) {}

    /**
     * @param awaitCalm returns when the calm is to begin
     * @param requireAlive throws if the node is known to have ended
     */
    private record Absentee(String address, Runnable awaitCalm, Runnable start, Runnable requireAlive) {}

    private static final Duration POLL = Duration.ofMillis(100);
    private static final Chart BEHIND = new Chart("Events that the returning node has yet to index", false);

    private static final double MOST_SLOWDOWN = 1.5;
    private static final double LEAST_EVENTS_PER_SECOND = 2_000_000;
    private static final double LONGEST_GAP_MS = 100;
    private static final double LEAST_SHARE_OF_PLAIN_COPY = 0.7;

    private final OptionalLong behind;
    private final boolean empty;
    private final @Nullable Elsewhere elsewhere;

    public CatchUpScenario(OptionalLong behind, boolean empty, @Nullable Elsewhere elsewhere) {
        this.empty = empty;
        this.elsewhere = elsewhere;
        this.behind = behind;
    }

    @Override
    public String name() {
        return "catchup";
    }

    @Override
    public void run(Run run) {
        BenchOptions options = run.options();
        if (options.connect().isEmpty() != (elsewhere == null) || options.nodes() < 3)
            throw new ClusterException("Catching up needs 3 nodes or more: its own, or --connect with --returning.");
        CatchUpPlan catchUpPlan = CatchUpPlan.of(options, behind);
        if (elsewhere == null) runHere(run, catchUpPlan);
        else runAcross(run, catchUpPlan, elsewhere);
    }

    private static void runAcross(Run run, CatchUpPlan catchUpPlan, Elsewhere away) {
        try (TestBed bed = TestBed.open(run, "the return").continuingPast();
                OnSale sale = OnSale.start(bed, catchUpPlan.plan())) {
            sale.warmUp();
            Runnable awaitCalm = () -> sleepUntil(away.startsAt.minus(catchUpPlan.calm()));
            measure(run, bed, sale, new Absentee(away.address, awaitCalm, () -> {}, () -> {}), catchUpPlan);
        }
    }

    private static void sleepUntil(Instant time) {
        Duration spare = Duration.between(Instant.now(), time);
        if (spare.isNegative())
            throw new ClusterException(
                    "The warm-up and the calm end " + (1 - spare.toSeconds()) + " s after --at. Give a later time.");
        Pacer.sleep(spare);
    }

    private void runHere(Run run, CatchUpPlan catchUpPlan) {
        OnSalePlan plan = catchUpPlan.plan();
        long missed = catchUpPlan.missedEvents();
        int dataBytes = catchUpPlan.dataBytes();
        double saleEvents =
                Mix.events(plan.rate(), plan.warmUp(), catchUpPlan.calm().plus(catchUpPlan.expected()));
        run.requireDiskFor(missed + saleEvents, (int)
                ((missed * dataBytes + saleEvents * plan.dataBytes()) / (missed + saleEvents)));

        try (LocalCluster cluster = LocalCluster.prepare(TestBed.clusterOptions(run))) {
            LocalNode away = cluster.nodes().getLast();
            if (!empty) Past.give(cluster, List.of(away), plan, dataBytes, 0, run::say);
            Past.give(cluster, cluster.allBut(away), plan, dataBytes, missed, run::say);
            PageCache.writeBack(cluster.dir());
            PlainCopy plain = empty ? PlainCopy.of(cluster.nodes().getFirst().dataDir(), cluster.dir()) : null;
            if (!cluster.allBut(away).stream().allMatch(node -> PageCache.evict(node.dataDir()))) {
                run.report().note("The page cache could not be emptied, so the missed events were read from memory.");
            }
            startWithout(cluster, away);
            try (TestBed bed = TestBed.withPast(run, cluster, "the return");
                    OnSale sale = OnSale.start(bed, plan)) {
                sale.warmUp();
                Runnable requireAlive = () -> {
                    if (away.endedByItself()) throw new ClusterException(away + " ended by itself. " + away.describe());
                };
                double seconds = measure(
                        run,
                        bed,
                        sale,
                        new Absentee(away.spec().grpc(), () -> {}, away::start, requireAlive),
                        catchUpPlan);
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
    private static void startWithout(LocalCluster cluster, LocalNode away) {
        cluster.allBut(away).forEach(LocalNode::start);
        for (LocalNode node : cluster.allBut(away)) {
            node.await("vouched for", status -> status.ready() || vouchFor(node));
        }
        cluster.awaitReady();
    }

    private static boolean vouchFor(LocalNode node) {
        try {
            return node.http().post("/v1/admin/vouch", "{}").code() == 200;
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns how many seconds it took to catch up. */
    private static double measure(Run run, TestBed bed, OnSale sale, Absentee away, CatchUpPlan catchUpPlan) {
        Report report = run.report();
        Duration timeout = catchUpPlan.timeout();
        var reached = new AtomicLong();
        Phase before;
        Phase during;
        long termBefore;
        long missed;
        try (var catchUpReader = new CatchUpReader(bed, away.address)) {
            termBefore = bed.status().term();
            away.awaitCalm.run();
            before = sale.measure(catchUpPlan.calm());
            missed = bed.ledger().highestAcknowledged();
            bed.timeline()
                    .gauge(BEHIND, away.address, () -> (double) bed.ledger().highestAcknowledged() - reached.get());
            bed.timeline().mark("the voter returns");

            during = sale.measure(() -> {
                catchUpReader.start();
                away.start.run();
                if (!Pacer.await(() -> hasCaughtUp(bed, away, catchUpReader, reached), timeout))
                    throw new ClusterException(
                            "The voter did not catch up in " + timeout.toSeconds() + " s: " + catchUpReader.status());
            });
            bed.timeline().mark("caught up");
            run.say("Caught up %,d events in %.1f s. The p99 so far: %.1f ms before, %.1f during"
                    .formatted(
                            reached.get(),
                            during.seconds(),
                            before.bystanders().p99Ms(),
                            during.bystanders().p99Ms()));
            if (!Pacer.await(() -> catchUpReader.answered() > 0, timeout))
                bed.ledger().wrongAnswer("the returning voter is ready, but answers no read");
            report.figure(
                    "readsOfReturningNode",
                    Map.of("right", catchUpReader.answered(), "refused", catchUpReader.refused()));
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
                .figure("catchUpEventsPerSecond", rate)
                .figure("slowdown", slowdown)
                .figure("longestGapMs", during.longestGapMs())
                .figure("elections", elections)
                .figure("missedEventDataBytes", catchUpPlan.dataBytes())
                .target(Target.atLeast("events caught up a second", rate, LEAST_EVENTS_PER_SECOND))
                .target(Target.atMost("slowdown", slowdown, MOST_SLOWDOWN))
                .target(Target.atMost("longest gap (ms)", during.longestGapMs(), LONGEST_GAP_MS))
                .target(Target.atMost("calls with no answer", (double) unanswered, 0));
        Figures.noteFailures(report, sale.meter());
        return during.seconds();
    }

    /** It is ready, and has indexed all that had been acknowledged a moment ago. */
    private static boolean hasCaughtUp(TestBed bed, Absentee away, CatchUpReader catchUpReader, AtomicLong reached) {
        long goal = bed.ledger().highestAcknowledged();
        Pacer.sleep(POLL);
        away.requireAlive.run();
        NodeStatus status = catchUpReader.status();
        if (status == null) return false;
        reached.set((long) Double.parseDouble(String.valueOf(status.details().get("indexHead"))));
        return status.ready() && reached.get() >= goal;
    }
}

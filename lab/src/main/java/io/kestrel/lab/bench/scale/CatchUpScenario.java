package io.kestrel.lab.bench.scale;

import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.load.OnSalePlan;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Timeline.Chart;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.lab.cluster.ClusterException;
import io.kestrel.lab.cluster.LocalCluster;
import io.kestrel.lab.cluster.LocalNode;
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
    private static final long FULL_BEHIND = 20_000_000;
    private static final int SMALL_DATA_BYTES = 16;
    private static final Duration CALM = Duration.ofSeconds(15);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Chart BEHIND = new Chart("Events that the returning node has yet to index", false);

    private static final double LEAST_EVENTS_PER_SECOND = 1_000_000;
    private static final double MOST_SLOWDOWN = 2;
    private static final double LONGEST_GAP_MS = 250;

    private final OptionalLong behind;

    /** Beyond the usual 20 million, the missed events are small ones. */
    public CatchUpScenario(OptionalLong behind) {
        this.behind = behind;
    }

    @Override
    public String name() {
        return "catchup";
    }

    @Override
    public void run(Run run) {
        BenchOptions options = run.options();
        if (!options.connect().isEmpty() || options.nodes() < 3) {
            throw new ClusterException("Catching up needs a cluster of its own, with 3 nodes or more.");
        }
        long missed = behind.orElse((long) Math.ceil(FULL_BEHIND * options.scale()));
        int dataBytes = missed > FULL_BEHIND ? SMALL_DATA_BYTES : OnSalePlan.FULL_DATA_BYTES;
        Duration calm = options.length().orElse(CALM);
        // Stock and disk allow for half the wanted speed.
        Duration expected = Duration.ofSeconds((long) (2 * missed / LEAST_EVENTS_PER_SECOND));
        OnSalePlan plan = options.plan().lasting(calm.plus(expected));
        double saleEvents = Mix.events(plan.rate(), plan.warmUp(), calm.plus(expected));
        run.requireDiskFor(missed + saleEvents, (int)
                ((missed * dataBytes + saleEvents * plan.dataBytes()) / (missed + saleEvents)));

        try (LocalCluster cluster = LocalCluster.prepare(TestBed.clusterOptions(run))) {
            LocalNode away = cluster.nodes().getLast();
            Past.give(cluster, List.of(away), plan, dataBytes, 0, run::say);
            Past.give(cluster, cluster.allBut(away), plan, dataBytes, missed, run::say);
            PageCache.writeBack(cluster.dir());
            if (!cluster.allBut(away).stream().allMatch(node -> PageCache.evict(node.dataDir()))) {
                run.report().note("The page cache could not be emptied, so the missed events were read from memory.");
            }
            startWithout(cluster, away);
            try (TestBed bed = TestBed.withPast(run, cluster, "the return");
                    OnSale sale = OnSale.start(bed, plan)) {
                sale.warmUp();
                measure(
                        run.report(),
                        bed,
                        sale,
                        away,
                        calm,
                        expected.multipliedBy(10).plusMinutes(2));
                run.report().figure("missedEventDataBytes", dataBytes);
                Figures.noteFailures(run.report(), sale.meter());
            }
        }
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

    private static void measure(
            Report report, TestBed bed, OnSale sale, LocalNode away, Duration calm, Duration patience) {
        Phase before = sale.measure(calm);
        long termBefore = bed.status().term();
        long missed = bed.ledger().highestAcknowledged();
        var reached = new AtomicLong();
        bed.timeline().gauge(BEHIND, away.id(), () -> (double) bed.ledger().highestAcknowledged() - reached.get());
        bed.timeline().mark(away.id() + " returns");

        Phase during;
        try (var doubter = new Doubter(bed, away)) {
            during = sale.measure(() -> {
                away.start();
                if (!Pacer.await(() -> hasCaughtUp(bed, away, reached), patience))
                    throw new ClusterException(
                            away + " did not catch up in " + patience.toSeconds() + " s. " + away.describe());
            });
            bed.timeline().mark("caught up");
            if (!Pacer.await(() -> doubter.answered() > 0, patience))
                bed.ledger().wrongAnswer(away + " is ready, but answers no read");
            report.figure("readsOfReturningNode", Map.of("right", doubter.answered(), "refused", doubter.refused()));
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
                .target(Target.atLeast("events caught up a second", rate, LEAST_EVENTS_PER_SECOND))
                .target(Target.atMost("slowdown", slowdown, MOST_SLOWDOWN))
                .target(Target.atMost("longest gap (ms)", during.longestGapMs(), LONGEST_GAP_MS))
                .target(Target.atMost("calls with no answer", (double) unanswered, 0));
    }

    /** It is ready, and has indexed all that had been acknowledged a moment ago. */
    private static boolean hasCaughtUp(TestBed bed, LocalNode node, AtomicLong reached) {
        long goal = bed.ledger().highestAcknowledged();
        Pacer.sleep(POLL);
        if (node.endedByItself()) throw new ClusterException(node + " ended by itself. " + node.describe());
        NodeStatus status = node.status().orElse(null);
        if (status == null) return false;
        reached.set(Long.parseLong(String.valueOf(status.details().get("indexHead"))));
        return status.ready() && reached.get() >= goal;
    }
}

package io.kestrel.lab.bench.onsale;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** One kind of fault, several times over, on a running on-sale. */
final class Drill {
    private static final Duration OUTAGE = Duration.ofSeconds(3);
    private static final Duration CALM = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Fault fault;
    private final TestBed bed;
    private final LocalCluster cluster;
    private final NodeProxies proxies;
    private final OnSale sale;
    private final double eventsPerSecond;
    private long settledTerm;
    private long electionsWithoutFault;

    Drill(Fault fault, TestBed bed, NodeProxies proxies, OnSale sale, double eventsPerSecond) {
        this.fault = fault;
        this.bed = bed;
        this.cluster = bed.cluster();
        this.proxies = proxies;
        this.sale = sale;
        this.eventsPerSecond = eventsPerSecond;
        settledTerm = leaderTerm();
    }

    /** Each phase holds one fault, the node's return, and the calm after it. */
    List<Phase> run(int times) {
        sale.warmUp();
        List<Phase> phases = new ArrayList<>();
        for (int i = 0; i < times; i++) {
            for (LocalNode victim : victims()) phases.add(sale.measure(() -> outage(victim)));
        }
        countElections();
        return phases;
    }

    /** Terms that began while no leader was being harmed. One that a returning node causes counts too. */
    long electionsWithoutFault() {
        return electionsWithoutFault;
    }

    private List<LocalNode> victims() {
        LocalNode leader = cluster.leader();
        List<LocalNode> followers = cluster.allBut(leader);
        return switch (fault) {
            case KILL, PAUSE, PARTITION, PLANNED -> List.of(leader);
            case FOLLOWER -> List.of(followers.get(ThreadLocalRandom.current().nextInt(followers.size())));
            case ROLLING -> Stream.concat(followers.stream(), Stream.of(leader)).toList();
        };
    }

    private void outage(LocalNode node) {
        countElections();
        boolean leads = cluster.leader().id().equals(node.id());
        bed.timeline().mark(fault.label() + " " + node.id());
        Runnable restore = harm(node);
        if (fault != Fault.ROLLING) Pacer.sleep(OUTAGE);
        if (leads) {
            if (!Pacer.await(() -> leaderTerm() > settledTerm, TIMEOUT)) throw stuck("No other node took over");
            settledTerm = leaderTerm();
        }
        restore.run();
        if (!Pacer.await(() -> hasCaughtUp(node), TIMEOUT)) throw stuck(node + " did not catch up");
        Pacer.sleep(CALM);
    }

    /** Returns what brings the node back. */
    private Runnable harm(LocalNode node) {
        return switch (fault) {
            case KILL, FOLLOWER -> {
                node.kill();
                yield node::start;
            }
            case PLANNED, ROLLING -> {
                node.stop();
                yield node::start;
            }
            case PAUSE -> {
                node.pause();
                yield node::resume;
            }
            case PARTITION -> proxies.cutOff(node);
        };
    }

    private boolean hasCaughtUp(LocalNode node) {
        Pacer.sleep(Duration.ofMillis(100));
        long goal = cluster.leader().awaitReady().head().value() - (long) (eventsPerSecond / 10);
        return node.status()
                .filter(status -> status.ready() && status.head().value() >= goal)
                .isPresent();
    }

    private void countElections() {
        long term = leaderTerm();
        electionsWithoutFault += term - settledTerm;
        settledTerm = term;
    }

    private long leaderTerm() {
        return cluster.leader().awaitReady().term();
    }

    private ClusterException stuck(String what) {
        return new ClusterException(what + " within " + TIMEOUT.toSeconds() + " s.\n" + cluster.describe());
    }
}

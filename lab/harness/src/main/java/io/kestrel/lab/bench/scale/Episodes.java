package io.kestrel.lab.bench.scale;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.lab.bench.Deployment;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.hosts.Machines;
import io.kestrel.lab.bench.load.ApplicationServers;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.model.NodeStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/**
 * What follows the on-sale of {@code bench history}, still under its load: a read of the whole log, and then the leader's
 * death and its return with cold files.
 *
 * @param restartSeconds from starting the killed node's process until it is ready
 * @param votesSeconds from the same moment until it trusts its disk enough to vote
 */
public record Episodes(
        Phase duringScan, double scanEventsPerSecond, Phase newLeader, double restartSeconds, double votesSeconds) {
    /** The longest that a new view is read for, and how long a new leader counts as new. */
    public static final Duration LONGEST = Duration.ofSeconds(10);

    /** A node that takes longer under the load counts as infinitely slow. The audit waits for it again. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);

    record Return(double readySeconds, double votesSeconds) {}

    public static Episodes play(TestBed bed, OnSale sale, Duration each) {
        Deployment voters = bed.voters();
        Machines machines = bed.machines();
        LocalNode leader = voters.agreeOnLeader();
        double[] scanRate = {0};
        bed.timeline().mark("whole-log read");
        Phase duringScan = sale.measure(() -> scanRate[0] = machines.on(
                machines.firstWithLoad(), () -> WholeLogRead.eventsPerSecond(leader, each, bed), Double.class));

        // Or the calls that the kill holds up would count against the read.
        sale.meter().awaitAnswers(duringScan, ApplicationServers.DEADLINE);
        machines.waitForAll();
        bed.timeline().mark("kill " + leader.id());
        machines.on(voters.machineOf(leader), () -> {
            leader.kill();
            PageCache.evict(leader.dataDir());
            if (voters.cluster().nodes().size() > 1) voters.leaderStatus();
        });
        Return[] back = new Return[1];
        Phase newLeader = sale.measure(() ->
                back[0] = machines.on(voters.machineOf(leader), () -> restart(voters, leader, each), Return.class));
        return new Episodes(duringScan, scanRate[0], newLeader, back[0].readySeconds, back[0].votesSeconds);
    }

    private static Return restart(Deployment voters, LocalNode node, Duration atLeast) {
        long start = System.nanoTime();
        Map<String, Double> seconds = new HashMap<>();
        voters.startAgain(node);
        Pacer.await(
                () -> {
                    node.status().ifPresent(status -> {
                        double now = (System.nanoTime() - start) / 1e9;
                        if (status.ready()) seconds.putIfAbsent("ready", now);
                        if (votes(status)) seconds.putIfAbsent("votes", now);
                    });
                    Pacer.sleep(BETWEEN_LOOKS);
                    return seconds.size() == 2 || !node.isAlive();
                },
                PATIENCE);
        Pacer.sleepUntil(start + atLeast.toNanos());
        return new Return(
                seconds.getOrDefault("ready", Double.POSITIVE_INFINITY),
                seconds.getOrDefault("votes", Double.POSITIVE_INFINITY));
    }

    public long unanswered() {
        return duringScan.unanswered() + newLeader.unanswered();
    }

    /** Only a node whose Raft is running reports its commit index. */
    private static boolean votes(NodeStatus status) {
        return status.details().containsKey("commitIndex")
                && status.details().get("standing") instanceof String standing
                && Standing.valueOf(standing.toUpperCase(Locale.ROOT)).trusted();
    }
}

package io.kestrel.cli.train;

import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import java.time.Duration;

/**
 * Takes the recorded node through each role, and from one to the next under load. The JVM compiles only the branches that it has
 * seen taken, so any that is left out here throws a node's busiest code away in the middle of its first failover.
 */
record TrainingFaults(LocalCluster cluster, LocalNode recorded, TrainingLoad load) {
    private static final Duration AS_FOLLOWER = Duration.ofSeconds(5);
    private static final Duration AS_LEADER = Duration.ofSeconds(9);

    /** Longer than the election timeout, and than a client's patience. */
    private static final Duration OUTAGE = Duration.ofMillis(1500);

    void run() {
        LocalNode second = cluster.allBut(recorded).getFirst();
        LocalNode third = cluster.allBut(recorded).getLast();
        load.handOverTo(second);
        load.runFor(AS_FOLLOWER);
        load.handOverTo(third);
        freeze(third);
        freeze(recorded);
        load.handOverTo(recorded);
        load.runFor(AS_LEADER);
        load.handOverTo(second);
        load.runFor(OUTAGE);
        load.runWhile(second::restart);
        load.handOverTo(recorded);
        load.runFor(AS_FOLLOWER);
    }

    private void freeze(LocalNode node) {
        load.runWhile(node::pause);
        load.runFor(OUTAGE);
        node.resume();
        load.runFor(OUTAGE);
    }
}

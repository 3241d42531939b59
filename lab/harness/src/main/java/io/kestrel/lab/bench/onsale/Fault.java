package io.kestrel.lab.bench.onsale;

import java.util.Locale;

/** What the failover scenario does to the cluster. Each is a member of {@code longestGapMs}. */
public enum Fault {
    /** SIGKILL to the leader, which is then restarted. */
    KILL(50),
    /** SIGSTOP to the leader, then SIGCONT. */
    PAUSE(800),
    /** The leader runs on, but nothing reaches it or leaves it: not from its peers, and not from clients. */
    PARTITION(800),
    /** SIGTERM to the leader, which is then restarted. */
    PLANNED(50),
    /** SIGKILL to a follower, which is then restarted. */
    FOLLOWER(100),
    /** SIGTERM to every node in turn, each restarted and ready before the next. */
    ROLLING(100),
    /** Every voter in the leader's zone falls silent, and later starts again with no seal, as after a power cut. */
    ZONE(1_000),
    /** Every round trip from or to the leader takes 40 ms more, for its peers and for clients. */
    LEADER_LINK(500),
    /** The leader runs for 20 ms of every 100, as under a CPU quota. */
    LEADER_CPU(500),
    /** The leader stands still for 200 ms of every second. */
    LEADER_FREEZES(500),
    /** As {@link #LEADER_LINK}, for a follower and with 100 ms. */
    FRONT_LINK(100),
    /** As {@link #LEADER_CPU}, for a follower. */
    FRONT_CPU(100);

    final double longestGapMs;

    Fault(double longestGapMs) {
        this.longestGapMs = longestGapMs;
    }

    /** Whether the node stays alive, and is only slow. */
    public boolean isSickness() {
        return compareTo(LEADER_LINK) >= 0;
    }

    /** They are in the driver, so all processes must be on its machine. */
    public boolean needsProxies() {
        return this == PARTITION || this == LEADER_LINK || this == FRONT_LINK;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}

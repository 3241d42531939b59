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
    ZONE(1_000);

    final double longestGapMs;

    Fault(double longestGapMs) {
        this.longestGapMs = longestGapMs;
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}

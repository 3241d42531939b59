package io.kestrel.consensus.core;

import org.jspecify.annotations.Nullable;

/** Whether this node should lead. It affects only who leads, never what is committed. */
final class Fitness {
    /** About a second of commits at the full rate. */
    static final long FAR_BEHIND_ENTRIES = 1024;

    private static final int FIRST_PENALTY_TIMEOUTS = 10;
    private static final int LONGEST_PENALTY_TIMEOUTS = 1000;

    private final Environment env;
    private long penaltyNanos;
    private long penaltyEndNanos;
    private long suspicionEndNanos;

    Fitness(Environment env) {
        this.env = env;
    }

    Health health() {
        if (env.node().diskHealth() == Health.STALLED) return Health.STALLED;
        if (isWritingSlowly() || impairment() != null) return Health.IMPAIRED;
        return env.now() < suspicionEndNanos ? Health.SUSPECT : Health.FIT;
    }

    /**
     * For the leader, which must not wait for a disk that is full or damaged as it would for an index. Such a disk may have no
     * write pending, and so never stall. In an election it stays {@link Health#IMPAIRED}, since it can still vote.
     */
    Health healthAsFollower() {
        return env.node().diskHealth() == Health.FIT ? health() : Health.STALLED;
    }

    /** One slow write is no reason to give up the lead. But nobody should count on this node until it has returned. */
    boolean isWritingSlowly() {
        return env.node().pendingWriteNanos() > env.electionTimeoutNanos() / 2;
    }

    /** Null if there is none. */
    @Nullable
    String impairment() {
        if (presentImpairment() instanceof String present) return present;
        return env.now() < penaltyEndNanos ? "appends made no progress while it led" : null;
    }

    /** What is known to be wrong now, whatever happened when it last led. Null if nothing is. */
    @Nullable
    String presentImpairment() {
        if (env.node().diskHealth() != Health.FIT) return "its disk is full, stalled or damaged";
        if (!env.node().canServeAppends()) return "it is not ready for appends";
        return env.raft().entriesBehind() > FAR_BEHIND_ENTRIES ? "it is far behind in applying its log" : null;
    }

    /**
     * The cause is unknown, so only time can clear it. The time doubles while it keeps happening: if the cause is not this
     * node but, say, one huge entry on slow links, the voters run out of fit successors and a leader gets to finish.
     */
    void onStalledAsLeader() {
        long timeout = env.electionTimeoutNanos();
        boolean again = env.now() < penaltyEndNanos + 2 * penaltyNanos;
        penaltyNanos = again
                ? Math.min(2 * penaltyNanos, LONGEST_PENALTY_TIMEOUTS * timeout)
                : FIRST_PENALTY_TIMEOUTS * timeout;
        penaltyEndNanos = env.now() + penaltyNanos;
        suspicionEndNanos = penaltyEndNanos + LONGEST_PENALTY_TIMEOUTS * timeout;
    }
}

package io.kestrel.consensus.core;

import io.kestrel.log.io.PendingReads;
import org.jspecify.annotations.Nullable;

/** Whether this node should lead. It affects only who leads, never what is committed. */
final class Fitness {
    /** About a second of commits at the full rate. */
    static final long FAR_BEHIND_ENTRIES = 1024;

    private static final int FIRST_PENALTY_TIMEOUTS = 10;
    private static final int LONGEST_PENALTY_TIMEOUTS = 1000;
    private static final long NO_PARDON = Long.MAX_VALUE;

    private final Environment env;
    private final StallTimer reading = new StallTimer();
    private long pendingReadNanos;
    private long appliedPosition;
    private long penaltyNanos;
    private long penaltyEndNanos;
    private long suspicionEndNanos;
    private long hugeAppendSuspicionEndNanos;

    /** Commits by a leader of a term after this end the penalty. */
    private long pardonAfterTerm = NO_PARDON;

    Fitness(Environment env) {
        this.env = env;
    }

    void tick(boolean leads) {
        long read = env.node().oldestPendingRead();
        pendingReadNanos = reading.stalledNanos(read != PendingReads.NONE, read, env.now());

        long before = appliedPosition;
        appliedPosition = env.node().appliedPosition();
        boolean anotherCommits =
                !leads && appliedPosition != before && env.raft().appliedTerm() > pardonAfterTerm;
        if (anotherCommits && env.now() < penaltyEndNanos) pardon();
    }

    /** How long the oldest unfinished read has taken, by the core's clock, which leaves out a pause of the whole process. */
    long pendingReadNanos() {
        return pendingReadNanos;
    }

    Health health() {
        if (env.node().diskHealth() == Health.STALLED) return Health.STALLED;
        if (isWritingSlowly() || impairment() != null) return Health.IMPAIRED;
        return env.now() < suspicionEndNanos || env.node().isCold() ? Health.SUSPECT : Health.FIT;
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
        if (pendingReadNanos > 2 * env.electionTimeoutNanos()) return "a read from its disk has not returned";
        if (!env.node().canServeAppends()) return "it is not ready for appends";
        return env.raft().entriesBehind() > FAR_BEHIND_ENTRIES ? "it is far behind in applying its log" : null;
    }

    /**
     * The cause is unknown, so it stays out for a time, which doubles while it keeps happening: if the cause is not this
     * node but, say, one huge entry on slow links, the voters run out of fit successors and a leader gets to finish.
     *
     * @param mayBeItsLoad then commits under another leader show nothing, for that one may have been spared the load
     */
    void onStalledAsLeader(boolean mayBeItsLoad) {
        pardonAfterTerm = mayBeItsLoad ? NO_PARDON : env.raft().term();
        long timeout = env.electionTimeoutNanos();
        boolean again = env.now() < penaltyEndNanos + 2 * penaltyNanos;
        penaltyNanos = again
                ? Math.min(2 * penaltyNanos, LONGEST_PENALTY_TIMEOUTS * timeout)
                : FIRST_PENALTY_TIMEOUTS * timeout;
        penaltyEndNanos = env.now() + penaltyNanos;
        suspicionEndNanos = penaltyEndNanos + LONGEST_PENALTY_TIMEOUTS * timeout;
        if (env.node().isSequencingHugeAppend()) hugeAppendSuspicionEndNanos = suspicionEndNanos;
    }

    /** Only such a stall is a reason to think that this node would be as slow as another leader with a huge append. */
    boolean hasStalledInHugeAppend() {
        return env.now() < hugeAppendSuspicionEndNanos;
    }

    /**
     * Giving way has helped, so the penalty has done its work. If the next leader falls sick, this node is worth one more try,
     * though as a suspect it is still the last choice.
     */
    private void pardon() {
        pardonAfterTerm = NO_PARDON;
        penaltyNanos = 0;
        penaltyEndNanos = 0;
    }
}

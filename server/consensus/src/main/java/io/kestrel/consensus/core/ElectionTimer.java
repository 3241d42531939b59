package io.kestrel.consensus.core;

import org.jspecify.annotations.Nullable;

/** A node's belief about who leads. It decides only when to hold an election, never who wins one. */
final class ElectionTimer {
    private static final int MOST_DOUBLINGS = 3;

    private final Environment env;
    private @Nullable String leader;
    private long leaderTerm;
    private long resignedTerm;
    private long expiryNanos;
    private int electionsInARow;

    ElectionTimer(Environment env) {
        this.env = env;
    }

    @Nullable
    String leader() {
        return hasExpired() ? null : leader;
    }

    boolean hasExpired() {
        return env.now() >= expiryNanos;
    }

    void onHeartbeat(String from, long term) {
        if (term < leaderTerm || term <= resignedTerm) return;
        leader = from;
        leaderTerm = term;
        electionsInARow = 0;
        expiryNanos = env.now() + env.electionTimeoutNanos();
    }

    /** Raft's own traffic names a new leader, but does not keep it alive: it goes on while the leader's lock is stuck. */
    void onEntriesFrom(String from, long term) {
        if (term > leaderTerm) onHeartbeat(from, term);
    }

    /** Waits longer each time, so that slow disks and links get to finish an election. */
    void onElection() {
        leader = null;
        expiryNanos = env.now() + ((env.electionTimeoutNanos() / 2) << Math.min(electionsInARow++, MOST_DOUBLINGS));
    }

    /**
     * Its term has ended the last leader's, and it may well lose, so it is not waited for. If it can win after all, a majority
     * has voted for it and waits, and the doubters are too few to start another election.
     */
    void onCandidateBehind(long term) {
        if (term <= leaderTerm) return;
        leader = null;
        expiryNanos = 0;
    }

    /** Heartbeats of that term that are still on their way mean nothing now. */
    void onResigned(String from, long term) {
        if (term != leaderTerm) return;
        resignedTerm = term;
        onGone(from);
    }

    /** If that leader lives after all, its next heartbeat undoes this, and no election starts without a majority of doubters. */
    void onGone(String node) {
        if (!node.equals(leader)) return;
        leader = null;
        expiryNanos = 0;
    }
}

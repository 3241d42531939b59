package io.kestrel.consensus;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A follower's belief about who leads. It decides only when to hold an election, never who wins one. */
final class LeaderWatch {
    private final long timeoutNanos;
    private final LongSupplier clock;
    private volatile @Nullable String leader;
    private long leaderTerm;
    private long patientUntilNanos;
    private int electionsInARow;

    LeaderWatch(Duration electionTimeout, LongSupplier clock) {
        timeoutNanos = electionTimeout.toNanos();
        this.clock = clock;
    }

    @Nullable
    String leader() {
        return leader;
    }

    synchronized boolean wantsLeader() {
        if (clock.getAsLong() < patientUntilNanos) return false;
        leader = null;
        return true;
    }

    synchronized void onHeartbeat(String from, long term) {
        if (term < leaderTerm) return;
        leader = from;
        leaderTerm = term;
        electionsInARow = 0;
        patientUntilNanos = clock.getAsLong() + timeoutNanos;
    }

    /** Raft's own traffic names a new leader, but does not keep it alive: it goes on while the leader's lock is stuck. */
    synchronized void onLeaderSeen(String from, long term) {
        if (term > leaderTerm) onHeartbeat(from, term);
    }

    /** Waits longer each time, so that slow disks and links get to finish an election. */
    synchronized void onElection() {
        leader = null;
        patientUntilNanos = clock.getAsLong() + ((timeoutNanos / 2) << Math.min(electionsInARow++, 3));
    }

    /** If that leader lives after all, its next heartbeat undoes this, and no election starts without a majority of doubters. */
    synchronized boolean onGone(String node) {
        if (!node.equals(leader)) return false;
        leader = null;
        patientUntilNanos = 0;
        return true;
    }
}

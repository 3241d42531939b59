package io.kestrel.consensus;

import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.folder.Witness;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.raft.RaftReply;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.Rejoin;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.log.SegmentLog;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** This process's standing and the state of its disk. */
final class LocalVoterState {
    private final SegmentLog log;
    private final long stallLimitNanos;
    private final Rejoin<RaftReply> rejoin;
    private volatile LongSupplier hinderedByDamageNanos = () -> 0;
    private volatile BooleanSupplier lacksRoomForAVote = () -> false;
    private volatile @Nullable Witness lostCommit;
    private volatile boolean stopped;

    LocalVoterState(SegmentLog log, Duration diskStallLimit, Rejoin<RaftReply> rejoin) {
        this.log = log;
        stallLimitNanos = diskStallLimit.toNanos();
        this.rejoin = rejoin;
    }

    Rejoin<RaftReply> rejoin() {
        return rejoin;
    }

    Incarnation incarnation() {
        return rejoin.incarnation();
    }

    Standing standing() {
        return rejoin.standing();
    }

    void raiseTo(Standing standing) {
        rejoin.raiseTo(standing);
    }

    /** The cluster has gone on without this entry. The proof is on disk, so each later process finds the same. */
    void onLossProved(Witness commit) {
        lostCommit = commit;
        rejoin.withdraw();
    }

    @Nullable
    Witness lostCommit() {
        return lostCommit;
    }

    void watch(Raft raft) {
        hinderedByDamageNanos = raft::hinderedByDamageNanos;
        lacksRoomForAVote = raft::lacksRoomForAVote;
    }

    Health health() {
        if (log.pendingWriteNanos() > stallLimitNanos || lacksRoomForAVote.getAsBoolean()) return Health.STALLED;
        return hasRoom() && !isHinderedByDamage() ? Health.FIT : Health.IMPAIRED;
    }

    /** For an operator. Null while the disk is fit. */
    @Nullable
    String diskTrouble() {
        if (!hasRoom()) return "this node's disk is full. Free some space; the node then recovers by itself.";
        if (health() == Health.STALLED) return "a write to this node's disk has not returned. Check the device.";
        return isHinderedByDamage()
                ? "part of this node's log is damaged, and no peer has yet supplied a good copy."
                : null;
    }

    private boolean hasRoom() {
        return log.hasRoom() && !log.awaitsRoom();
    }

    private boolean isHinderedByDamage() {
        return hinderedByDamageNanos.getAsLong() > stallLimitNanos;
    }

    long pendingWriteNanos() {
        return log.pendingWriteNanos();
    }

    long oldestPendingRead() {
        return log.pendingReads().oldest();
    }

    void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }
}

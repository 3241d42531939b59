package io.kestrel.consensus;

import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Witness;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.read.DamagedLogException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Writes checkpoints, and confirms this process once it has earned it. */
final class Checkpointer {
    private static final long AWAIT_REPAIR_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final VoterContext context;
    private final DataFolder folder;
    private final SegmentLog log;
    private final BackgroundTask files;
    private final Adoption adoption;
    private volatile long checkpointedIndex;
    private volatile long markedIndex;
    private long lastIndexAtLastTick;
    private volatile long nextCheckpointNanos;

    Checkpointer(VoterContext context, DataFolder folder, SegmentLog log, BackgroundTask files, Adoption adoption) {
        this.context = context;
        this.folder = folder;
        this.log = log;
        this.files = files;
        this.adoption = adoption;
        checkpointedIndex = folder.bootCheckpoint().index();
    }

    /** For the ticker's thread. */
    void tick(Raft raft) {
        long now = context.clock().nanos();
        boolean isIdle = raft.lastIndex() == lastIndexAtLastTick;
        lastIndexAtLastTick = raft.lastIndex();
        if (context.self().rejoin().isDueConfirmation(raft.durableIndex())) {
            files.start(() -> confirm(raft));
        } else if (!context.format().isSaved()) {
            files.start(context.format()::save);
        } else if (now >= nextCheckpointNanos && raft.durableIndex() > checkpointedIndex) {
            checkpoint(raft);
        } else if (isIdle && raft.durableIndex() > Math.max(markedIndex, checkpointedIndex)) {
            files.start(() -> markCommit(raft.durableIndex()));
        } else if (adoption.isDue()) {
            files.start(adoption::review);
        }
    }

    /** Under load, each append takes the last commit to the disk. A power cut must not erase the one that came after. */
    private void markCommit(long index) {
        log.settleMark();
        markedIndex = index;
    }

    void checkpoint(Raft raft) {
        files.start(() -> {
            // Only here, since a task is dropped while another runs.
            nextCheckpointNanos = context.clock().nanos()
                    + context.options().checkpointInterval().toNanos();
            Checkpoint checkpoint = raft.checkpoint();
            if (checkpoint.index() <= checkpointedIndex) return;
            context.format().save();
            folder.saveCheckpoint(checkpoint);
            checkpointedIndex = checkpoint.index();
        });
    }

    /** The marks go and the seal comes first. An operator who sees this node ready may harm the next, and must not then find two marked. */
    private void confirm(Raft raft) {
        if (!holdsWitnessedCommit()) return;
        adoption.onConfirming(raft);
        log.forgetLoss();
        folder.setLostData(false);
        context.sealer().onConfirmed();
        context.self().raiseTo(Standing.CONFIRMED);
    }

    /** The log now holds all that its leader knows to have been committed. If a seal knew of more, that is lost. */
    private boolean holdsWitnessedCommit() {
        Witness witness = folder.bootVote().witness();
        try {
            if (witness.isIn(log)) return true;
            context.self().onLossProved(witness);
            context.sealer().discard();
        } catch (DamagedLogException _) {
            LockSupport.parkNanos(AWAIT_REPAIR_NANOS);
        }
        return false;
    }
}

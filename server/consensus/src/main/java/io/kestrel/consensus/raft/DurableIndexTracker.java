package io.kestrel.consensus.raft;

import static io.kestrel.model.Invariants.check;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.write.KnownCommit;

/**
 * Finds the last entry that is both applied and on this disk. Either can be ahead: a leader applies what its followers
 * have synced, and a follower may apply from memory while its disk still holds a stale entry of the same index.
 */
final class DurableIndexTracker {
    private final SegmentLog log;
    /** The log has a note of this much already, which a replay must not lower. */
    private final long bootIndex;

    private LogPoint applied;
    private volatile LogPoint synced = new LogPoint(0, 0);
    private volatile LogPoint durable;

    DurableIndexTracker(SegmentLog log, LogPoint checkpoint, long notedIndex) {
        bootIndex = Math.max(checkpoint.index(), notedIndex);
        this.log = log;
        applied = checkpoint;
        durable = checkpoint;
    }

    LogPoint durable() {
        return durable;
    }

    long syncedIndex() {
        return synced.index();
    }

    synchronized LogPoint applied() {
        return applied;
    }

    synchronized boolean isSynced(LogPoint entry) {
        return synced.index() >= entry.index() && (synced.term() == entry.term() || diskHolds(entry));
    }

    synchronized void onApplied(long index, long term) {
        applied = new LogPoint(index, term);
        advance();
    }

    /** Comes after an append, but before a truncation. */
    synchronized void onDiskEndsAt(LogPoint last) {
        check(
                last.index() >= durable.index(),
                "cutting the log to %d would drop commits through %d",
                last.index(),
                durable.index());
        synced = last;
        advance();
    }

    private void advance() {
        // Two entries of one term come from one leader's log, so the logs that hold them agree up to the earlier.
        if (synced.term() == applied.term()) {
            LogPoint both = synced.index() < applied.index() ? synced : applied;
            if (both.index() > durable.index()) advanceTo(both);
        } else if (synced.index() >= applied.index() && diskHolds(applied)) {
            advanceTo(applied);
        }
    }

    private void advanceTo(LogPoint point) {
        if (point.index() > bootIndex) log.noteCommit(new KnownCommit(point.index(), point.term()));
        durable = point;
    }

    private boolean diskHolds(LogPoint point) {
        try {
            return log.termAt(point.index()) == point.term();
        } catch (DamagedLogException e) {
            return false;
        }
    }
}

package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.UnsealedStart;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.StartupException;
import java.util.List;

/** A log that names no owner, from an earlier release or a read replica. Only a checkpoint can show whose it is. */
record UnclaimedLog(SegmentLog log) {
    /** @throws StartupException unless it could be the log from which that checkpoint was taken */
    void requireFits(Checkpoint checkpoint) {
        try {
            if (log.lastIndex() == 0 || (hasTermsOf(checkpoint) && hasBarrierOf(checkpoint))) return;
        } catch (DamagedLogException _) {
            return; // That tells nothing, and a node's own log must not be refused for damage.
        }
        throw new StartupException(
                "The folder log/ names no owner, and its entries are not those that this node has applied. "
                        + "Mount this node's own log, or move that one elsewhere, and the node will catch up.");
    }

    /** Whatever a node's own log has lost, it never has other terms than the node applied. */
    private boolean hasTermsOf(Checkpoint checkpoint) {
        return log.lastIndex() < checkpoint.index()
                ? log.termAt(log.lastIndex()) <= checkpoint.term()
                : log.termAt(checkpoint.index()) == checkpoint.term();
    }

    /**
     * Boot ids are random, so no other cluster has such an entry. One is enough, since the rest may have been cut from the log.
     * An earlier release noted none.
     */
    private boolean hasBarrierOf(Checkpoint checkpoint) {
        List<UnsealedStart> starts = checkpoint.unsealedStarts().values().stream()
                .filter(start -> start.boots() != null && start.at().index() <= checkpoint.index())
                .toList();
        return starts.isEmpty() || starts.stream().anyMatch(this::holds);
    }

    private boolean holds(UnsealedStart start) {
        LogPoint at = start.at();
        if (at.index() > log.lastIndex()) return false;
        LogEntry entry = log.entry(at.index());
        return entry.kind() == LogEntry.Kind.BARRIER
                && Barrier.parse(entry.payload()).boots().equals(start.boots());
    }
}

package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.UnsealedStart;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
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

    /** Whether it holds an entry that the checkpoint names, and that no other cluster has. */
    boolean isProvedBy(Checkpoint checkpoint) {
        try {
            return hasTermsOf(checkpoint) && startsIn(checkpoint).stream().anyMatch(this::holds);
        } catch (DamagedLogException _) {
            return false;
        }
    }

    /** Entries are chained only once every voter runs a release that keeps to the present rules of membership. */
    boolean isChainedAt(Checkpoint checkpoint) {
        return log.repair()
                .readableFingerprint(checkpoint.index())
                .filter(Fingerprint::isLinked)
                .isPresent();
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
        List<UnsealedStart> starts = startsIn(checkpoint);
        return starts.isEmpty() || starts.stream().anyMatch(this::holds);
    }

    private static List<UnsealedStart> startsIn(Checkpoint checkpoint) {
        return checkpoint.unsealedStarts().values().stream()
                .filter(start -> start.boots() != null && start.at().index() <= checkpoint.index())
                .toList();
    }

    private boolean holds(UnsealedStart start) {
        LogPoint at = start.at();
        if (at.index() > log.lastIndex()) return false;
        LogEntry entry = log.entry(at.index());
        return entry.kind() == LogEntry.Kind.BARRIER
                && Barrier.parse(entry.payload()).boots().equals(start.boots());
    }
}

package io.kestrel.node.heal;

import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.index.ClosedIndexCheck;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.StartupException;
import io.kestrel.node.config.NodeConfig;

/**
 * A log that names no owner, as after an earlier release, may be another cluster's. Other voters can tell, and the {@link
 * ChainVerifier} asks them. A sole voter has only its index, which remembers the chain of the log that it was built from.
 */
public final class OwnerlessLog {
    private OwnerlessLog() {}

    /** @throws StartupException if a sole voter's index was built from another log */
    public static void requireToFitIndex(NodeConfig config, SegmentLog log) {
        DataFolder folder = DataFolder.inspect(config.folder(), config.peer().cluster(), config.id());
        Checkpoint checkpoint = folder.lastCheckpoint();
        if (!folder.isLogUnproved() || checkpoint.voters().all().size() > 1) return;
        // Such a node is marked as having lost data, and does not serve either.
        if (log.recovery().mayHaveLostAcknowledgedData() || log.lastIndex() < checkpoint.index()) return;
        if (!(ClosedIndexCheck.headOf(config.folder().resolve("index")) instanceof ChainHead indexed)) return;
        if (mayHold(log, indexed)) return;
        throw new StartupException(
                ("%s names no owner, and the index beside it was built from another log, which differs at or before position %d. "
                                + "Mount this node's own log. If you are sure that this is the one, move %s elsewhere, and it is rebuilt.")
                        .formatted(
                                config.folder().resolve("log"),
                                indexed.position(),
                                config.folder().resolve("index")));
    }

    private static boolean mayHold(SegmentLog log, ChainHead head) {
        if (!head.isBefore(log.head())) return head.equals(log.head());
        try {
            return log.batchesAfter(head).next() instanceof Batch next && head.accepts(next);
        } catch (DamagedLogException _) {
            return true; // A node's own log must not be refused for damage.
        }
    }
}

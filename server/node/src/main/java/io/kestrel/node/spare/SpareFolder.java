package io.kestrel.node.spare;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.Invitation;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.tree.ReplicaFile;
import java.util.Objects;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A spare keeps its command line for good, so its folder says what it is. The voter's files are written first, and removing the
 * read replica's is the one step that makes it a voter. Writing that file again is the one step back.
 */
public final class SpareFolder {
    private static final Logger LOG = LoggerFactory.getLogger(SpareFolder.class);

    private SpareFolder() {}

    /** Only reads. What the node is to start as. */
    public static NodeConfig roleOf(NodeConfig given) {
        return given.tree().spare() && ReplicaFile.isOfAVoter(given.folder()) ? given.asVoter() : given;
    }

    /** With the folder locked. A spare that crashed while it joined is a spare again, and is invited anew. */
    public static void undoUnfinishedJoining(NodeConfig config) {
        if (config.tree().isReadReplica() && DataFolder.hasOnlyBegunToJoin(config.folder()))
            DataFolder.undoJoining(config.folder());
    }

    /** Nothing runs on the folder. May be repeated after a failure. Returns what the node is to start as. */
    public static NodeConfig join(NodeConfig spare, Invitation invitation) {
        if (ReplicaFile.isOfAVoter(spare.folder())) return spare.asVoter();
        undoUnfinishedJoining(spare);
        ReplicaFile replica = ReplicaFile.inspect(spare);
        // An empty spare may have met another cluster since it was invited.
        if (replica.history() instanceof UUID own && !own.equals(invitation.history())) return spare;
        String cluster = spare.peer().cluster();
        invitation.writeTo(DataFolder.inspect(spare.folder(), cluster, spare.id()), cluster, spare.id());
        replica.remove();
        LOG.info("The spare {} joins the voters with its log, and counts once a leader has confirmed it.", spare.id());
        return spare.asVoter();
    }

    /**
     * The way back, on the same terms. A wrong word loses nothing, since a spare only ever joins as one that has lost data. The log
     * stays whole: a read replica serves none of it until a parent has shown the same, and sets aside what never committed.
     *
     * @param closed what has run on the folder
     */
    public static NodeConfig leave(NodeConfig spare, Consensus closed) {
        if (!closed.isOutsider()) return spare.asVoter();
        if (ReplicaFile.isOfAVoter(spare.folder())) {
            DataFolder.inspect(spare.folder(), spare.peer().cluster(), spare.id())
                    .forgetPromises();
            // Or it would prove the disk old when the spare next joins.
            spare.consensus().seals().removeSealsOf(spare.folder());
            ReplicaFile.writeAgain(spare, Objects.requireNonNull(closed.history()), closed.members(), closed.lineage());
        }
        undoUnfinishedJoining(spare);
        LOG.info("No swap wants the spare {} any more. It goes on as a read replica.", spare.id());
        return spare;
    }
}

package io.kestrel.consensus;

import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.log.batch.Fingerprint;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A voter's word that a spare is to become one, with all that an empty newcomer would learn by reading the log. It grants nothing:
 * the spare's folder is marked as having lost data, so only a barrier makes it count.
 *
 * @param checkpoint the inviting voter's
 * @param at the entry of that checkpoint. A log that has it is the same up to there.
 * @param votesAlready the voters include the spare, whose disk has gone back or been emptied since it joined
 */
public record Invitation(
        UUID history,
        Map<String, String> founders,
        @Nullable Lineage lineage,
        Checkpoint checkpoint,
        Fingerprint at,
        boolean votesAlready) {

    /** For a log that does not reach it. Raft then reads all of that log as it starts. */
    public Invitation withoutCheckpoint() {
        return new Invitation(history, founders, lineage, Checkpoint.START, at, votesAlready);
    }

    /** Blocks. Nothing runs on the folder, and it has no voter's files. The mark comes with the first of them. */
    public void writeTo(DataFolder folder, String cluster, String node) {
        folder.saveIdentity(new Identity(cluster, node, Identity.Stage.JOINED, history, founders, true));
        if (lineage != null) folder.saveLineage(lineage);
        folder.saveVote(folder.bootVote());
        folder.adoptLog();
        // Into both files, so that losing one does not mean reading the whole log.
        folder.saveCheckpoint(checkpoint);
        folder.saveCheckpoint(checkpoint);
    }
}

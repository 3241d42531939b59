package io.kestrel.consensus;

import io.kestrel.consensus.folder.AdoptionRequest;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Candidacy;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.model.StartupException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rejoin rule 11, in a node: it keeps the {@link Candidacy} true to the folder, and adopts a log of an earlier release. */
final class Adoption {
    private static final Logger LOG = LoggerFactory.getLogger(Adoption.class);
    private static final long BETWEEN_LOOKS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final VoterContext context;
    private final DataFolder folder;
    private long nextLookNanos;

    Adoption(VoterContext context, DataFolder folder) {
        this.context = context;
        this.folder = folder;
    }

    /**
     * Only reads. A folder that is not adopted may be an old disk of a cluster that an earlier release has grown, and must be able
     * to catch up. It does not stand either.
     *
     * @throws StartupException if the folder is of a small cluster, and the command line of the one that it was restored into
     */
    static void requireNotOutgrown(DataFolder folder, ConsensusOptions options) {
        Checkpoint checkpoint = folder.lastCheckpoint();
        Voters voters = checkpoint.voters();
        // A log that is being refilled may have reached only the voters of long ago.
        boolean isWhole = !folder.isMarked() && folder.bootVote().floor().index() <= checkpoint.index();
        var candidacy = new Candidacy(folder.logStatus(), options.voters().keySet());
        if (candidacy.log() == Candidacy.Log.ADOPTED && isWhole && candidacy.isOutgrown(voters))
            throw new StartupException("%s is refused, and nothing was changed: %s"
                    .formatted(options.directory(), NotReadyMessages.outgrown(voters, candidacy.commandLine())));
    }

    /** Before Raft starts. */
    void publish() {
        Candidacy.Log log = folder.logStatus();
        if (log == Candidacy.Log.OF_AN_EARLIER_RELEASE && isUnderItsFloor()) log = Candidacy.Log.UNDER_A_FLOOR;
        context.self()
                .rejoin()
                .setCandidacy(new Candidacy(log, context.options().voters().keySet()));
    }

    private boolean isUnderItsFloor() {
        long checkpoint = folder.bootCheckpoint().index();
        return folder.bootVote().floor().index() > checkpoint
                || (folder.lineage() instanceof Lineage origin && origin.base().index() == checkpoint);
    }

    /** For the ticker's thread. Whether {@link #review} is due. */
    boolean isDue() {
        long now = context.clock().nanos();
        if (folder.logStatus() == Candidacy.Log.ADOPTED || now < nextLookNanos) return false;
        nextLookNanos = now + BETWEEN_LOOKS_NANOS;
        return true;
    }

    /** Blocks. */
    void review() {
        if (!request().isFiled()) return;
        if (!request().isCurrent(folder)) {
            LOG.warn(
                    "The folder of {} was adopted before a reboot, a copy or another run, so that word is void.",
                    context.id());
            request().withdraw();
            return;
        }
        LOG.warn("An operator adopts the log of {}", context.id());
        adopt();
    }

    /** Blocks. The process is about to be confirmed, so its disk has the voters of today. */
    void onConfirming(Raft raft) {
        if (folder.logStatus() == Candidacy.Log.ADOPTED) return;
        // An adopted folder is judged by the voters in its checkpoint, which may be from long ago.
        context.format().save();
        folder.saveCheckpoint(raft.checkpoint());
        adopt();
    }

    private void adopt() {
        folder.adoptLog();
        publish();
        request().withdraw();
    }

    private AdoptionRequest request() {
        return new AdoptionRequest(context.options().directory(), Objects.requireNonNull(folder.identity()));
    }
}

package io.kestrel.consensus;

import io.kestrel.consensus.folder.AdoptionRequest;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Candidacy;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.StartupException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rejoin rule 11, in a node: it keeps the {@link Candidacy} true to the folder, and adopts a log of an earlier release. */
final class Adoption {
    private static final Logger LOG = LoggerFactory.getLogger(Adoption.class);
    private static final long BETWEEN_LOOKS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final VoterContext context;
    private final DataFolder folder;
    private long nextLookNanos;

    /** No voter of an earlier release is left by this entry, so every later change of voters keeps to rule 10. */
    private volatile long upgradedByIndex = UNKNOWN;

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
        Voters voters = folder.lastCheckpoint().voters();
        var candidacy = new Candidacy(folder.logStatus(), options.voters().keySet());
        if (candidacy.log() == Candidacy.Log.ADOPTED && !folder.isMarked() && candidacy.isOutgrown(voters))
            throw new StartupException("%s is refused, and nothing was changed: %s"
                    .formatted(options.directory(), NotReadyMessages.outgrown(voters, candidacy.commandLine())));
    }

    /** Before Raft starts, and whenever the folder or this process's standing has changed. */
    void publish() {
        var candidacy =
                new Candidacy(folder.logStatus(), context.options().voters().keySet());
        boolean confirmed = context.self().standing() == Standing.CONFIRMED;
        context.self().rejoin().setCandidacy(confirmed ? candidacy.adopted() : candidacy);
    }

    /** For the ticker's thread. Whether {@link #review} is due. */
    boolean isDue() {
        long now = context.clock().nanos();
        if (folder.logStatus() == Candidacy.Log.ADOPTED || now < nextLookNanos) return false;
        nextLookNanos = now + BETWEEN_LOOKS_NANOS;
        return true;
    }

    /** Blocks. */
    void review(Raft raft) {
        if (request().isFiled()) {
            LOG.warn("An operator adopts the log of {}", context.id());
            adopt();
        } else if (context.self().standing() == Standing.CONFIRMED) {
            adoptIfUpgraded(raft, raft::commitIndex);
        }
        publish();
    }

    /** Blocks. The process is about to be confirmed, so its barrier is on disk, and every barrier names the format. */
    void onConfirming(Raft raft) {
        if (folder.isLogUnproved()) folder.claimLog();
        if (folder.logStatus() != Candidacy.Log.ADOPTED) adoptIfUpgraded(raft, raft::durableIndex);
    }

    /** Until then a leader of the earlier release may change the voters as it likes, and a node may go back to that release. */
    private void adoptIfUpgraded(Raft raft, LongSupplier byIndex) {
        if (context.format().current() < EntryFormat.CHAINED_ENTRIES) return;
        upgradedByIndex = Math.min(upgradedByIndex, byIndex.getAsLong());
        if (raft.durableIndex() < upgradedByIndex) return;
        // An adopted folder is judged by the voters in its checkpoint, which may be from long ago.
        context.format().save();
        folder.saveCheckpoint(raft.checkpoint());
        adopt();
    }

    private void adopt() {
        folder.adoptLog();
        request().withdraw();
    }

    private AdoptionRequest request() {
        return new AdoptionRequest(context.options().directory(), Objects.requireNonNull(folder.identity()));
    }
}

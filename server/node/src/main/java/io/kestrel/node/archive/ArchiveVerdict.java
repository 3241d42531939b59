package io.kestrel.node.archive;

import io.kestrel.archive.ArchiveEnd;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.node.config.NodeConfig;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Whether this node may serve, as far as the archive goes. {@link LossGuard} decides it. */
public final class ArchiveVerdict {
    final FirstLook firstLook;

    final ReplacedNote replaced;
    final Standstill standstill;

    private final LossNote note;
    private volatile @Nullable ArchiveEnd proof;
    private volatile @Nullable Fingerprint lastListed;

    /**
     * @param history null if this node has none yet
     * @param isNew this process has agreed to that history, which begins now, so nothing of it can have been archived before
     */
    public ArchiveVerdict(NodeConfig config, @Nullable UUID history, boolean isNew) {
        boolean votes = !config.tree().isReadReplica();
        note = new LossNote(config.folder());
        proof = votes && history != null ? note.read(history) : null;
        replaced = new ReplacedNote(config.folder());
        standstill = new Standstill(config.delayNanos());
        boolean archives = votes && config.archive() != null;
        firstLook = new FirstLook(archives && history != null && !isNew);
        lastListed = archives ? ArchiveReader.START : null;
    }

    public boolean allowsServing() {
        // The mark last, since the look that ends a wait may have found it.
        return firstLook.isOver() && !standstill.holdsBack() && proof == null && !isReplaced();
    }

    /** Whether a restore or a promotion has taken this cluster's place. Only an operator undoes that. */
    public boolean isReplaced() {
        return replaced.isSet();
    }

    public boolean provesALoss() {
        return proof != null;
    }

    /** What the archive has and this log lacks. Null if there is no such proof, or it was damaged. */
    public @Nullable ArchiveEnd lostEnd() {
        ArchiveEnd known = proof;
        return LossNote.UNREADABLE.equals(known) ? null : known;
    }

    /** The last entry that the archive was seen to have, or null if none is configured. */
    public @Nullable Fingerprint lastListed() {
        return lastListed;
    }

    void onListed(Fingerprint end) {
        lastListed = end;
    }

    /** Null unless it proves a loss, or that the cluster was replaced. */
    public @Nullable String waitingFor() {
        if (isReplaced()) return ArchiveMessages.REPLACED;
        return proof instanceof ArchiveEnd lost ? ArchiveMessages.verdict(lost) : null;
    }

    @Nullable
    ArchiveEnd proof() {
        return proof;
    }

    boolean hasLostItsProof() {
        return LossNote.UNREADABLE.equals(proof);
    }

    /** It binds at once, even if the note cannot be written. */
    void onLossProved(UUID history, ArchiveEnd lost) {
        proof = lost;
        note.write(history, lost);
    }

    /** For the next runtime: this one has withdrawn from voting for good. */
    void onLossMadeGood() {
        note.remove();
    }
}

package io.kestrel.node.archive;

import io.kestrel.archive.ArchiveEnd;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.node.config.NodeConfig;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Whether this node may serve, as far as the archive goes. {@link LossGuard} decides it. */
public final class ArchiveVerdict {
    private final LossNote note;
    private volatile @Nullable ArchiveEnd proof;
    private volatile boolean awaitsFirstLook;
    private volatile @Nullable Fingerprint lastListed;
    private final AtomicBoolean lookWanted = new AtomicBoolean();

    /** @param history null if this node has none yet */
    public ArchiveVerdict(NodeConfig config, @Nullable UUID history) {
        boolean votes = !config.tree().isReadReplica();
        note = new LossNote(config.folder());
        proof = votes && history != null ? note.read(history) : null;
        awaitsFirstLook = votes && config.archive() != null;
        lastListed = awaitsFirstLook ? ArchiveReader.START : null;
    }

    public boolean allowsServing() {
        return !awaitsFirstLook && proof == null;
    }

    public boolean provesALoss() {
        return proof != null;
    }

    /** What the archive has and this log lacks. Null if there is no such proof, or it was damaged. */
    public @Nullable ArchiveEnd lostEnd() {
        ArchiveEnd known = proof;
        return LossNote.UNREADABLE.equals(known) ? null : known;
    }

    /** The last entry that the archive was seen to have, or null if none is configured. It is soon looked at again. */
    public @Nullable Fingerprint askForTheEnd() {
        lookWanted.set(true);
        return lastListed;
    }

    boolean takeRequestToLook() {
        return lookWanted.getAndSet(false);
    }

    void onListed(Fingerprint end) {
        lastListed = end;
    }

    /** Null if it allows serving. */
    public @Nullable String waitingFor() {
        if (proof instanceof ArchiveEnd lost) return describe(lost);
        return awaitsFirstLook ? "it is comparing its log with the archive. No action is needed." : null;
    }

    static String describe(ArchiveEnd lost) {
        if (lost.equals(LossNote.UNREADABLE)) {
            return "its file behind-archive is damaged, so it neither serves nor votes. It goes on by itself once the other voters serve "
                    + "and its log holds all that the archive does. If that cannot be, see docs/archive.md.";
        }
        long position = lost.lastListed().chain().position();
        return ("its archive shows that this cluster has lost what it had committed%s, as when every disk is rolled back. "
                        + "It neither serves nor votes. Restore from the archive, or give that up with "
                        + "`kestrel member vouch --accept-loss` on each voter. See docs/archive.md.")
                .formatted(position == 0 ? "" : ", up to position " + position);
    }

    @Nullable
    ArchiveEnd proof() {
        return proof;
    }

    boolean hasLostItsProof() {
        return LossNote.UNREADABLE.equals(proof);
    }

    boolean awaitsFirstLook() {
        return awaitsFirstLook;
    }

    void endFirstLook() {
        awaitsFirstLook = false;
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

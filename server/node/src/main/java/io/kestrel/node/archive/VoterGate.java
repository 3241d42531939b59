package io.kestrel.node.archive;

import io.kestrel.consensus.raft.ArchiveGate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What consensus asks and tells about the archive.
 *
 * @param presence null if this voter has no archive
 */
record VoterGate(
        ArchiveVerdict verdict, @Nullable ArchivePresence presence, Supplier<@Nullable String> reason, Runnable onNews)
        implements ArchiveGate {
    /** A voter with the verdict counts as having lost data, so its vote can only help right disks. */
    @Override
    public boolean isOpen() {
        return verdict.firstLook.isOver() || verdict.provesALoss();
    }

    @Override
    public boolean isCompared() {
        return presence != null && verdict.allowsServing();
    }

    @Override
    public @Nullable String waitingFor() {
        return reason.get();
    }

    @Override
    public void onSealMatched(boolean compared) {
        verdict.firstLook.onSealMatched(compared);
    }

    @Override
    public void onNamedByALeader() {
        verdict.firstLook.onNamedByALeader();
    }

    @Override
    public void onNoted(String identity) {
        if (presence == null) return;
        presence.onNotedInTheLog(identity);
        onNews.run();
    }

    @Override
    public boolean isNoted() {
        return presence == null || presence.isNotedInTheLog();
    }

    @Override
    public @Nullable String identity() {
        return presence == null ? null : presence.identity();
    }
}

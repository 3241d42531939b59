package io.kestrel.node.archive;

import io.kestrel.consensus.raft.ArchiveGate;
import org.jspecify.annotations.Nullable;

/** What consensus asks and tells about the archive, for a voter that has one. */
record VoterGate(ArchiveVerdict verdict, ArchivePresence presence, Runnable onNews) implements ArchiveGate {
    /** A voter with the verdict counts as having lost data, so its vote can only help right disks. */
    @Override
    public boolean isOpen() {
        return verdict.firstLook.isOver() || verdict.provesALoss();
    }

    @Override
    public boolean isCompared() {
        return verdict.allowsServing();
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
        presence.onNotedInTheLog(identity);
        onNews.run();
    }

    @Override
    public boolean isNoted() {
        return presence.isNotedInTheLog();
    }

    @Override
    public @Nullable String identity() {
        return presence.identity();
    }
}

package io.kestrel.node.archive;

import io.kestrel.consensus.raft.ArchiveGate;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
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
    private static final Duration TIME_TO_CLAIM = Duration.ofSeconds(2);

    /** A voter with the verdict counts as having lost data, so its vote can only help right disks. */
    @Override
    public boolean isOpen() {
        return (verdict.firstLook.isOver() || verdict.provesALoss()) && !verdict.isReplaced();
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

    /** Founders that are killed have no seals, and would wait for a folder that nobody has claimed. */
    @Override
    public void beforeFounding() {
        if (presence == null) return;
        new FolderClaim(presence.location())
                .makeIfEmpty()
                .completeOnTimeout(null, TIME_TO_CLAIM.toMillis(), TimeUnit.MILLISECONDS)
                .join();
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

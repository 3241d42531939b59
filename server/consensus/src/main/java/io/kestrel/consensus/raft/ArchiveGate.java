package io.kestrel.consensus.raft;

import org.jspecify.annotations.Nullable;

/**
 * The archive's say in elections. No quorum can tell that every disk has gone back, but the archive can. So a voter neither stands
 * nor votes until its gate is open, and it then stays open. No method may block.
 */
public interface ArchiveGate {
    /** For a voter that has no archive. */
    ArchiveGate OPEN = () -> true;

    boolean isOpen();

    /** Whether it is open, and there is an archive. The seal records that. */
    default boolean isCompared() {
        return false;
    }

    /**
     * Comes before Raft starts, if a seal has proved the disk.
     *
     * @param compared what {@link #isCompared} said in the process that left the seal
     */
    default void onSealMatched(boolean compared) {}

    /** A leader has committed an entry that names this process. It comes again and again. */
    default void onNamedByALeader() {}

    /** A barrier in the log says where the archive is. They come in the log's order. */
    default void onNoted(String identity) {}

    /** What this voter's barriers are to say of the archive, or null. */
    default @Nullable String identity() {
        return null;
    }
}

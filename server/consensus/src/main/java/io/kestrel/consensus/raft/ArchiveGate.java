package io.kestrel.consensus.raft;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.log.batch.EntryFormat;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The archive's say in elections. No quorum can tell that every disk has gone back, but the archive can. So a voter neither stands
 * nor votes unless its gate is open. That closes again only if the cluster is replaced. No method may block.
 */
public interface ArchiveGate {
    /** The name of a barrier's note that says where the archive is. */
    String NOTE = "archive";

    /** For a voter that has no archive. */
    ArchiveGate OPEN = () -> true;

    boolean isOpen();

    /** For an operator, if the archive keeps this voter from voting, or its cluster from electing a leader. */
    default @Nullable String waitingFor() {
        return null;
    }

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

    /** Comes before this voter pledges to found a cluster. It alone may block, for a moment. */
    default void beforeFounding() {}

    /** A leader has committed an entry that names this process. It comes again and again. */
    default void onNamedByALeader() {}

    /** A barrier in the log says where the archive is. They come in the log's order. */
    default void onNoted(String identity) {}

    /** Whether the last barrier that did so says the same as {@link #identity}, or there is nothing to say. */
    default boolean isNoted() {
        return true;
    }

    /** What this voter's barriers are to say of the archive, or null. */
    default @Nullable String identity() {
        return null;
    }

    /** Every barrier repeats the note, so that a voter hears of the archive before it is confirmed, even on an empty disk. */
    default Barrier notedIn(Barrier barrier) {
        if (barrier.format() < EntryFormat.CHAINED_ENTRIES || !(identity() instanceof String identity)) return barrier;
        Map<String, String> notes = new TreeMap<>(barrier.notes());
        notes.put(NOTE, identity);
        return new Barrier(barrier.boots(), barrier.unsealed(), barrier.addresses(), barrier.format(), notes);
    }
}

package io.kestrel.consensus.raft;

import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.PendingReads;
import io.kestrel.model.Rule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hears what was committed. Calls come in order from one thread; one that throws is fatal to the node. */
public interface CommitListener {
    /**
     * Indexes only rise, and skip only entries that hold no batch. The local disk may not have this entry yet: see {@link
     * Consensus#durableIndex()}.
     *
     * @param batch null for an entry that holds none
     */
    void onApply(long index, long term, byte @Nullable [] batch);

    /** The same, for a batch whose hash has been checked already. */
    default void onApplyChecked(long index, long term, Batch batch) {
        onApply(index, term, batch.bytes());
    }

    /** This node leads {@code term}, and everything from earlier terms has been applied. It may not be confirmed yet. After a failed handover it comes again for the same term, with earlier proposals perhaps still in flight. */
    void onLeaderStart(long term);

    /** Follows each {@link #onLeaderStart}, before the next. */
    void onLeaderStop();

    /**
     * Comes at most once, on a thread of its own, and must not block. The owner is to close this voter, pass the change to
     * {@code Consensus.changeHistory}, and open the voter again.
     */
    void onHistoryChange(HistoryChange change);

    /**
     * This voter has found that its node ran elsewhere, or on a later disk, and no longer counts. The owner is to close it
     * and open it again. Comes at most once, and must not block.
     */
    default void onForfeited() {}

    /** Whether another voter's log contradicts this one's, and no majority has said which is right. Then it does not stand. */
    default boolean isLogDisputed() {
        return false;
    }

    default ArchiveGate archiveGate() {
        return ArchiveGate.OPEN;
    }

    /**
     * Raft is about to drop the entries after this index, from the log of a process that is not yet confirmed. It comes on the
     * thread that writes the log, and may block.
     */
    default void beforeCutAfter(long index) {}

    /**
     * Whether this node would take appends if it led, or, while it is not confirmed, as soon as it is. One that would not
     * leaves the lead to others. Like the two below, it is asked often, from any thread, and must not block.
     */
    default boolean canServeAppends() {
        return true;
    }

    /** Whether it would serve them at a fraction of the usual rate, because its index is still loading or building. */
    default boolean isCold() {
        return false;
    }

    /** Whether appends wait to be put in order. A leader gives way if they do while {@link #sequencingProgress} stands still. */
    default boolean hasAppendsWaiting() {
        return false;
    }

    default long sequencingProgress() {
        return 0;
    }

    /** Whether the sequencer is at work on an append so large that a slow machine needs seconds for it. */
    default boolean isSequencingHugeAppend() {
        return false;
    }

    /** The processor time that the sequencer has had. */
    default long sequencerCpuNanos() {
        return 0;
    }

    /** The rules in force at the applied head, which is that one. It may wait some seconds for the index, and then throw. */
    default List<Rule> rulesAt(ChainHead head) {
        return List.of();
    }

    /** Of the last event that has been applied. */
    default long appliedPosition() {
        return 0;
    }

    /** As {@link PendingReads#oldest}, for the files other than the log that appends depend on. */
    default long oldestPendingRead() {
        return PendingReads.NONE;
    }

    /** More of the applied entries may be on the disk now, and more entries are about to arrive. */
    default void onDurable() {}
}

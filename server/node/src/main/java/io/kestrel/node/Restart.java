package io.kestrel.node;

import io.kestrel.consensus.CatchUpPromise;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.Invitation;
import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.node.copy.VerifiedSegments;
import org.jspecify.annotations.Nullable;

/** Why a {@link NodeRuntime} starts, and so what must be done to the data folder first. */
sealed interface Restart {
    /** With what the runtime before knew when it had stopped. */
    default Restart after(Consensus closed) {
        return this;
    }

    /** The process has just started. */
    record None() implements Restart {}

    /**
     * @param mayLoseCommits whether the node must count as having lost data until it has caught up
     * @param committedIndex how far the runtime that asked for this knew its log to be committed
     */
    record SetAside(long afterIndex, boolean mayLoseCommits, long committedIndex) implements Restart {
        @Override
        public Restart after(Consensus closed) {
            // What may be another cluster's log proves nothing about this one's.
            return new SetAside(afterIndex, mayLoseCommits, closed.isLogUnproved() ? 0 : closed.knownCommitIndex());
        }
    }

    /** Raft cannot be told that its log has grown, so copied segments are put in place while it is stopped. */
    record SegmentsCopied(
            VerifiedSegments segments, @Nullable CatchUpPromise promise) implements Restart {
        @Override
        public Restart after(Consensus closed) {
            return new SegmentsCopied(segments, closed.promiseToKeep());
        }
    }

    /** The archive has proved a loss, or that loss has been made good. Whether a voter counts is settled as it starts. */
    record NewVerdict() implements Restart {}

    /** A small replica lacks so much that it would drop at once, that its log is to begin after this entry. */
    record SkipTo(Fingerprint start) implements Restart {}

    record NewHistory(HistoryChange change) implements Restart {}

    /** A spare is to go on as a voter. */
    record Invited(Invitation invitation) implements Restart {}

    /** A spare has a voter's folder in vain, and is to go on as a read replica. */
    record Unneeded() implements Restart {}

    /** The voter needs a new boot id, and nothing else. */
    record Forfeited() implements Restart {}
}

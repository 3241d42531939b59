package io.kestrel.consensus;

import io.kestrel.consensus.folder.Vote;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import org.jspecify.annotations.Nullable;

/**
 * All that a voter had promised when it stopped while it was catching up, if it can keep no seal. Its process keeps this in memory while it puts
 * copied segments in place, so that it counts again at once. It could not get a new barrier if the leader died meanwhile.
 */
public final class CatchUpPromise {
    private final Vote vote;
    private final LogPoint lastEntry;
    private final LogPoint trustedSince;

    private CatchUpPromise(Vote vote, LogPoint lastEntry, LogPoint trustedSince) {
        this.vote = vote;
        this.lastEntry = lastEntry;
        this.trustedSince = trustedSince;
    }

    LogPoint trustedSince() {
        return trustedSince;
    }

    /** Null unless the voter had heard of its barrier, and stored that as its floor. */
    static @Nullable CatchUpPromise of(Incarnation process, Vote lastStored, LogPoint lastEntry) {
        return process.standing() == Standing.CATCHING_UP && lastStored.floor().index() > 0
                ? new CatchUpPromise(lastStored, lastEntry, process.trustedSince())
                : null;
    }

    /** Whether a disk with this vote, whose log ends there, has forgotten none of it. Opening a log can cut off a damaged end. */
    boolean isKeptBy(Vote stored, LogPoint logEnd) {
        boolean remembersVote = stored.term() > vote.term()
                || (stored.term() == vote.term() && stored.candidate().equals(vote.candidate()));
        return remembersVote
                && !vote.floor().isAfter(stored.floor())
                && (coversLastEntry(vote.floor()) || coversLastEntry(logEnd));
    }

    private boolean coversLastEntry(LogPoint point) {
        return lastEntry.index() <= point.index() && !lastEntry.isAfter(point);
    }
}

package io.kestrel.consensus;

import io.kestrel.consensus.folder.Vote;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import org.jspecify.annotations.Nullable;

/**
 * All that a voter had promised when it stopped while it was catching up. Its process keeps this in memory while it puts
 * copied segments in place, so that it counts again at once. It could not get a new barrier if the leader died meanwhile.
 */
public final class CatchUpPromise {
    private final Vote vote;

    private final LogPoint trustedSince;

    private CatchUpPromise(Vote vote, LogPoint trustedSince) {
        this.vote = vote;
        this.trustedSince = trustedSince;
    }

    LogPoint trustedSince() {
        return trustedSince;
    }

    /** Null unless the floor covers every entry that the voter may have acknowledged. Then nothing rests on its log. */
    static @Nullable CatchUpPromise of(Incarnation process, Vote lastStored, LogPoint lastEntry) {
        LogPoint floor = lastStored.floor();
        boolean covered = floor.index() > 0 && lastEntry.index() <= floor.index() && !lastEntry.isAfter(floor);
        return process.standing() == Standing.CATCHING_UP && covered
                ? new CatchUpPromise(lastStored, process.trustedSince())
                : null;
    }

    /** Whether a disk with this vote has forgotten none of it. */
    boolean isKeptBy(Vote stored) {
        boolean remembersVote = stored.term() > vote.term()
                || (stored.term() == vote.term() && stored.candidate().equals(vote.candidate()));
        return remembersVote && !vote.floor().isAfter(stored.floor());
    }
}

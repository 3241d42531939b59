package io.kestrel.node.heal;

import io.kestrel.log.batch.Fingerprint;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** Whether this replica's chain is the cluster's, judged from what the other voters say of one entry. */
enum ChainVerdict {
    AGREED,
    DIFFERENT,
    /** Some say otherwise, and it cannot be told yet who is right. */
    DISPUTED,
    /** Too few have the entry, or have answered. */
    UNKNOWN;

    /**
     * A majority decides. Short of one, a replica that a majority has backed since it started speaks for that
     * majority, so that a node which reaches only the leader can still be ready. Two such replicas cancel out. None condemns
     * a log alone: the majority that backed it may be that of an old disk's smaller membership.
     *
     * @param self this replica's own word, whose fingerprint is the one in question
     */
    static ChainVerdict of(ChainReport self, boolean selfVotes, Collection<ChainReport> others, int voters) {
        Fingerprint own = Objects.requireNonNull(self.fingerprint());
        List<ChainReport> with =
                others.stream().filter(other -> other.confirms(own)).toList();
        List<ChainReport> against =
                others.stream().filter(other -> other.contradicts(self)).toList();
        if (hasMajority(own, selfVotes, others, voters)) return AGREED;
        for (ChainReport rival : against) {
            Fingerprint theirs = Objects.requireNonNull(rival.fingerprint());
            if (against.stream().filter(other -> other.confirms(theirs)).count() > voters / 2) return DIFFERENT;
        }

        if (against.stream().anyMatch(ChainReport::agreed)) return DISPUTED;
        if (with.stream().anyMatch(ChainReport::agreed)) return AGREED;
        return against.isEmpty() || self.agreed() ? UNKNOWN : DISPUTED;
    }

    static boolean hasMajority(Fingerprint own, boolean selfVotes, Collection<ChainReport> others, int voters) {
        return others.stream().filter(other -> other.confirms(own)).count() + (selfVotes ? 1 : 0) > voters / 2;
    }
}

package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Rejoin;
import io.kestrel.consensus.rejoin.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to stand. A node stands only when its peers' statuses show that it would win, so one that is split off or
 * behind never raises the term. Of those that would win, the fittest goes first, so votes are seldom split.
 */
final class PreVote {
    /** Long enough for the other answers to one poll. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Long enough for the others' timers to run out, which shows whether a fitter voter would win. */
    private static final long UNFIT_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Of equal logs, the process that has run longest has the warmest code and caches. */
    private static final Comparator<PeerStatus> BEST_FIRST = Comparator.comparing(PeerStatus::lastEntry)
            .reversed()
            .thenComparingLong(status -> status.profile().startedMillis())
            .thenComparing(PeerStatus::id);

    /** The best comes first. */
    private enum Claim {
        FIT,
        SUSPECT,
        IMPAIRED,
        /**
         * Its own log says that it no longer votes, but that entry may not have committed. Then the others still need its
         * vote, and cannot get it, because its log is the longest. It must be able to lead until the entry commits.
         */
        BEING_REMOVED,
        NONE
    }

    private final Quorum quorum;
    private final Rejoin<?> rejoin;
    private final long timeoutNanos;

    /**
     * Of any voter heard so far. A majority has held that entry, so if one would still elect a log without it, more disks are
     * old than is tolerated.
     */
    private LogPoint highestFloor = LogPoint.START;

    /** The same, of those whose disks went back and were not emptied. Nobody has given up what they knew to be committed. */
    private LogPoint provedFloor = LogPoint.START;

    private boolean wouldWin;
    private long wouldWinSinceNanos;

    PreVote(Quorum quorum, Rejoin<?> rejoin, long electionTimeoutNanos) {
        this.quorum = quorum;
        this.rejoin = rejoin;
        timeoutNanos = electionTimeoutNanos;
    }

    /**
     * @param peers their statuses since this node lost its leader
     * @param lostLeader empty if it has known none
     */
    boolean shouldStand(PeerStatus own, Map<String, PeerStatus> peers, String lostLeader, long nowNanos) {
        Map<String, PeerStatus> all = new TreeMap<>(peers);
        all.put(own.id(), own);
        for (PeerStatus node : all.values()) {
            if (!own.voters().contains(node.id())) continue;
            LogPoint floor = node.incarnation().floor();
            highestFloor = LogPoint.later(highestFloor, floor);
            if (node.isProvedOld()) provedFloor = LogPoint.later(provedFloor, floor);
        }
        if (!wouldWin(own, all)) {
            wouldWin = false;
            return false;
        }
        if (!wouldWin) wouldWinSinceNanos = nowNanos;
        wouldWin = true;
        // The lost leader is not waited for, but any other voter may be better placed and about to answer.
        List<String> unheard = own.voters().all().stream()
                .filter(voter -> !all.containsKey(voter) && !voter.equals(lostLeader))
                .toList();
        long waitNanos = unheard.isEmpty() ? 0 : GRACE_NANOS;
        if (claim(own, all) != Claim.FIT && !peers.isEmpty()) waitNanos = UNFIT_GRACE_NANOS;
        for (PeerStatus peer : peers.values()) waitNanos += headStartNanos(peer, own, all);
        // Two that cannot hear each other would stand together, and split the votes again and again. So they go by
        // their ids.
        waitNanos +=
                unheard.stream().filter(voter -> voter.compareTo(own.id()) < 0).count() * timeoutNanos / 10;
        return nowNanos - wouldWinSinceNanos >= waitNanos;
    }

    /** Never for ever: the peer may not reach the voters that this node does. */
    private long headStartNanos(PeerStatus peer, PeerStatus own, Map<String, PeerStatus> all) {
        int byClaim = claim(peer, all).compareTo(claim(own, all));
        if (byClaim < 0) return wouldWin(peer, all) ? timeoutNanos : 0;
        return byClaim == 0 && BEST_FIRST.compare(peer, own) < 0 ? timeoutNanos / 4 : 0;
    }

    private boolean wouldWin(PeerStatus candidate, Map<String, PeerStatus> all) {
        if (claim(candidate, all) == Claim.NONE) return false;
        LogPoint last = candidate.lastEntry();
        Function<String, @Nullable Standing> votes =
                id -> all.get(id) instanceof PeerStatus voter && supports(voter, candidate)
                        ? rejoin.judge(id, voter.incarnation())
                        : null;
        // Processes that have run all along have forgotten nothing, so a floor that they lack is from a fork.
        if (quorum.reached(candidate.voters(), id -> isProvedWhole(votes.apply(id), last) ? Standing.CONFIRMED : null))
            return true;
        // A voter may store an entry and never hear that it has committed. Then its seal gives it no floor.
        Predicate<String> neverHeldMore = id ->
                all.get(id) instanceof PeerStatus voter && votes.apply(id) != null && !voter.mayHaveHeldMoreThan(last);
        return quorum.reached(candidate.voters(), votes)
                && !highestFloor.isAfter(last)
                && candidate.voters().everyMajorityHasOneOf(neverHeldMore);
    }

    /** A seal knows nothing of a run on another machine, so it does not outweigh another seal's proof. */
    private boolean isProvedWhole(@Nullable Standing standing, LogPoint last) {
        return standing == Standing.CONFIRMED || (standing == Standing.SEALED && !provedFloor.isAfter(last));
    }

    private static boolean supports(PeerStatus voter, PeerStatus candidate) {
        // A candidate wants no leader while it stands, and the others hear of that only once its own vote is on disk.
        boolean mayBeStanding =
                voter.id().equals(candidate.id()) && voter.leader().isEmpty();
        return (voter.wantsLeader() || mayBeStanding)
                && voter.health() != Health.STALLED
                && !voter.awaitsAdoption()
                && !voter.votesAs().isAfter(candidate.lastEntry());
    }

    private static Claim claim(PeerStatus node, Map<String, PeerStatus> all) {
        if (node.health() == Health.STALLED
                || node.awaitsAdoption()
                || node.votesAs().isAfter(node.lastEntry())) return Claim.NONE;
        if (node.voters().contains(node.id())) {
            if (node.health() == Health.FIT) return Claim.FIT;
            return node.health() == Health.SUSPECT ? Claim.SUSPECT : Claim.IMPAIRED;
        }
        // A node that was removed earlier still counts it too, but has no say.
        boolean stillNeeded = all.values().stream()
                .filter(other -> node.voters().contains(other.id()))
                .anyMatch(other -> other.wantsLeader() && other.voters().contains(node.id()));
        return stillNeeded ? Claim.BEING_REMOVED : Claim.NONE;
    }
}

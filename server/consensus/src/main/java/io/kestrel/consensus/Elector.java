package io.kestrel.consensus;

import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Standing;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to stand. A node stands only when a pre-vote shows that it would win, so one that is split off or behind
 * never raises the term. Of those that could win, the best placed goes first, so votes are seldom split.
 */
final class Elector {
    /** Of equal logs, the process that has run longest has the warmest code and caches. */
    private static final Comparator<Report> BEST_FIRST = Comparator.comparing(Report::lastEntry)
            .reversed()
            .thenComparingLong(Report::startedMillis)
            .thenComparing(Report::id);

    private final Quorum quorum;
    private final long turnNanos;
    private boolean couldWin;
    private long couldWinSinceNanos;

    Elector(Quorum quorum, Duration electionTimeout) {
        this.quorum = quorum;
        turnNanos = electionTimeout.toNanos() / 4;
    }

    /** @param peers their reports since this node lost its leader */
    boolean shouldStand(Report own, Map<String, Report> peers, long nowNanos) {
        Function<String, @Nullable Standing> support = voter -> {
            Report report = voter.equals(own.id()) ? own : peers.get(voter);
            return report != null && supports(report, own) ? report.standing() : null;
        };
        if (!canStand(own) || !supports(own, own) || !quorum.reached(own.voters(), support)) {
            couldWin = false;
            return false;
        }
        if (!couldWin) couldWinSinceNanos = nowNanos;
        couldWin = true;
        long betterPlaced = peers.values().stream()
                .filter(peer -> canStand(peer) && BEST_FIRST.compare(peer, own) < 0)
                .count();
        // The lost leader is not waited for, but any other voter may be better placed and about to answer.
        long unheard = own.voters().all().stream()
                .filter(voter -> !voter.equals(own.id()) && !peers.containsKey(voter))
                .count();
        long graceNanos = unheard > 1 ? PauseAwareClock.TICK.toNanos() : 0;
        return nowNanos - couldWinSinceNanos >= graceNanos + betterPlaced * turnNanos;
    }

    void reset() {
        couldWin = false;
    }

    private static boolean supports(Report voter, Report candidate) {
        return voter.wantsLeader()
                && voter.health() != Health.STALLED
                && voter.lastEntry().compareTo(candidate.lastEntry()) <= 0;
    }

    private static boolean canStand(Report node) {
        return node.health() != Health.STALLED && node.voters().contains(node.id());
    }
}

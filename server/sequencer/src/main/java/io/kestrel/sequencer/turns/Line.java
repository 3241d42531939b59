package io.kestrel.sequencer.turns;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rivals in one contest, who take turns. A round gives the turn to the first loser in line, by releasing its answer, and
 * defers everyone else's attempts. It ends when somebody wins, or that loser has lost again or not come back in time. The
 * deferred attempts are then judged; if the round was won they have lost, and join the back of the line.
 *
 * <p>While released losers do not come back, rounds grow to 2, 8, 128 and then all. One may have walked away, but eleven in a row
 * show that the tag is sold out. The rest should hear that soon, though not all at once.
 */
final class Line<T> {
    private static final long SHORTEST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final long LONGEST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int LARGEST_ROUND = 4096;

    /** Each that is released comes back for a read. At 20,000 a second, they add little to the load. */
    private static final long GAP_NANOS = TimeUnit.MICROSECONDS.toNanos(50);
    /** Gaps are shorter than the time between ticks, so this many that were missed are made up for. */
    private static final int GAPS_MADE_UP = 30;

    private final Consumer<Waiter<T>> release;
    private final PriorityQueue<Waiter<T>> waiters = new PriorityQueue<>(Comparator.comparing(waiter -> waiter.place));
    private final SequencedSet<Attempt> deferred = new LinkedHashSet<>();
    private final Map<Long, Long> lastRankOfClient = new HashMap<>();
    private long servedRank;
    private int length;

    private long nextReleaseNanos;
    private long usualAwayNanos;
    private long lastRetryNanos;
    private long lastOfHerdNanos;

    private long round = 1;
    private long turnBeganNanos;
    private long roundEndsNanos;
    private int roundSize = 1;
    private int leftInRound = 1;
    private boolean anyCameBack;

    // In this round: those who have the turn, and other attempts that were let through, until they are judged.
    // Neither may fall below 0, even if more claim the turn than were given it, or the round would never end.
    private int holders;
    private int others;

    Line(Consumer<Waiter<T>> release, long nowNanos) {
        this.release = release;
        this.nextReleaseNanos = nowNanos;
        this.lastRetryNanos = nowNanos;
        this.lastOfHerdNanos = nowNanos;
        this.turnBeganNanos = nowNanos;
    }

    void join(Waiter<T> waiter) {
        if (waiter.place.rank() == Place.UNRANKED) {
            long rank = lastRankOfClient.merge(
                    waiter.loss.sender().client(), servedRank + 1, (last, next) -> Math.max(last + 1, next));
            waiter.place = new Place(rank, waiter.place.arrival());
        }
        waiter.line = this;
        waiters.add(waiter);
        length++;
    }

    void onLeft() {
        length--;
    }

    void onAttempt(Attempt attempt, long nowNanos) {
        RecentLosers.Entry earlier = attempt.retries;
        if (earlier == null) {
            deferred.add(attempt);
            return;
        }
        lastRetryNanos = nowNanos;
        if (earlier.hadATurn()) {
            earlier.awayNanos = Math.clamp(nowNanos - lastOfHerdNanos, 1, earlier.awayNanos);
            usualAwayNanos += (Math.min(earlier.awayNanos, LONGEST_TURN_NANOS) - usualAwayNanos) / 8;
            anyCameBack = true;
        } else {
            waitForTheHerd(nowNanos);
        }
        // One that comes back late is let through as well. It has waited longer than whoever has the turn now.
        // The number alone proves nothing: it may be that of a round in an earlier line of this contest.
        letThrough(attempt, earlier.round == round && holders > 0, nowNanos);
    }

    void stopDeferring(Attempt attempt, long nowNanos) {
        if (deferred.remove(attempt)) letThrough(attempt, false, nowNanos);
    }

    void onJudged(Attempt attempt, boolean won, long nowNanos) {
        if (attempt.round == round && !attempt.hasTheTurn) others--;
        boolean lastHolder = attempt.round == round && attempt.hasTheTurn && holders > 0 && --holders == 0;
        if (!won && attempt.retries != null) roundSize = 1;
        // A first attempt may rest on a read from before its turn, so the turn goes on with a retry.
        if (!won && lastHolder && attempt.retries == null && length > 0) leftInRound = 1;
        else if (won || lastHolder) endRound(nowNanos);
    }

    /** Does whatever is due. */
    void advance(long nowNanos) {
        if (holders + others > 0 && nowNanos - roundEndsNanos >= 0) endRound(nowNanos);
        while (nextWaiter(nowNanos) instanceof Waiter<T> next) {
            long awayNanos = roundSize > 1 ? usualAwayNanos : Math.max(usualAwayNanos, next.awayNanos);
            if (holders++ == 0) {
                turnBeganNanos = nowNanos;
                roundEndsNanos = nowNanos + Math.clamp(2 * awayNanos, SHORTEST_TURN_NANOS, LONGEST_TURN_NANOS);
            }
            next.round = round;
            release.accept(next);
        }
        if (holders + others == 0 && !deferred.isEmpty()) {
            // Nobody is ahead of it, so it has the turn without having lost first.
            holders = 1;
            leftInRound = 0;
            letThrough(deferred.removeFirst(), true, nowNanos);
        }
    }

    int length() {
        return length;
    }

    /** Nobody retries any more, so there is no reason to hold up a further loser. */
    boolean hasCalmedDown(long nowNanos) {
        return nowNanos - lastRetryNanos > 2 * LONGEST_TURN_NANOS;
    }

    boolean isEmpty() {
        return length == 0 && deferred.isEmpty();
    }

    /**
     * The herd are those who were answered without a turn, mostly all at once and before there was a line. They slow each other,
     * and whoever has the turn, so it lasts while they keep coming. But their time away says nothing about later turns.
     */
    private void waitForTheHerd(long nowNanos) {
        lastOfHerdNanos = nowNanos;
        long endNanos = nowNanos + SHORTEST_TURN_NANOS;
        if (endNanos - roundEndsNanos > 0 && endNanos - turnBeganNanos <= LONGEST_TURN_NANOS) roundEndsNanos = endNanos;
    }

    private void endRound(long nowNanos) {
        if (holders > 0 && !anyCameBack) roundSize = Math.min(2 * roundSize * roundSize, LARGEST_ROUND);
        round++;
        leftInRound = roundSize;
        anyCameBack = false;
        holders = 0;
        others = 0;
        while (!deferred.isEmpty()) letThrough(deferred.removeFirst(), false, nowNanos);
        forgetTheGone();
    }

    private void letThrough(Attempt attempt, boolean hasTheTurn, long nowNanos) {
        attempt.line = this;
        attempt.round = round;
        attempt.hasTheTurn = hasTheTurn;
        if (hasTheTurn || holders == 0) roundEndsNanos = nowNanos + LONGEST_TURN_NANOS;
        if (!hasTheTurn) others++;
        attempt.proceed.run();
    }

    private @Nullable Waiter<T> nextWaiter(long nowNanos) {
        if (holders > 0 && nowNanos - nextReleaseNanos < 0) return null;
        while (leftInRound > 0 && waiters.poll() instanceof Waiter<T> first) {
            if (first.isReleased()) continue;
            if (holders > 0) keepGap(nowNanos);
            leftInRound--;
            servedRank = Math.max(servedRank, first.place.rank());
            return first;
        }
        return null;
    }

    private void keepGap(long nowNanos) {
        nextReleaseNanos = nowNanos - Math.min(nowNanos - nextReleaseNanos, GAPS_MADE_UP * GAP_NANOS) + GAP_NANOS;
    }

    /** A line may stay open for hours, so it must not keep what deadlines and departed clients leave behind. */
    private void forgetTheGone() {
        if (waiters.size() > 2L * length + 1024) waiters.removeIf(Waiter::isReleased);
        if (lastRankOfClient.size() > 2L * length + 1024) {
            lastRankOfClient.clear();
            for (Waiter<T> waiter : waiters) {
                if (!waiter.isReleased())
                    lastRankOfClient.merge(waiter.loss.sender().client(), waiter.place.rank(), Math::max);
            }
        }
    }
}

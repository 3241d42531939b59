package io.kestrel.sequencer.turns;

import io.kestrel.model.Query;
import io.kestrel.sequencer.History;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The losers of one contest. They leave in rounds, and a round ends when somebody wins or nobody has for a while.
 *
 * <p>A round releases one loser for as long as released losers come back and lose again. When they stop doing so, the
 * rounds double: the tag is sold out, or its buyers walk away, and the rest should hear that soon, but not all
 * at once.
 */
final class Line<T> {
    private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final long MOST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Growing costs a wasted attempt if the storm is still on, so it is tried only after this many clean wins. */
    private static final int CLEAN_ROUNDS_TO_GROW = 8;

    private static final int CALM_ROUND_SIZE = 4096;

    /** Each that is released comes back for a read. Spread over this long, they add little to the load. */
    private static final long DISPERSAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long LONGEST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Query contested;
    private final PriorityQueue<Waiter<T>> waiters = new PriorityQueue<>(Comparator.comparing(waiter -> waiter.place));
    private final Map<Long, Long> lastRankOfClient = new HashMap<>();
    private long servedRank;
    private int length;

    private int longest;
    private long nextReleaseNanos;
    private int roundSize = 1;
    private int leftInRound = 1;
    private int cleanRounds;
    private long roundBeganNanos;
    private long seenThrough;
    private long roundTripNanos;

    Line(Contest contest, long lostTo, long nowNanos) {
        this.contested = contest.query();
        this.seenThrough = lostTo;
        this.roundBeganNanos = nowNanos;
        this.nextReleaseNanos = nowNanos;
    }

    void join(Waiter<T> waiter) {
        if (waiter.place.rank() == Place.UNRANKED) {
            long rank = lastRankOfClient.merge(waiter.client, servedRank + 1, (last, next) -> Math.max(last + 1, next));
            waiter.place = new Place(rank, waiter.place.arrival());
        }
        waiter.line = this;
        waiters.add(waiter);
        longest = Math.max(longest, ++length);
    }

    void onLeft() {
        length--;
    }

    void onLostAgain(long nanosAway) {
        learnRoundTrip(nanosAway);
        roundSize = 1;
        leftInRound = Math.min(leftInRound, 1);
        cleanRounds = 0;
    }

    void tick(History history, long nowNanos) {
        boolean won = history.newest(contested, seenThrough) != 0;
        seenThrough = Math.max(seenThrough, history.head());
        if (!won
                && nowNanos - roundBeganNanos
                        < Math.clamp(2 * roundTripNanos, LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS)) return;

        if (won) learnRoundTrip(nowNanos - roundBeganNanos);
        if (!won || ++cleanRounds > CLEAN_ROUNDS_TO_GROW) roundSize = Math.min(2 * roundSize, CALM_ROUND_SIZE);
        leftInRound = roundSize;
        roundBeganNanos = nowNanos;
        forgetTheGone();
    }

    /** The next waiter whose turn it is, if any. */
    @Nullable
    Waiter<T> next(long nowNanos) {
        if (leftInRound < roundSize && nowNanos - nextReleaseNanos < 0) return null;
        while (leftInRound > 0 && waiters.poll() instanceof Waiter<T> first) {
            if (first.isReleased()) continue;
            if (leftInRound < roundSize) keepGap(nowNanos);
            leftInRound--;
            servedRank = Math.max(servedRank, first.place.rank());
            return first;
        }
        return null;
    }

    int length() {
        return length;
    }

    boolean hasCalmedDown() {
        return length == 0 && roundSize == CALM_ROUND_SIZE;
    }

    private void keepGap(long nowNanos) {
        // Gaps may be shorter than the time between ticks, so a little lost time is made up for.
        if (nowNanos - nextReleaseNanos > LONGEST_GAP_NANOS) nextReleaseNanos = nowNanos;
        nextReleaseNanos += Math.min(LONGEST_GAP_NANOS, DISPERSAL_NANOS / longest);
    }

    private void learnRoundTrip(long nanos) {
        roundTripNanos += (Math.min(nanos, MOST_PATIENCE_NANOS) - roundTripNanos) / 8;
    }

    /** A line may stay open for hours, so it must not keep what deadlines and departed clients leave behind. */
    private void forgetTheGone() {
        if (waiters.size() > 2L * length + 1024) waiters.removeIf(Waiter::isReleased);
        if (lastRankOfClient.size() > 2L * length + 1024) {
            lastRankOfClient.clear();
            for (Waiter<T> waiter : waiters) {
                if (!waiter.isReleased()) lastRankOfClient.merge(waiter.client, waiter.place.rank(), Math::max);
            }
        }
    }
}

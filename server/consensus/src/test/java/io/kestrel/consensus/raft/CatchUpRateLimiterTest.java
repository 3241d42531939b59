package io.kestrel.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

class CatchUpRateLimiterTest {
    private static final long MILLI = 1_000_000;
    private static final int MESSAGE_BYTES = 64 << 10;
    private static final double GROWTH = 20e6;

    private final CatchUpRateLimiter pace = new CatchUpRateLimiter(0);
    private long now;

    @Test
    void itSpeedsUpWhileCommitsAreUnharmed() {
        commitCalmly();

        assertThat(feedAgainst(_ -> 1)).isGreaterThan(1e9);
    }

    @Test
    void itSettlesNearThePaceAtWhichCommitsBeginToSuffer() {
        commitCalmly();

        assertThat(feedAgainst(fed -> fed > 200e6 ? 10 : 1)).isBetween(150e6, 230e6);
    }

    @Test
    void itGainsOnTheLogHoweverSlowCommitsAre() {
        commitCalmly();

        assertThat(feedAgainst(_ -> 100)).isBetween(1.9 * GROWTH, 2.1 * GROWTH);
    }

    @Test
    void itStopsYieldingWhenNothingCommits() {
        commitCalmly();
        feedAgainst(_ -> 100);

        assertThat(feedAgainst(_ -> Double.NaN)).isGreaterThan(1e9);
    }

    @Test
    void aFollowerThatIsSlowWhileItStartsIsNotHeldBackAfterwards() {
        commitCalmly();
        for (int milli = 0; milli < 1_000; milli++) {
            commit(1);
            if (milli % 50 == 0) pace.onCatchingUp(now, MESSAGE_BYTES);
        }

        assertThat(feedAgainst(_ -> 1, 2)).isGreaterThan(1e9);
    }

    private void commitCalmly() {
        for (int i = 0; i < 5_000; i++) commit(1);
    }

    private void commit(double roundTripMillis) {
        now += MILLI;
        if (!Double.isNaN(roundTripMillis))
            pace.onCommitting(now, now - (long) (roundTripMillis * MILLI), (int) (GROWTH / 1000));
    }

    private double feedAgainst(DoubleUnaryOperator roundTripMillisAtPace) {
        return feedAgainst(roundTripMillisAtPace, 5);
    }

    /** Returns the bytes fed in the last second, to a follower that could take 2 GB in each. */
    private double feedAgainst(DoubleUnaryOperator roundTripMillisAtPace, int seconds) {
        double recentPace = 0;
        long releasedNanos = now;
        long lastSecond = 0;
        for (int milli = 0; milli < 1_000 * seconds; milli++) {
            commit(roundTripMillisAtPace.applyAsDouble(recentPace));
            long fed = 0;
            for (; releasedNanos <= now && fed < 2e6; fed += MESSAGE_BYTES)
                releasedNanos = now + pace.onCatchingUp(now, MESSAGE_BYTES);
            recentPace += (fed * 1000 - recentPace) / 20;
            if (milli >= 1_000 * (seconds - 1)) lastSecond += fed;
        }
        return (double) lastSecond;
    }
}

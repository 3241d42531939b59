package io.kestrel.node.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.watch.AppendWaits;
import java.util.DoubleSummaryStatistics;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy, and a voter whose appends usually wait 4 ms. */
class CopyPaceTest {
    private static final long INTERVAL_NANOS = 250_000_000;

    private long appends;
    private long micros;
    private long nowNanos;
    private final AppendWaits voter = new AppendWaits(() -> appends, () -> micros);
    private final CopyPace pace = new CopyPace(0);

    @BeforeEach
    void learnWhatIsUsualDespiteOneBadMoment() {
        for (int millis : new int[] {4, 4, 4, 4, 4, 4, 900}) {
            serve(millis);
            voter.sample();
        }
    }

    @Test
    void aCopyThatNobodyNoticesNeverRests() {
        copyFor(1, _ -> 4);
        assertThat(copyFor(60, _ -> 4).getMin()).isOne();
    }

    @Test
    void itStaysNearTheShareAtWhichAppendsBeginToWait() {
        assertThat(copyFor(600, share -> share > 0.5 ? 12 : 4).getAverage()).isBetween(0.4, 0.55);
    }

    @Test
    void slownessThatTheCopyCausesNeverBecomesUsual() {
        copyFor(3600, share -> 4 + 40 * share);
        assertThat(copyFor(60, share -> 4 + 40 * share).getAverage()).isLessThan(0.4);
    }

    @Test
    void slownessWithAnotherCauseHoldsItBackForAWhileOnly() {
        assertThat(copyFor(80, _ -> 20).getMin()).isEqualTo(0.25);
        assertThat(pace.share()).isOne();
    }

    @Test
    void aCopyThatHardlyGainsOnTheLogIsHeldBackLessAndLess() {
        pace.onRound(1000, 100);
        assertThat(copyFor(5, _ -> 20).getMin()).isEqualTo(0.25);
        pace.onRound(1000, 900);
        pace.onRound(1000, 500);
        assertThat(copyFor(5, _ -> 20).getMin()).isOne();
    }

    /** Returns the shares. */
    private DoubleSummaryStatistics copyFor(int seconds, DoubleUnaryOperator millisAtShare) {
        var shares = new DoubleSummaryStatistics();
        for (int interval = 0; interval < 4 * seconds; interval++) {
            serve(millisAtShare.applyAsDouble(pace.share()));
            nowNanos += INTERVAL_NANOS;
            if (nowNanos % AppendWaits.SAMPLE_EVERY.toNanos() == 0) voter.sample();
            if (pace.review(nowNanos))
                pace.onReport("n1", AppendWaits.Report.decode(voter.report().encode()));
            shares.accept(pace.share());
        }
        return shares;
    }

    private void serve(double millis) {
        appends += 100;
        micros += (long) (100_000 * millis);
    }
}

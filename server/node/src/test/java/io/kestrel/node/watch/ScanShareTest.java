package io.kestrel.node.watch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScanShareTest {
    private long usualMicros = 2000;
    private long appends;
    private long micros;
    private long nowNanos;
    private final ScanShare share = new ScanShare(() -> new AppendWaits.Report(appends, micros, usualMicros), 0);

    private double after(int intervals, long appendsInEach, long waitMicros) {
        double last = share.at(nowNanos);
        for (int i = 0; i < intervals; i++) {
            appends += appendsInEach;
            micros += appendsInEach * waitMicros;
            nowNanos += ScanShare.REVIEW_NANOS;
            last = share.at(nowNanos);
        }
        return last;
    }

    @Test
    void itFallsWithinHalfASecondWhileBuyersWaitAndRisesOnceTheyDoNot() {
        assertThat(after(50, 100, 3000)).isEqualTo(1);
        assertThat(after(5, 100, 8000)).isEqualTo(ScanShare.LEAST);
        assertThat(after(10, 100, 2000)).isBetween(0.1, 0.5);
        assertThat(after(30, 0, 0)).isEqualTo(1);
    }

    @Test
    void aNodeThatKnowsNoUsualWaitHoldsNothingBack() {
        usualMicros = AppendWaits.UNKNOWN;
        assertThat(after(50, 100, 8000)).isEqualTo(1);
    }

    @Test
    void aLaterCrowdBeginsAfresh() {
        after(5, 100, 8000);
        nowNanos += 100 * ScanShare.REVIEW_NANOS;
        assertThat(after(0, 0, 0)).isEqualTo(1);
    }
}

package io.kestrel.protocol.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TickTest {
    private static final long NAP = 400_000;

    private final Tick tick = new Tick();

    @Test
    void idleCoresStretchNothing() {
        nap(1000, 80_000);

        assertThat(tick.stretchNanos()).isZero();
    }

    @Test
    void fullCoresStretchItUpToALimitAndOnlyWhileTheyLast() {
        nap(100, 300_000);
        assertThat(tick.stretchNanos()).isBetween(700_000L, 800_000L);

        nap(100, 50_000_000);
        assertThat(tick.stretchNanos()).isEqualTo(2_000_000);

        nap(100, 0);
        assertThat(tick.stretchNanos()).isLessThan(50_000);
    }

    @Test
    void onePauseIsSoonForgotten() {
        nap(1, 10_000_000_000L);
        nap(50, 0);

        assertThat(tick.stretchNanos()).isLessThan(50_000);
    }

    @Test
    void aBacklogOnFullCoresStretchesItFurtherUpToALimit() {
        work(100, 200_000, 7_000_000);
        assertThat(tick.stretchNanos()).isLessThan(500_000);

        work(100, 200_000, 24_000_000);
        assertThat(tick.stretchNanos()).isBetween(3_900_000L, 4_000_000L);

        work(100, 300_000, 5_000_000_000L);
        assertThat(tick.stretchNanos()).isEqualTo(8_000_000);

        work(20, 300_000, 7_000_000);
        assertThat(tick.stretchNanos()).isLessThan(1_000_000);
    }

    @Test
    void slowCommitsOnIdleCoresStretchNothing() {
        work(100, 80_000, 200_000_000);

        assertThat(tick.stretchNanos()).isZero();
    }

    @Test
    void aBacklogIsForgottenWhenCommitsStop() {
        work(100, 300_000, 200_000_000);

        nap(100, 300_000);

        assertThat(tick.stretchNanos()).isLessThan(1_000_000);
    }

    @Test
    void ticksThatAreAllOfTheBacklogShrink() {
        work(100, 300_000, 200_000_000);

        for (int i = 0; i < 100; i++) work(1, 300_000, 5_000_000 + 2 * tick.stretchNanos());

        assertThat(tick.stretchNanos()).isLessThan(1_000_000);
    }

    @Test
    void aCrowdsOwnLineIsNoBacklog() {
        nap(100, 300_000);

        for (int i = 0; i < 5000; i++) {
            tick.waitedInLine();
            tick.committed(100_000_000);
        }

        assertThat(tick.stretchNanos()).isLessThan(1_000_000);
    }

    private void work(int passes, long lateNanos, long commitNanos) {
        for (int pass = 0; pass < passes; pass++) {
            nap(1, lateNanos);
            for (int i = 0; i < 50; i++) tick.committed(commitNanos);
        }
    }

    private void nap(int times, long lateNanos) {
        for (int i = 0; i < times; i++) tick.napped(NAP, NAP + lateNanos);
    }
}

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

    private void nap(int times, long lateNanos) {
        for (int i = 0; i < times; i++) tick.napped(NAP, NAP + lateNanos);
    }
}

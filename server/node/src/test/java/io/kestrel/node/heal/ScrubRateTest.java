package io.kestrel.node.heal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScrubRateTest {
    private long head;
    private long nanos;
    private final ScrubRate pace = new ScrubRate(10, () -> head, () -> nanos);

    @Test
    void itHurriesForTwoPassesAfterAStartOrARushButNeverDuringOne() {
        for (int round = 0; round < 2; round++) {
            assertThat(afterASecondOf(100)).isEqualTo(80);
            pace.onPassEnded();
            assertThat(afterASecondOf(100)).isEqualTo(80);
            pace.onPassEnded();
            assertThat(afterASecondOf(100)).isEqualTo(10);

            assertThat(afterASecondOf(200_000)).isEqualTo(10);
        }
    }

    @Test
    void itRestsLessOnlyWhileItHurries() {
        afterASecondOf(200_000);
        assertThat(pace.restFactor()).isEqualTo(9);

        afterASecondOf(100);
        assertThat(pace.restFactor()).isEqualTo(2);

        pace.onPassEnded();
        pace.onPassEnded();
        assertThat(pace.restFactor()).isEqualTo(9);
    }

    @Test
    void aSteadyLoadIsNoRush() {
        afterASecondOf(200_000);
        assertThat(pace.isRush()).isTrue();
        afterASecondOf(10_000);
        assertThat(pace.isRush()).isFalse();
    }

    private long afterASecondOf(long events) {
        head += events;
        nanos += 1_000_000_000;
        return pace.getAsLong();
    }
}

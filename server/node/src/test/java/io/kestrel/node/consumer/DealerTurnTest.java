package io.kestrel.node.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DealerTurnTest {
    private static final long MILLI = 1_000_000;

    private final DealerTurn turn = new DealerTurn(0);

    @Test
    void aQuickConsumerWaitsForFewOfNinetyNineCostlyOnes() {
        long nowNanos = 0;
        for (int costly = 0; costly < 99; costly++) {
            if (turn.admits(false, nowNanos)) nowNanos += 40 * MILLI;
        }

        assertThat(nowNanos).isEqualTo(80 * MILLI);
        assertThat(turn.admits(true, nowNanos)).isTrue();
    }

    @Test
    void oneCostlyConsumerHasAStepHoweverLongTheQuickOnesTook() {
        assertThat(turn.admits(true, 0)).isTrue();

        assertThat(turn.admits(false, 900 * MILLI)).isTrue();
    }
}

package io.kestrel.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutsizeBatchesTest {
    private final OutsizeBatches batches = new OutsizeBatches();

    @Test
    void aSizeIsOutsizeOnceInEachTerm() {
        assertThat(isOutsize(1, 60_000)).isFalse();
        assertThat(isOutsize(1, 1_000_000)).isTrue();
        assertThat(isOutsize(1, 1_200_000)).isFalse();
        assertThat(isOutsize(1, 1_300_000)).isTrue();
        assertThat(isOutsize(2, 1_000_000)).isTrue();
    }

    @Test
    void aBatchOfAnEarlierTermNoLongerCounts() {
        Runnable endOfOld = batches.onProposed(1, 1_000_000);
        assertThat(isOutsize(2, 10)).isFalse();

        batches.onProposed(2, 1_000_000);
        endOfOld.run();

        assertThat(batches.isOneInFlight()).isTrue();
    }

    private boolean isOutsize(long term, long bytes) {
        Runnable end = batches.onProposed(term, bytes);
        boolean outsize = batches.isOneInFlight();
        end.run();
        return outsize;
    }
}

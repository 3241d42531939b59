package io.kestrel.node.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.ChainHead;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BatchLimitTest {
    private static final int MOST_BYTES = 2 << 20;
    private static final int IN_FLIGHT = 8;

    private final BatchLimit limit = new BatchLimit();
    private long nowNanos = TimeUnit.DAYS.toNanos(-1);

    @Test
    void onANarrowLinkNoBatchTakesHalfASecond() {
        long bytesPerSecond = 600_000;
        for (int batch = 0; batch < 1000; batch++) {
            int bytes = nextBatch();
            assertThat((long) bytes).isLessThan(bytesPerSecond / 2);
            limit.onProposed(ChainHead.EMPTY, bytes);
            nowNanos += TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond;
        }
    }

    @Test
    void onALongLinkBatchesGrowToTheirFullSize() {
        for (int roundTrip = 0; roundTrip < 2; roundTrip++) {
            int bytes = nextBatch();
            for (int batch = 0; batch < IN_FLIGHT; batch++) limit.onProposed(ChainHead.EMPTY, bytes);
            nowNanos += TimeUnit.MILLISECONDS.toNanos(400);
        }

        assertThat(nextBatch()).isEqualTo(MOST_BYTES);
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        assertThat(nextBatch()).isEqualTo(BatchLimit.LEAST_BYTES);
    }

    @Test
    void aBatchCountsOnlyOnceItHasCommitted() {
        limit.onProposed(ChainHead.EMPTY, MOST_BYTES);

        assertThat(limit.bytes(_ -> false, nowNanos)).isEqualTo(BatchLimit.LEAST_BYTES);
        assertThat(limit.bytes(_ -> true, nowNanos)).isEqualTo(MOST_BYTES);
    }

    private int nextBatch() {
        return (int) Math.min(MOST_BYTES, limit.bytes(_ -> true, nowNanos));
    }
}

package io.kestrel.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class ContactCheckTest {
    private final ContactCheck contact = new ContactCheck(this::freshRead);
    private boolean reachable;
    private int reads;
    private long nowNanos;

    @Test
    void aQuietClusterCostsOneReadForEachIntervalAndEndsNothing() {
        reachable = true;
        for (int i = 0; i < 20; i++)
            assertThat(isLostAfterAnInterval() || contact.isLost(nowNanos)).isFalse();
        assertThat(reads).isEqualTo(20);
    }

    @Test
    void onlyFailuresInARowCount() {
        for (int i = 1; i < ContactCheck.MOST_FAILURES; i++)
            assertThat(isLostAfterAnInterval()).isFalse();
        assertThat(isLostAfterAnInterval()).isTrue();
        reachable = true;
        assertThat(isLostAfterAnInterval()).isFalse();
        reachable = false;
        assertThat(isLostAfterAnInterval()).isFalse();
    }

    private boolean isLostAfterAnInterval() {
        nowNanos += ContactCheck.INTERVAL.toNanos();
        return contact.isLost(nowNanos);
    }

    private CompletableFuture<?> freshRead() {
        reads++;
        return reachable
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new TimeoutException());
    }
}

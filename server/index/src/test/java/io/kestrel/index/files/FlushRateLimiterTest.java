package io.kestrel.index.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.io.BusyCores;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FlushRateLimiterTest {
    private static final int STEPS = 1 << 20;

    private double nextMemtableFull;
    private long nowNanos;
    private int rests;
    private long lateNanos;
    private final BusyCores cores = new BusyCores(() -> nowNanos, nap -> nowNanos += nap + lateNanos);
    private final FlushRateLimiter pace =
            new FlushRateLimiter(STEPS, () -> nextMemtableFull, cores, () -> nowNanos, _ -> rests++);

    @Test
    void itRestsOnlyWhileItIsAheadOfTheNextMemtable() {
        nextMemtableFull = 0.5;
        work(STEPS / 2);
        assertThat(rests).isZero();

        work(STEPS / 4);
        assertThat(rests).isPositive();

        rests = 0;
        nextMemtableFull = 1;
        work(STEPS / 4);
        assertThat(rests).isZero();
    }

    @Test
    void itEndsThoughTheNextMemtableNeverFills() {
        work(STEPS);
        assertThat(rests).isBetween(1, 3 * STEPS / 1024);
    }

    @Test
    void onBusyCoresItGivesWayUntilItIsLate() {
        lateNanos = 2_000_000;
        nowNanos += 10_000_000_000L;
        nextMemtableFull = 0.1;
        long before = nowNanos;
        work(1024);
        assertThat(nowNanos - before).isGreaterThan(1_000_000_000);

        nowNanos += 10_000_000_000L;
        nextMemtableFull = 1.9;
        before = nowNanos;
        work(STEPS - 1024);
        assertThat(nowNanos - before).as("nothing but its work").isEqualTo(1023 * 1_000_000L);
    }

    @Test
    void helpersNeverRest() {
        CompletableFuture.runAsync(() -> work(STEPS), task -> new Thread(task).start())
                .join();
        assertThat(rests).isZero();
    }

    private void work(int steps) {
        for (int step = 0; step < steps; step += 1024) {
            nowNanos += 1_000_000;
            pace.step(1024);
        }
    }
}

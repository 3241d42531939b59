package io.kestrel.index.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.io.BusyCores;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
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

    /** A flush needs 70% of a thread, and each nap queues for a core. A memtable fills in five seconds. */
    @Test
    void onCoresThatAreAlwaysBusyItKeepsItsSlackForARush() {
        lateNanos = 700_000;
        while (nowNanos < 60_000_000_000L) cores.areBusyAfter(1_000_000);
        long start = nowNanos;

        for (int flush = 0; flush < 20; flush++) {
            long frozenNanos = start + flush * 5_000_000_000L;
            nowNanos = Math.max(nowNanos, frozenNanos);
            DoubleSupplier newer = () -> (nowNanos - frozenNanos) / 5e9;
            var spread = new FlushRateLimiter(3500 * 1024, newer, cores, () -> nowNanos, nanos -> nowNanos += nanos);
            for (int millis = 0; millis < 3500; millis++) {
                nowNanos += 1_000_000;
                spread.step(1024);
                assertThat(newer.getAsDouble() - 0.85 * millis / 3500)
                        .as("memtables late in flush %d", flush)
                        .isLessThan(0.2);
            }
        }
    }

    @Test
    void helpersSitOutARushUntilCommitsComeNearToWaiting() {
        beginARush();
        nextMemtableFull = 1.2;
        assertThat(nanosThatAHelperRests()).isGreaterThan(2_000_000_000L);

        beginARush();
        nextMemtableFull = 1.6;
        assertThat(nanosThatAHelperRests()).isZero();
    }

    @Test
    void aFlushBeginsAfterARushUnlessItIsLate() {
        beginARush();
        nextMemtableFull = 1.2;
        long before = nowNanos;
        pace.sitOutARush(false);
        assertThat(nowNanos).isEqualTo(before);

        pace.sitOutARush(true);
        assertThat(nowNanos - before).isGreaterThan(2_000_000_000L);
    }

    private void beginARush() {
        lateNanos = 0;
        for (long end = nowNanos + 60_000_000_000L; nowNanos < end; ) cores.areBusyAfter(10_000_000);
        lateNanos = 2_000_000;
        while (!cores.isRush()) cores.areBusyAfter(1);
    }

    private long nanosThatAHelperRests() {
        long before = nowNanos;
        CompletableFuture.runAsync(() -> work(1024), task -> new Thread(task).start())
                .join();
        return nowNanos - before - 1_000_000;
    }

    private void work(int steps) {
        for (int step = 0; step < steps; step += 1024) {
            nowNanos += 1_000_000;
            pace.step(1024);
        }
    }
}

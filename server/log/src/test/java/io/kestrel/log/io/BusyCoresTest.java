package io.kestrel.log.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class BusyCoresTest {
    private static final long MS = 1_000_000;

    private long nowNanos;
    private long busyUntilNanos;
    private final BusyCores cores =
            new BusyCores(() -> nowNanos, nap -> nowNanos += nap + (nowNanos < busyUntilNanos ? MS / 2 : MS / 20));

    @Test
    void idleCoresHardlyDelayTheWork() {
        assertThat(millisOfWorkIn(1000, () -> true)).isGreaterThan(900);
    }

    @Test
    void workRestsThroughARushAndThenGoesOn() {
        millisOfWorkIn(5000, () -> true);
        busyUntilNanos = nowNanos + 1500 * MS;

        assertThat(millisOfWorkIn(1500, () -> true)).isOne();
        assertThat(millisOfWorkIn(1000, () -> true)).isGreaterThan(900);
    }

    @Test
    void aLastingOverloadLeavesItHalfOfItsUsualShare() {
        millisOfWorkIn(600_000, () -> true);
        busyUntilNanos = Long.MAX_VALUE;

        // Without rests it would wait half a millisecond for each of work.
        assertThat(millisOfWorkIn(60_000, () -> true)).isBetween(18_000, 20_000);
    }

    @Test
    void aRestEndsOnceTheWorkIsDue() {
        millisOfWorkIn(5000, () -> true);
        busyUntilNanos = Long.MAX_VALUE;
        long dueNanos = nowNanos + 100 * MS;

        assertThat(millisOfWorkIn(1000, () -> nowNanos < dueNanos)).isBetween(880, 901);
    }

    private int millisOfWorkIn(long millis, BooleanSupplier canWait) {
        int worked = 0;
        for (long end = nowNanos + millis * MS; nowNanos < end; worked++) {
            nowNanos += MS;
            cores.giveWay(canWait);
        }
        return worked;
    }
}

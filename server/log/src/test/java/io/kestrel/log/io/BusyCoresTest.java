package io.kestrel.log.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class BusyCoresTest {
    private static final long MS = 1_000_000;

    private long nowNanos;
    private long busyUntilNanos;
    private long busyDelayNanos = MS / 2;
    private LongSupplier usualDelayNanos = () -> MS / 20;
    private LongSupplier requestWaitNanos = () -> MS;
    private final RequestWaits waits = new RequestWaits();
    private final BusyCores cores = new BusyCores(new WakeUpDelays(), waits, () -> nowNanos, nap -> {
        nowNanos += nap + delayNanos();
        for (long ms = 0; ms <= nap / MS; ms++) waits.note(requestWaitNanos.getAsLong(), nowNanos);
    });

    @Test
    void idleCoresHardlyDelayTheWork() {
        assertThat(millisOfWorkIn(1000, () -> 1)).isGreaterThan(900);
    }

    @Test
    void workRestsThroughARushAndThenGoesOn() {
        millisOfWorkIn(5000, () -> 1);
        busyUntilNanos = nowNanos + 1500 * MS;

        assertThat(millisOfWorkIn(1500, () -> 1)).isOne();
        assertThat(millisOfWorkIn(1000, () -> 1)).isGreaterThan(900);
    }

    @Test
    void aLastingOverloadLeavesItHalfOfItsUsualShare() {
        millisOfWorkIn(600_000, () -> 1);
        busyUntilNanos = Long.MAX_VALUE;

        // Without rests it would wait half a millisecond for each of work.
        assertThat(millisOfWorkIn(60_000, () -> 1)).isBetween(18_000, 20_000);
    }

    @Test
    void aRestEndsOnceTheWorkIsDue() {
        millisOfWorkIn(5000, () -> 1);
        busyUntilNanos = Long.MAX_VALUE;
        long dueNanos = nowNanos + 100 * MS;

        assertThat(millisOfWorkIn(1000, () -> nowNanos < dueNanos ? 1 : 0)).isBetween(880, 901);
    }

    @Test
    void whereAWaitForACoreIsUsualTheSlackIsKeptForARush() {
        var random = new SplittableRandom(1);
        usualDelayNanos = () -> random.nextInt(10) < 9 ? MS / 2 : 0;
        millisOfWorkIn(60_000, () -> 1);
        assertThat(millisOfWorkIn(1000, () -> 0.5))
                .as("work that is a little late")
                .isGreaterThan(600);

        busyDelayNanos = 2 * MS;
        busyUntilNanos = nowNanos + 1000 * MS;
        assertThat(millisOfWorkIn(1000, () -> 0.5)).isLessThan(20);
    }

    /** The waits are those of a voter at the full rate, on cores that are full before the crowd comes. */
    @Test
    void workRestsThroughABacklogThatWakesNoThreadLater() {
        var random = new SplittableRandom(1);
        usualDelayNanos = () -> random.nextInt(10) < 9 ? MS / 2 : 0;
        requestWaitNanos = () -> 2000 * MS;
        millisOfWorkIn(15_000, () -> 0.5);
        requestWaitNanos = () -> (long) (18 * MS * random.nextExponential());
        millisOfWorkIn(15_000, () -> 0.5);
        assertThat(millisOfWorkIn(1000, () -> 0.5)).as("after a slow start").isGreaterThan(600);

        requestWaitNanos = () -> (long) (70 * MS * random.nextExponential());
        assertThat(millisOfWorkIn(2500, () -> 0.5)).as("in the backlog").isLessThan(100);
        assertThat(millisOfWorkIn(10_000, () -> 0.5)).as("if it lasts").isGreaterThan(2500);
    }

    @Test
    void aBacklogThatTheRestHasEasedIsSatOutToItsEnd() {
        var random = new SplittableRandom(1);
        usualDelayNanos = () -> random.nextInt(10) < 9 ? MS / 2 : 0;
        requestWaitNanos = () -> 18 * MS;
        millisOfWorkIn(30_000, () -> 1);

        long crowdNanos = nowNanos;
        requestWaitNanos = () -> nowNanos - crowdNanos < 200 * MS ? 60 * MS : 32 * MS;
        millisOfWorkIn(100, () -> nowNanos < crowdNanos + 100 * MS ? 1 : 0);
        assertThat(millisOfWorkIn(2400, () -> 1)).as("in the backlog").isLessThan(5);

        requestWaitNanos = () -> 18 * MS;
        millisOfWorkIn(300, () -> 1);
        assertThat(cores.isRush()).as("after it").isFalse();
    }

    private long delayNanos() {
        return nowNanos < busyUntilNanos ? busyDelayNanos : usualDelayNanos.getAsLong();
    }

    private int millisOfWorkIn(long millis, DoubleSupplier slack) {
        int worked = 0;
        for (long end = nowNanos + millis * MS; nowNanos < end; worked++) {
            nowNanos += MS;
            cores.giveWay(slack);
        }
        return worked;
    }
}

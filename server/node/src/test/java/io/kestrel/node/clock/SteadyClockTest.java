package io.kestrel.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class SteadyClockTest {
    private static final long START = 1_800_000_000_000L;
    private static final long HOUR = 3_600_000;

    private long elapsed;
    private long error;
    private final SteadyClock clock =
            new SteadyClock(() -> Instant.ofEpochMilli(START + elapsed + error), () -> elapsed * 1_000_000);

    @Test
    void aSmallStepAndALongPauseAreNotHeldBack() {
        error = 5000;
        elapsed = 100 * HOUR;

        assertThat(clock.read()).isEqualTo(new SteadyClock.Reading(START + elapsed + error, 0));
    }

    @Test
    void timeGoesOnBehindALargeStepUntilThatIsUndone() {
        error = HOUR;
        elapsed = 700;
        clock.compareWith(own -> own, START);
        assertThat(clock.read()).isEqualTo(new SteadyClock.Reading(START + 700, HOUR));

        error = 0;
        assertThat(clock.read()).isEqualTo(new SteadyClock.Reading(START + 700, 0));
    }

    @Test
    void undoingAStepBackIsNoStepForward() {
        error = -HOUR;
        clock.compareWith(own -> own, START);
        error = 0;

        assertThat(clock.read().heldBackMillis()).isZero();
    }

    @Test
    void aCorrectionNeedsNoOperatorIfTheOtherVotersOrTheLogShowItToBeOne() {
        error = HOUR;
        clock.compareWith(_ -> START + HOUR, START);
        assertThat(clock.read().heldBackMillis()).isZero();

        error = 2 * HOUR;
        clock.compareWith(own -> own, START + 2 * HOUR);
        assertThat(clock.read().heldBackMillis()).isZero();
    }

    @Test
    void butTheLogShowsNoMoreOfAStepToBeRightThanReachesItsOwnTime() {
        error = 3 * HOUR;
        clock.compareWith(own -> own, START + HOUR);
        assertThat(clock.read()).isEqualTo(new SteadyClock.Reading(START + HOUR, 2 * HOUR));
    }
}

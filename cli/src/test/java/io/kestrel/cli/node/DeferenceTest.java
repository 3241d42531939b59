package io.kestrel.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeferenceTest {
    private static final long TICK_NANOS = 100_000_000;
    private static final int TICKS_A_SECOND = 10;
    private static final long GROWTH = 200_000;

    private final Deference deference = new Deference(0);
    private long nanos;
    private long cpuNanos;
    private long reached;
    private long goal = 20_000_000;
    private boolean hasHeard = true;
    private boolean defers;

    @Test
    void aNodeThatGainsOnSpareCoresKeepsToThem() {
        assertThat(deferredTicks(20, 3, 1_000_000, GROWTH)).isEqualTo(20 * TICKS_A_SECOND);
    }

    @Test
    void aSlowFirstFewSecondsAreNotHeldAgainstIt() {
        assertThat(deferredTicks(2, 3, 100_000, GROWTH) + deferredTicks(8, 3, 1_000_000, GROWTH))
                .isEqualTo(10 * TICKS_A_SECOND);
    }

    @Test
    void aNodeThatSpareCoresCannotCarryStillCatchesUp() {
        for (int ticks = 0; reached < goal; ticks++) {
            assertThat(ticks).as("it gains at least a third of the growth").isLessThan(300 * TICKS_A_SECOND);
            if (defers) tick(0.8, GROWTH / 2, GROWTH);
            else tick(3, 4 * GROWTH, GROWTH);
        }
    }

    @Test
    void aStarvedNodeTakesItsShareWithinASecond() {
        deferredTicks(5, 3, 1_000_000, 10);
        deferredTicks(1, 0.1, 1_000, 10);

        assertThat(defers).isFalse();
    }

    @Test
    void itHurriesOnceCommitsHaveStopped() {
        deferredTicks(5, 3, 1_000_000, GROWTH);
        deferredTicks(2, 3, 1_000_000, 0);

        assertThat(deferredTicks(5, 3, 1_000_000, 0)).isZero();
    }

    @Test
    void itGivesWayAsItStartsButNotForLongWithoutWordFromALeader() {
        hasHeard = false;

        assertThat(deferredTicks(11, 2, 0, 0)).isEqualTo(11 * TICKS_A_SECOND);
        deferredTicks(1, 2, 0, 0);
        assertThat(deferredTicks(20, 2, 0, 0)).isZero();
    }

    private long deferredTicks(int seconds, double cores, long speed, long growth) {
        return IntStream.range(0, seconds * TICKS_A_SECOND)
                .filter(_ -> tick(cores, speed, growth))
                .count();
    }

    private boolean tick(double cores, long speed, long growth) {
        nanos += TICK_NANOS;
        cpuNanos += (long) (cores * TICK_NANOS);
        reached += speed / TICKS_A_SECOND;
        goal += growth / TICKS_A_SECOND;
        defers = deference.shouldDefer(nanos, cpuNanos, hasHeard ? new Deference.Progress(reached, goal) : null);
        return defers;
    }
}

package io.kestrel.node.delay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DelayClockTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 40);
    }

    /** Seeds differ in how busy the log is, how often leaders change, and whether processes stop. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noDelayEndsEarlyOrLaterThanItsFaultsExcuse(long seed) {
        var world = new DelaySimulation(seed);
        var random = world.random;
        int ticksADelay = seed % 2 == 0 ? 20 : 400;
        int ticksALeader = seed % 3 == 0 ? 5 : 300;
        boolean processesStop = seed % 5 < 3;

        for (int tick = 0; tick < 20_000 || world.hasPending(); tick++) {
            boolean begins = tick < 20_000 && random.nextInt(ticksADelay) == 0;
            world.tick(begins ? random.nextLong(1, random.nextBoolean() ? 200 : 60_000) : 0);
            if (random.nextInt(100) == 0) world.stepClocks();
            if (random.nextInt(ticksALeader) == 0) world.changeLeader();
            if (processesStop && random.nextInt(2000) == 0) world.pause();
            if (processesStop && random.nextInt(1000) == 0) world.restart(random.nextBoolean());
            assertThat(tick).as("ticks until all have ended").isLessThan(40_000);
        }

        assertThat(world.endedDelays).isGreaterThan(20);
    }

    @Test
    void aDelayEndsThoughNoProcessStaysUpForTenSeconds() {
        var world = new DelaySimulation(1);
        world.tick(60_000);
        world.tick(0);

        for (int run = 0; run < 40; run++) {
            world.restart(true);
            for (long up = 0; up < 3000; up += DelaySimulation.TICK_MILLIS) world.tick(0);
        }

        assertThat(world.endedDelays).isOne();
    }
}

package io.kestrel.node.delay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.node.delay.previous.OutageWatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DelayClockTest {
    private static final ChainHead END = new ChainHead(1, ChainHash.ZERO, 1_000_000);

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

    /** Or a later leader would begin the clock, and count any step that had come meanwhile. */
    @Test
    void aNackOfFormat5HasTheClockBegunWhenTheFormatMoves() {
        var format = new AtomicInteger(EntryFormat.EXTENDED_RECORDS);
        DelayClock clock = loadedClock(format::get, true);
        clock.store(60_000);
        clock.logIfDue(false);
        assertThat(clock.wantsToLog()).isFalse();

        format.set(EntryFormat.ELAPSED_TIME);
        clock.logIfDue(false);

        assertThat(clock.wantsToLog()).isTrue();
    }

    @Test
    void anImportedNackCountsNothingWhileTheGapSinceItsExportIsUnknown() {
        DelayClock clock = loadedClock(() -> EntryFormat.ELAPSED_TIME, false);

        assertThat(clock.leftOf(new StoredDelay(END.timestampMillis(), 60_000, 0)))
                .isEqualTo(60_000);
    }

    /** The log stood still for an hour under the nack, and a later import must not count that hour. */
    @ParameterizedTest(name = "its consumer is used: {0}")
    @ValueSource(booleans = {false, true})
    void anExportHearsOfTheTimeThatWasLostUnderAnOldNack(boolean isUsed) {
        DelayClock clock = loadedClock(() -> EntryFormat.ELAPSED_TIME, false);
        long nowMillis = END.timestampMillis() + TimeUnit.HOURS.toMillis(1);
        if (isUsed) clock.leftOf(new StoredDelay(END.timestampMillis(), 60_000, 0));
        else clock.expectNacksByTimestamp();
        List<ControlRecord> records = new ArrayList<>();

        clock.measureIfPossible(END, false);
        clock.endRound(END.position() + 1, nowMillis, false, records::add);

        assertThat(records.stream().map(DelayRow.FOR_EXPORTS::in).filter(Objects::nonNull))
                .singleElement()
                .satisfies(row -> assertThat(new UnmeasuredTime(row[0], row[1], row[2])
                                .measuredDue(END.timestampMillis(), END.timestampMillis() + 60_000))
                        .isGreaterThanOrEqualTo(nowMillis + 59_000));
    }

    @Test
    void aReadingOfAnotherHistoryIsNotTakenForOneThatWasSeen() {
        var nanos = new AtomicLong();
        var watch = new ElapsedWatch(nanos::get);
        watch.see(new ElapsedTime(7, 5000, 0, 5000, 0));
        nanos.set(TimeUnit.HOURS.toNanos(1));

        assertThat(watch.millisAfter(new ElapsedTime(7, 4000, 0, 9000, 0))).isEqualTo(4000);
    }

    /** On a log with no reading, which ended an hour ago. */
    private static DelayClock loadedClock(IntSupplier format, boolean knowsTheOutages) {
        long nowMillis = END.timestampMillis() + TimeUnit.HOURS.toMillis(1);
        var outages = new OutageWatch(END::timestampMillis, () -> nowMillis);
        if (knowsTheOutages) outages.onMajorityHeard(nowMillis);
        var clock = new DelayClock(
                new DelayHost(new ElapsedWatch(() -> 0), () -> nowMillis, format, outages), END, _ -> false);
        clock.load(null, UnmeasuredTime.NONE, UnmeasuredTime.NONE);
        return clock;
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

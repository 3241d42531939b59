package io.kestrel.lab.bench.scale;

import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.plan.OnSalePlan;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * The sizes of {@code bench catchup}. The same options give the same on every machine.
 *
 * @param calm how long the on-sale is measured before the voter returns
 * @param expected how long catching up takes at half the wanted speed, which stock and disk allow for
 */
public record CatchUpPlan(long missedEvents, int dataBytes, Duration calm, Duration expected, OnSalePlan plan) {
    /** A slow catch-up, for which the stock and the disk must still last. */
    private static final double PLANNED_EVENTS_PER_SECOND = 500_000;

    private static final long FULL_BEHIND = 20_000_000;
    static final int SMALL_DATA_BYTES = 16;
    private static final Duration CALM = Duration.ofSeconds(15);

    /** Beyond the usual 20 million, the missed events are small ones. */
    public static CatchUpPlan of(BenchOptions options, OptionalLong behind) {
        long missed = behind.orElse((long) Math.ceil(FULL_BEHIND * options.scale()));
        int dataBytes = missed > FULL_BEHIND ? SMALL_DATA_BYTES : OnSalePlan.FULL_DATA_BYTES;
        Duration calm = options.length().orElse(CALM);
        Duration expected = Duration.ofSeconds((long) (missed / PLANNED_EVENTS_PER_SECOND));
        return new CatchUpPlan(missed, dataBytes, calm, expected, options.plan().lasting(calm.plus(expected)));
    }

    Duration timeout() {
        return expected.multipliedBy(10).plusMinutes(2);
    }
}

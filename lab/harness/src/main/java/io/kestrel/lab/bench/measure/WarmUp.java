package io.kestrel.lab.bench.measure;

import java.time.Duration;

/** Cold processes cannot take the full rate, and their backlog would outlast the warm-up. So the rate rises. */
public final class WarmUp {
    private static final double FIRST_SHARE = 0.02;
    private static final Duration REHEARSAL = Duration.ofSeconds(4);

    private WarmUp() {}

    /** The share of the full rate to offer. It reaches 1 half way through the warm-up. */
    public static double share(long elapsedNanos, Duration warmUp) {
        double risen = elapsedNanos / (warmUp.toNanos() / 2.0 + 1);
        return Math.clamp(risen * risen, FIRST_SHARE, 1);
    }

    /**
     * Passes the time with measurements whose figures are dropped. The first change of phase takes branches that the compiler has
     * left out, and costs the load its hottest compiled code. That must not happen as the real measurement begins.
     */
    public static void rehearseUntil(Meter meter, long endNanos) {
        while (endNanos - System.nanoTime() > 2 * REHEARSAL.toNanos()) meter.measureCosts(() -> Pacer.sleep(REHEARSAL));
        Pacer.sleepUntil(endNanos);
    }
}

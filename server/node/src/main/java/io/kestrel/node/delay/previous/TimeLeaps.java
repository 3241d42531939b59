package io.kestrel.node.delay.previous;

/**
 * Notices when a step back of the clocks is undone, or a slow clock is outvoted at last. Neither is held back, so the log's time
 * leaps, and a hold that was made meanwhile has not lasted through the leap.
 */
final class TimeLeaps {
    /** The voters' median can move by as much when nothing is wrong. */
    private static final long LEAST_MILLIS = 1000;

    private long highestOffsetMillis = Long.MIN_VALUE;
    private long lastOffsetMillis = Long.MAX_VALUE - LEAST_MILLIS;
    private long lastStampMillis;

    /** The clocks have shown this time, or would have by now. */
    void recall(long millis, long monotonicMillis) {
        highestOffsetMillis = Math.max(highestOffsetMillis, millis - monotonicMillis);
    }

    /** While the log's time stands still, what the clocks would show without their step back. Otherwise zero. */
    long beforeAStepBack(long loggedMillis, long votersMillis, long monotonicMillis) {
        if (votersMillis >= loggedMillis - LEAST_MILLIS) return 0;
        return monotonicMillis + Math.max(highestOffsetMillis, votersMillis - monotonicMillis);
    }

    /** @param loggedMillis the log's time, read before the voters' */
    Outages since(long loggedMillis, long votersMillis, long monotonicMillis) {
        long offsetMillis = votersMillis - monotonicMillis;
        long regainedOffsetMillis = Math.min(offsetMillis, highestOffsetMillis);
        Outages leap = regainedOffsetMillis > lastOffsetMillis + LEAST_MILLIS
                ? Outages.of(lastStampMillis, monotonicMillis + regainedOffsetMillis)
                : Outages.NONE;
        recall(votersMillis, monotonicMillis);
        lastOffsetMillis = offsetMillis;
        lastStampMillis = Math.max(loggedMillis, votersMillis);
        return leap;
    }
}

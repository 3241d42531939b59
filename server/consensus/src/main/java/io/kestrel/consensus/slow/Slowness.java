package io.kestrel.consensus.slow;

import java.util.Locale;
import java.util.Set;

/**
 * The finding that one voter is much slower than a majority.
 *
 * @param waitMicros its wait in the best of the last three seconds
 * @param othersMicros the longest wait of that majority in any of them
 * @param quicker the voters that are clearly quicker
 */
public record Slowness(SlowPart part, long waitMicros, long othersMicros, Set<String> quicker) {
    /** A finding that is this clear needs no more than the three seconds that were compared. */
    private static final double BEYOND_DOUBT_TIMES = 16;

    private static final long SECOND_NANOS = 1_000_000_000;

    /** For how much longer it must be found without a break. On full cores, chance can make a voter a few times slower for a while. */
    long toConfirmNanos() {
        // One sync of little over a second can reach into all three.
        long forOneLongWait = part == SlowPart.DISK ? SECOND_NANOS : 0;
        return forOneLongWait
                + (long) (2 * SECOND_NANOS * Math.max(0, BEYOND_DOUBT_TIMES * othersMicros / waitMicros - 1));
    }

    /** For an operator. It begins with "its". */
    public String describe() {
        return String.format(
                Locale.ROOT,
                "its %s is slow, with waits of %.0f ms where other voters have %.1f. %s",
                part.label(),
                waitMicros / 1e3,
                othersMicros / 1e3,
                part.remedy);
    }
}

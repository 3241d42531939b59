package io.kestrel.protocol.loop;

/**
 * How long a thread lets work gather. The later its naps end, the scarcer cores are, and the more it gathers: full cores then make
 * the work cheaper, where they would otherwise only make threads queue. One thread uses it. See journal/ticks.md.
 */
public final class Tick {
    /** The kernel's timer slack and a wake-up on an idle core take this long. */
    private static final long USUAL_LATENESS_NANOS = 100_000;

    /** A pause of the process says nothing about the cores. */
    private static final long MOST_LATENESS_NANOS = 4_000_000;

    private static final int NAPS_AVERAGED = 16;
    private static final int STRETCH_PER_LATENESS = 4;
    private static final long MOST_STRETCH_NANOS = 2_000_000;

    private long latenessNanos;

    public void napped(long wantedNanos, long tookNanos) {
        long late = Math.max(0, Math.min(MOST_LATENESS_NANOS, tookNanos - wantedNanos - USUAL_LATENESS_NANOS));
        latenessNanos += (late - latenessNanos) / NAPS_AVERAGED;
    }

    /** What to add to the time that suits idle cores. */
    public long stretchNanos() {
        return Math.min(MOST_STRETCH_NANOS, STRETCH_PER_LATENESS * latenessNanos);
    }
}

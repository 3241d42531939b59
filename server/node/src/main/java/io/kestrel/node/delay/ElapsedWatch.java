package io.kestrel.node.delay;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Notes when this process first saw the log's newest {@link ElapsedTime}. That was after its leader read it, so a clock that goes on from
 * there is never ahead of that leader's. Followers do this too, or each change of leader would lose the time since the last reading.
 * Thread-safe.
 */
public final class ElapsedWatch {
    /** A clock that showed {@code millis} when the monotonic one showed {@code nanos}. */
    record Anchor(long millis, long nanos) {}

    private record Sighting(ElapsedTime reading, Anchor anchor) {}

    private final LongSupplier nanos;
    private final long startedNanos;
    private @Nullable Sighting newest;

    public ElapsedWatch(LongSupplier monotonicNanos) {
        nanos = monotonicNanos;
        startedNanos = nanos.getAsLong();
    }

    /** Only for a reading that has committed. */
    public void see(ElapsedTime committed) {
        anchorOf(committed);
    }

    /** What the clock shows by now, at least, given a reading that has committed. */
    public long millisAfter(ElapsedTime committed) {
        return millisAfter(anchorOf(committed));
    }

    synchronized Anchor anchorOf(ElapsedTime committed) {
        if (newest != null && committed.equals(newest.reading)) return newest.anchor;
        Anchor seen = anchorAt(committed.millis());
        if (newest == null || committed.serial() >= newest.reading.serial()) newest = new Sighting(committed, seen);
        return seen;
    }

    Anchor anchorAt(long millis) {
        return new Anchor(millis, nanos.getAsLong());
    }

    long millisAfter(Anchor anchor) {
        return anchor.millis + TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong() - anchor.nanos);
    }

    long uptimeMillis() {
        return millisAfter(new Anchor(0, startedNanos));
    }
}

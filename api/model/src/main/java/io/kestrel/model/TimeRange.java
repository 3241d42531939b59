package io.kestrel.model;

import java.time.Instant;

/**
 * The appends whose time is at or after {@code sinceMillis}, and before {@code untilMillis}. An append's time is the timestamp of its
 * last event. Only imported appends have others.
 */
public record TimeRange(long sinceMillis, long untilMillis) {
    public static final TimeRange ALWAYS = new TimeRange(0, Long.MAX_VALUE);

    private static final Instant LATEST = Instant.ofEpochMilli(Long.MAX_VALUE);

    /** No event is older than 1970. */
    public TimeRange {
        sinceMillis = Math.max(0, sinceMillis);
        untilMillis = Math.max(0, untilMillis);
    }

    public TimeRange since(Instant start) {
        return new TimeRange(millisFrom(start), untilMillis);
    }

    public TimeRange until(Instant end) {
        return new TimeRange(sinceMillis, millisFrom(end));
    }

    public boolean hasStart() {
        return sinceMillis > 0;
    }

    public boolean hasEnd() {
        return untilMillis < Long.MAX_VALUE;
    }

    public boolean isAlways() {
        return !hasStart() && !hasEnd();
    }

    /** The first timestamp that is not before this time. Rounding down would take in an earlier event, or leave one out. */
    public static long millisFrom(Instant time) {
        if (time.isBefore(Instant.EPOCH)) return 0;
        if (!time.isBefore(LATEST)) return Long.MAX_VALUE;
        return time.plusNanos(999_999).toEpochMilli();
    }
}

package io.kestrel.model;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A place in the log. Events have positions 1, 2, 3, … with no gaps; 0 lies before them all.
 *
 * <p>A restore or a vouch may give a position to another event. So one that a client hands out keeps its history, and a client takes any
 * other for a {@linkplain #cursor cursor}. Positions are equal, and ordered, by their values alone.
 *
 * @param origin null for a plain number, and for a position before the first fork, which is its own cursor
 */
public record Position(long value, @Nullable Origin origin) implements Comparable<Position> {
    /** Before the first event, so "after START" is all of history. */
    public static final Position START = new Position(0);

    /** Beyond every event there will ever be. */
    public static final Position END = new Position(Long.MAX_VALUE);

    /** @param jump how far the cursor lies above the position */
    public record Origin(UUID history, long jump) {}

    public Position {
        if (value < 0) throw InvalidRequestException.malformed("position", "must be 0 or more, but is " + value);
    }

    public Position(long value) {
        this(value, null);
    }

    public static Position of(long value) {
        return new Position(value);
    }

    /** The number to store, or to send to another process. No fork gives it to another event. {@link #of} takes it back. */
    public long cursor() {
        return origin == null ? value : value + origin.jump;
    }

    /** In the same history. {@link #START} has none, and stays. */
    public Position previous() {
        return value == 0 ? this : new Position(value - 1, origin);
    }

    /** In the same history, for a {@code before} that takes this position in. {@link #END} has none, and stays. */
    public Position next() {
        return value == Long.MAX_VALUE ? this : new Position(value + 1, origin);
    }

    public boolean isAfter(Position other) {
        return value > other.value;
    }

    @Override
    public int compareTo(Position other) {
        return Long.compare(value, other.value);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Position position && value == position.value;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(value);
    }

    @Override
    public String toString() {
        return Long.toString(value);
    }
}

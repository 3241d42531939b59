package io.kestrel.model;

/** A place in the log. Events have positions 1, 2, 3, … with no gaps; 0 lies before them all. */
public record Position(long value) implements Comparable<Position> {
    /** Before the first event, so "after START" is all of history. */
    public static final Position START = new Position(0);

    /** Beyond every event there will ever be. */
    public static final Position END = new Position(Long.MAX_VALUE);

    public Position {
        if (value < 0) throw InvalidRequestException.malformed("position", "must be 0 or more, but is " + value);
    }

    public static Position of(long value) {
        return new Position(value);
    }

    public boolean isAfter(Position other) {
        return value > other.value;
    }

    @Override
    public int compareTo(Position other) {
        return Long.compare(value, other.value);
    }

    @Override
    public String toString() {
        return Long.toString(value);
    }
}

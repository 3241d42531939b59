package io.kestrel.consensus.rejoin;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/** Names one entry: no two differ that have the same index and term. Ordered as Raft compares logs. */
public record LogPoint(long index, long term) implements Comparable<LogPoint> {
    /** Before the first entry. */
    public static final LogPoint START = new LogPoint(0, 0);

    public static final int BYTES = 2 * Long.BYTES;

    @Override
    public int compareTo(LogPoint other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean isAfter(LogPoint other) {
        return compareTo(other) > 0;
    }

    public static LogPoint later(LogPoint one, LogPoint other) {
        return one.isAfter(other) ? one : other;
    }

    public Encoder writeTo(Encoder out) {
        return out.number(index).number(term);
    }

    public static LogPoint readFrom(Decoder in) {
        return new LogPoint(in.number(), in.number());
    }
}

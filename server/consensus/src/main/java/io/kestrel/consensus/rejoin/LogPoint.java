package io.kestrel.consensus.rejoin;

/** Names one entry: no two differ that have the same index and term. Ordered as Raft compares logs. */
public record LogPoint(long index, long term) implements Comparable<LogPoint> {
    @Override
    public int compareTo(LogPoint other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}

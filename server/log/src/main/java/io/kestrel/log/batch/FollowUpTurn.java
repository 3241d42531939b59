package io.kestrel.log.batch;

/**
 * A follow-up's place in the order in which they end.
 *
 * @param position the last of the append that carries it
 */
public record FollowUpTurn(long dueMillis, long position) implements Comparable<FollowUpTurn> {
    public static final FollowUpTurn BEFORE_ALL = new FollowUpTurn(0, 0);

    public boolean isAfter(FollowUpTurn other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(FollowUpTurn other) {
        return dueMillis != other.dueMillis
                ? Long.compare(dueMillis, other.dueMillis)
                : Long.compare(position, other.position);
    }
}

package io.kestrel.log.batch;

import io.kestrel.model.FollowUp;

/**
 * A follow-up's place in the order in which they end.
 *
 * @param position the last of the append that carries it
 */
public record FollowUpTurn(long dueMillis, long position) implements Comparable<FollowUpTurn> {
    public static final FollowUpTurn BEFORE_ALL = new FollowUpTurn(0, 0);

    /** The reverse of {@link FollowUp#keyOf}. */
    public static FollowUpTurn ofKey(String key) {
        int colon = key.lastIndexOf(':');
        return new FollowUpTurn(
                Long.parseLong(key.substring(FollowUp.KEY_PREFIX.length(), colon)),
                Long.parseLong(key.substring(colon + 1)));
    }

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

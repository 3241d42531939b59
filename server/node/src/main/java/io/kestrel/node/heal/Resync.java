package io.kestrel.node.heal;

/** The cure for entries that cannot be repaired where they lie. Neither method blocks. */
public interface Resync {
    /** Stops the replica, sets its log aside after {@code index}, and starts it again to fetch the rest. */
    void refetchAfter(long index);

    /** The same, where no commit can depend on this copy, so that the replica does not count as having lost data. */
    void discardAfter(long index);
}

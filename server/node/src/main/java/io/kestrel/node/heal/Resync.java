package io.kestrel.node.heal;

/** The cure for entries that cannot be repaired where they lie. */
public interface Resync {
    /** Stops the replica, sets its log aside after {@code index}, and starts it again to fetch the rest. Must not block. */
    void refetchAfter(long index);
}

package io.kestrel.lab.check;

/** Digests to positions, without an object for each. Position 0 means absent. */
final class PositionTable {
    private final long[] digests;
    private final int[] positions;

    PositionTable(int mostEntries) {
        digests = new long[mostEntries + mostEntries / 2 + 1];
        positions = new int[digests.length];
    }

    /** Returns the position that was there already, if any, and then keeps that one. */
    synchronized long putIfAbsent(long digest, long position) {
        int slot = slotOf(digest);
        if (positions[slot] != 0) return positions[slot];
        digests[slot] = digest;
        positions[slot] = Math.toIntExact(position);
        return 0;
    }

    /** Only once all writing is over. */
    long get(long digest) {
        return positions[slotOf(digest)];
    }

    private int slotOf(long digest) {
        int slot = Math.floorMod(digest, digests.length);
        while (positions[slot] != 0 && digests[slot] != digest) slot = (slot + 1) % digests.length;
        return slot;
    }
}

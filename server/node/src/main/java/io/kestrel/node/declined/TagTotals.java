package io.kestrel.node.declined;

import io.kestrel.model.Int128;

/** A running total for each of a bounded number of tags, which it knows by their hashes. */
final class TagTotals {
    private static final int SLOT_BYTES = 2 * Long.BYTES;
    private static final int FIRST_SLOTS = 64;

    private final int mostSlots;
    /** A hash and then its total. No hash is zero. */
    private long[] slots = new long[2 * FIRST_SLOTS];

    private int size;

    TagTotals(long mostBytes) {
        mostSlots = slotsIn(mostBytes);
    }

    /** How many tags it should be given. It holds half as many again, since hashes do not divide them evenly. */
    static long capacityOf(long mostBytes) {
        return slotsIn(mostBytes) / 2;
    }

    private static int slotsIn(long bytes) {
        return Integer.highestOneBit(Math.clamp(bytes / SLOT_BYTES, FIRST_SLOTS, 1 << 24));
    }

    /** The same on every node. */
    static long hashOf(String tag) {
        long hash = 0;
        for (int i = 0; i < tag.length(); i++) {
            hash = (hash + tag.charAt(i) + 1) * 0x9e3779b97f4a7c15L;
            hash ^= hash >>> 29;
        }
        return hash == 0 ? 1 : hash;
    }

    Int128 of(long hash) {
        return Int128.of(slots[placeOf(hash) + 1]);
    }

    /** Returns false if it is full. */
    boolean tryAdd(long hash, Int128 change) {
        if (slots[placeOf(hash)] == 0) {
            if (size >= slots.length / 2 / 4 * 3 && !tryGrow()) return false;
            size++;
        }
        put(hash, of(hash).plus(change).saturated());
        return true;
    }

    private boolean tryGrow() {
        if (slots.length / 2 >= mostSlots) return false;
        long[] old = slots;
        slots = new long[2 * old.length];
        for (int place = 0; place < old.length; place += 2) {
            if (old[place] != 0) put(old[place], old[place + 1]);
        }
        return true;
    }

    private void put(long hash, long total) {
        int place = placeOf(hash);
        slots[place] = hash;
        slots[place + 1] = total;
    }

    private int placeOf(long hash) {
        int mask = slots.length - 1;
        int place = (int) (hash << 1) & mask;
        while (slots[place] != 0 && slots[place] != hash) place = (place + 2) & mask;
        return place;
    }
}

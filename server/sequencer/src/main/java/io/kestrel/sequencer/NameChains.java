package io.kestrel.sequencer;

import java.util.Arrays;

/**
 * The names of a {@link Slice} in the order they came, each linked to the last one before it with the same hash. Adding
 * one looks at no string. A hash can only rule a name out, so whoever follows a chain compares the names in it.
 */
final class NameChains {
    static final int NONE = -1;

    private final int hashMask;

    /** Each holds a hash, then the newest entry that has it, plus one. Zero is free. */
    private long[] slots;

    private String[] names;
    private int[] previous;
    private int[] values;
    private int size;

    /** @param hashMask lets a test make hashes collide */
    NameChains(int expected, int hashMask) {
        this.hashMask = hashMask;
        int capacity = expected + expected / 16 + 1;
        slots = new long[slotsFor(expected)];
        names = new String[capacity];
        previous = new int[capacity];
        values = new int[capacity];
    }

    /** Takes the names in, and returns the entry of the first. Each must then be given to {@link #link}, in order. */
    int addAll(String[] more) {
        int needed = size + more.length;
        if (needed > names.length) {
            names = Arrays.copyOf(names, needed + needed / 2);
            previous = Arrays.copyOf(previous, names.length);
            values = Arrays.copyOf(values, names.length);
        }
        if (needed > slots.length / 4 * 3) rehash(slotsFor(needed));
        System.arraycopy(more, 0, names, size, more.length);
        size = needed;
        return needed - more.length;
    }

    void link(int entry, int hash, int value) {
        int at = slotOf(hash & hashMask);
        previous[entry] = (int) slots[at] - 1;
        values[entry] = value;
        slots[at] = (long) (hash & hashMask) << 32 | (entry + 1);
    }

    /** The newest entry with this hash, or {@link #NONE}. */
    int newest(int hash) {
        return (int) slots[slotOf(hash & hashMask)] - 1;
    }

    int previous(int entry) {
        return previous[entry];
    }

    String name(int entry) {
        return names[entry];
    }

    int value(int entry) {
        return values[entry];
    }

    private int slotOf(int hash) {
        int at = hash & (slots.length - 1);
        while (slots[at] != 0 && (int) (slots[at] >> 32) != hash) at = (at + 1) & (slots.length - 1);
        return at;
    }

    private void rehash(int length) {
        long[] old = slots;
        slots = new long[length];
        for (long slot : old) {
            if (slot != 0) slots[slotOf((int) (slot >> 32))] = slot;
        }
    }

    private static int slotsFor(int names) {
        return 2 * Integer.highestOneBit(names + names / 2 + 2);
    }
}

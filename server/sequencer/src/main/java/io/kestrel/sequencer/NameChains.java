package io.kestrel.sequencer;

import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The names of a {@link Slice} in the order they came, each linked to the last one before it with the same hash. A hash can only
 * rule a name out, so whoever follows a chain compares the bytes in it.
 */
final class NameChains {
    static final int NONE = -1;

    private static final int TYPICAL_NAME_BYTES = 16;

    private final int hashMask;

    /** Each holds a hash, then the newest entry that has it, plus one. Zero is free. */
    private long[] slots;

    private byte[] text;
    /** An entry's text ends where the next one's starts. */
    private int[] starts;

    private int[] previous;
    private int[] values;
    private int size;

    /** @param hashMask lets a test make hashes collide */
    NameChains(int expected, int hashMask) {
        this.hashMask = hashMask;
        int capacity = expected + expected / 16 + 1;
        slots = new long[slotsFor(expected)];
        text = new byte[TYPICAL_NAME_BYTES * capacity];
        starts = new int[capacity + 1];
        previous = new int[capacity];
        values = new int[capacity];
    }

    /** Empties it for another slice. */
    NameChains cleared() {
        Arrays.fill(slots, 0);
        size = 0;
        return this;
    }

    /** Copies the name in, and returns its entry. It is in no chain until it is given to {@link #link}. */
    int add(FlatGroup group, int name) {
        if (size == values.length) {
            values = Arrays.copyOf(values, size + size / 2 + 1);
            previous = Arrays.copyOf(previous, values.length);
            starts = Arrays.copyOf(starts, values.length + 1);
        }
        if (size >= slots.length / 4 * 3) rehash(2 * slots.length);

        int start = starts[size];
        int end = start + group.length(name);
        if (end > text.length) text = Arrays.copyOf(text, end + end / 4);
        System.arraycopy(group.bytes(), group.offset(name), text, start, end - start);
        starts[size + 1] = end;
        return size++;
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

    long touch(int hash) {
        return slots[hash & hashMask & (slots.length - 1)];
    }

    int previous(int entry) {
        return previous[entry];
    }

    boolean is(int entry, FlatGroup group, int name) {
        int offset = group.offset(name);
        return Arrays.equals(
                text, starts[entry], starts[entry + 1], group.bytes(), offset, offset + group.length(name));
    }

    String name(int entry) {
        return new String(text, starts[entry], starts[entry + 1] - starts[entry], StandardCharsets.UTF_8);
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

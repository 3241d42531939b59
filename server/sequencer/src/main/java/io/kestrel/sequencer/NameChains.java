package io.kestrel.sequencer;

import static io.kestrel.model.Invariants.check;

import io.kestrel.sequencer.flat.FlatGroup;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The names of a {@link Slice} in the order they came, each linked to the last one before it with the same hash. A hash can only
 * rule a name out, so whoever follows a chain compares the bytes in it.
 *
 * <p>No other voter checks what the window says. So every word has a bit of parity, and every name a checksum, and a leader that meets a
 * flipped bit stops before it judges by it.
 */
final class NameChains {
    static final int NONE = -1;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int TYPICAL_NAME_BYTES = 16;

    private final int hashMask;
    private final int hashMaskComplement;

    /** Each holds a hash, then the newest entry that has it, plus one, then its parity. Zero is free. */
    private long[] slots;

    private byte[] text;
    /** An entry's text ends where the next one's starts. */
    private int[] starts;

    private int[] previous;
    private int[] values;
    private int[] checksums;
    private int storedSize = withParity(0);

    /** @param hashMask lets a test make hashes collide */
    NameChains(int expected, int hashMask) {
        this.hashMask = hashMask;
        this.hashMaskComplement = ~hashMask;
        int capacity = expected + expected / 16 + 1;
        slots = new long[slotsFor(expected)];
        text = new byte[TYPICAL_NAME_BYTES * capacity];
        starts = new int[capacity + 1];
        previous = new int[capacity];
        values = new int[capacity];
        checksums = new int[capacity];
    }

    /** Empties it for another slice. */
    NameChains cleared() {
        Arrays.fill(slots, 0);
        storedSize = withParity(0);
        return this;
    }

    /** Copies the name in, and returns its entry. It is in no chain until it is given to {@link #link}. */
    int add(FlatGroup group, int name) {
        return add(group.bytes(), group.offset(name), group.length(name));
    }

    int add(byte[] utf8, int offset, int length) {
        int size = withoutParity(storedSize);
        if (size == values.length) {
            values = Arrays.copyOf(values, size + size / 2 + 1);
            previous = Arrays.copyOf(previous, values.length);
            checksums = Arrays.copyOf(checksums, values.length);
            starts = Arrays.copyOf(starts, values.length + 1);
        }
        if (size >= slots.length / 4 * 3) rehash(2 * slots.length);

        int start = starts[size];
        int end = start + length;
        if (end > text.length) text = Arrays.copyOf(text, end + end / 4);
        System.arraycopy(utf8, offset, text, start, length);
        starts[size + 1] = end;
        checksums[size] = checksumOf(size);
        storedSize = withParity(size + 1);
        return size;
    }

    void link(int entry, int hash, int value) {
        int at = slotOf(hash & hashMask);
        previous[entry] = withParity(entryIn(slots[at]));
        values[entry] = withParity(value);
        long slot = ((long) (hash & hashMask) << 32) | ((entry + 1L) << 1);
        slots[at] = slot | (Long.bitCount(slot) & 1);
    }

    static int withParity(int number) {
        return (number << 1) | (Integer.bitCount(number << 1) & 1);
    }

    static int withoutParity(int stored) {
        requireIntact((Integer.bitCount(stored) & 1) == 0);
        return stored >> 1;
    }

    private static int entryIn(long slot) {
        return ((int) slot >> 1) - 1;
    }

    private int checksumOf(int entry) {
        int end = starts[entry + 1];
        int at = starts[entry];
        requireIntact(at >= 0 && end <= text.length);
        int sum = (at + end) << Byte.SIZE;
        if (end > text.length - Long.BYTES || at > end) {
            for (; at < end; at++) sum ^= text[at] & 0xFF;
            return sum;
        }

        // The same sum, eight bytes at a time.
        long word = 0;
        for (; at + Long.BYTES <= end; at += Long.BYTES) word ^= (long) LONGS.get(text, at);
        word ^= (long) LONGS.get(text, at) & ~(-1L << (Byte.SIZE * (end - at)));
        word ^= word >>> 32;
        word ^= word >>> 16;
        return sum ^ ((int) (word ^ (word >>> 8)) & 0xFF);
    }

    static void requireIntact(boolean isIntact) {
        check(isIntact, "a bit has flipped in the leader's window. Check this machine's memory");
    }

    /** The newest entry with this hash, or {@link #NONE}. */
    int newest(int hash) {
        return entryIn(slots[slotOf(hash & hashMask)]);
    }

    long touch(int hash) {
        return slots[hash & hashMask & (slots.length - 1)];
    }

    int previous(int entry) {
        return withoutParity(previous[entry]);
    }

    boolean is(int entry, FlatGroup group, int name) {
        requireIntact(checksumOf(entry) == checksums[entry]);
        int offset = group.offset(name);
        return Arrays.equals(
                text, starts[entry], starts[entry + 1], group.bytes(), offset, offset + group.length(name));
    }

    String name(int entry) {
        requireIntact(checksumOf(entry) == checksums[entry]);
        return new String(text, starts[entry], starts[entry + 1] - starts[entry], StandardCharsets.UTF_8);
    }

    int value(int entry) {
        return withoutParity(values[entry]);
    }

    private int slotOf(int hash) {
        requireIntact(hashMask == ~hashMaskComplement);
        for (int at = hash & (slots.length - 1); ; at = (at + 1) & (slots.length - 1)) {
            requireIntact((Long.bitCount(slots[at]) & 1) == 0);
            if (slots[at] == 0 || (int) (slots[at] >> 32) == hash) return at;
        }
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

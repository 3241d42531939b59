package io.kestrel.index.encoding;

import java.util.Arrays;

/**
 * A few hundred names on their way into a {@link NameTable}. Most land on random places of arrays far larger than the
 * processor's cache. So each step is taken for the whole group in a short loop, in which those misses overlap.
 */
public final class NameGroup {
    public static final int CAPACITY = 256;

    private static final int MOST_BYTES = 32 * CAPACITY;

    /** What the table says of each name. */
    public final int[] numbers = new int[CAPACITY];

    final int[] bounds = new int[CAPACITY + 1];
    final long[] hashes = new long[CAPACITY];
    byte[] bytes = new byte[MOST_BYTES];
    private int size;

    public int size() {
        return size;
    }

    public boolean isFull() {
        return size == CAPACITY || bounds[size] >= MOST_BYTES;
    }

    public void clear() {
        size = 0;
    }

    public void addKey(byte[] text, int offset, int length) {
        added(KeyNames.spell(text, offset, length, roomFor(length), bounds[size]));
    }

    public void addTerm(byte kind, byte[] text, int offset, int length) {
        added(Name.spell(kind, text, offset, length, roomFor(length), bounds[size]));
    }

    /** Once all have been added. */
    public void hashAll() {
        for (int i = 0; i < size; i++) hashes[i] = Hashing.of(bytes, bounds[i], length(i));
    }

    public long digest(int index) {
        return ContentDigest.ofBytes(bytes, bounds[index], length(index));
    }

    public boolean isType(int index) {
        return bytes[bounds[index]] == Name.TYPE;
    }

    /** @param assigns whether a new type is given a code, which only the index's writer may do */
    public int typeCode(int index, TypeCodes codes, boolean assigns) {
        return assigns
                ? codes.assign(bytes, bounds[index], length(index), hashes[index])
                : codes.find(bytes, bounds[index], length(index), hashes[index]);
    }

    public long keyTime(int index) {
        return KeyNames.time(bytes, bounds[index]);
    }

    int length(int index) {
        return bounds[index + 1] - bounds[index];
    }

    private byte[] roomFor(int textLength) {
        int needed = bounds[size] + textLength + 1;
        if (needed > bytes.length) bytes = Arrays.copyOf(bytes, ArrayGrowth.toHold(needed));
        return bytes;
    }

    private void added(int length) {
        bounds[size + 1] = bounds[size] + length;
        size++;
    }
}

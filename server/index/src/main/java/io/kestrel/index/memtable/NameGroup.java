package io.kestrel.index.memtable;

import io.kestrel.index.encoding.ArrayGrowth;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.Hashing;
import io.kestrel.index.encoding.KeyNames;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TypeCodes;
import java.util.Arrays;

/**
 * A few dozen names of one batch, spelled and hashed. Most land on a random slot of a table far larger than the
 * processor's cache. Touching a group's slots first lets those misses overlap instead of following each other.
 */
final class NameGroup {
    private static final int CAPACITY = 64;
    private static final int USUAL_NAME_BYTES = 20;

    private final int[] bounds = new int[CAPACITY + 1];
    private final long[] hashes = new long[CAPACITY];
    private final long[] digests = new long[CAPACITY];
    private final long[] positions = new long[CAPACITY];
    /** For a key, how many more events its append has. */
    private final int[] spans = new int[CAPACITY];

    private byte[] bytes = new byte[CAPACITY * USUAL_NAME_BYTES];
    private int size;
    /** Keeps the compiler from removing the touches. */
    @SuppressWarnings("unused")
    private long touched;

    boolean isFull() {
        return size == CAPACITY;
    }

    void clear() {
        size = 0;
    }

    void stageKey(long firstPosition, long lastPosition, byte[] text, int offset, int length) {
        spans[size] = (int) (lastPosition - firstPosition);
        staged(KeyNames.spell(text, offset, length, roomFor(length), bounds[size]), firstPosition);
    }

    void stageTerm(byte kind, long position, byte[] text, int offset, int length) {
        staged(Name.spell(kind, text, offset, length, roomFor(length), bounds[size]), position);
    }

    /** An event's type comes before its tags, perhaps in the group before. Takes and returns the latest type's code. */
    int addTo(Memtable memtable, TypeCodes typeCodes, int latestTypeCode) {
        long sum = 0;
        for (int i = 0; i < size; i++) sum += (isKey(i) ? memtable.keys : memtable.terms).touch(hashes[i]);
        touched = sum;
        int typeCode = latestTypeCode;
        for (int i = 0; i < size; i++) {
            int start = bounds[i];
            int length = bounds[i + 1] - start;
            if (bytes[start] == Name.TYPE) typeCode = typeCodes.assign(bytes, start, length, hashes[i]);
            if (isKey(i)) memtable.addKey(bytes, start, length, hashes[i], positions[i], positions[i] + spans[i]);
            else memtable.addPosting(bytes, start, length, hashes[i], positions[i], typeCode);
        }
        return typeCode;
    }

    /** As {@link #addTo(Memtable, TypeCodes, int)} would. */
    void assignCodes(TypeCodes typeCodes) {
        for (int i = 0; i < size; i++) {
            if (bytes[bounds[i]] == Name.TYPE) typeCodes.assign(bytes, bounds[i], bounds[i + 1] - bounds[i], hashes[i]);
        }
    }

    /** Once the group's types have their codes. */
    void addTo(BatchDigest digest) {
        for (int i = 0; i < size; i++) {
            if (bytes[bounds[i]] == Name.TYPE) digest.onType(bytes, bounds[i], bounds[i + 1] - bounds[i], hashes[i]);
            if (isKey(i)) digest.onKey(digests[i], positions[i], positions[i] + spans[i]);
            else digest.onTerm(digests[i], positions[i]);
        }
    }

    private byte[] roomFor(int textLength) {
        int needed = bounds[size] + textLength + 1;
        if (needed > bytes.length) bytes = Arrays.copyOf(bytes, ArrayGrowth.toHold(needed));
        return bytes;
    }

    private void staged(int length, long position) {
        hashes[size] = Hashing.of(bytes, bounds[size], length);
        digests[size] = ContentDigest.ofBytes(bytes, bounds[size], length);
        positions[size] = position;
        bounds[size + 1] = bounds[size] + length;
        size++;
    }

    private boolean isKey(int i) {
        return bytes[bounds[i]] >= Name.TEXT_KEY;
    }
}

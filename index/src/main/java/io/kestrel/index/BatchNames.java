package io.kestrel.index;

import io.kestrel.log.Batch;
import java.util.Arrays;

/**
 * Adds a batch's names to a part, a few dozen at a time. Most names land on a random slot of a table far larger than the
 * processor's cache. Touching a group's slots first lets those misses overlap instead of following each other.
 */
final class BatchNames implements Batch.Visitor {
    private static final int GROUP = 64;

    private final int[] bounds = new int[GROUP + 1];
    private final long[] hashes = new long[GROUP];
    private final long[] positions = new long[GROUP];
    /** For a key, the last position of its append. */
    private final long[] lastPositions = new long[GROUP];

    private byte[] bytes = new byte[GROUP * 32];
    private int size;

    private MemoryPart part = new MemoryPart(0);
    private TypeCodes typeCodes = new TypeCodes();
    private int typeCode;
    /** Keeps the compiler from removing the touches. */
    @SuppressWarnings("unused")
    private long touched;

    void addTo(MemoryPart target, Batch batch, TypeCodes codes) {
        part = target;
        typeCodes = codes;
        batch.scan(this);
        drain();
    }

    @Override
    public void key(long firstPosition, long lastPosition, byte[] text, int offset, int length) {
        makeRoom(length);
        lastPositions[size] = lastPosition;
        staged(KeyNames.spell(text, offset, length, bytes, bounds[size]), firstPosition);
    }

    @Override
    public void type(long position, byte[] text, int offset, int length) {
        makeRoom(length);
        staged(Name.spell(Name.TYPE, text, offset, length, bytes, bounds[size]), position);
    }

    @Override
    public void tag(long position, byte[] text, int offset, int length) {
        makeRoom(length);
        staged(Name.spell(Name.TAG, text, offset, length, bytes, bounds[size]), position);
    }

    private void makeRoom(int textLength) {
        if (size == GROUP) drain();
        int needed = bounds[size] + textLength + 1;
        if (needed > bytes.length) bytes = Arrays.copyOf(bytes, Growth.toHold(needed));
    }

    private void staged(int length, long position) {
        hashes[size] = Hashing.of(bytes, bounds[size], length);
        positions[size] = position;
        bounds[size + 1] = bounds[size] + length;
        size++;
    }

    private void drain() {
        long sum = 0;
        for (int i = 0; i < size; i++) sum += (isKey(i) ? part.keys : part.terms).touch(hashes[i]);
        touched = sum;
        for (int i = 0; i < size; i++) add(i);
        size = 0;
    }

    private void add(int i) {
        int start = bounds[i];
        int length = bounds[i + 1] - start;
        if (isKey(i)) {
            part.addKey(bytes, start, length, hashes[i], positions[i], lastPositions[i]);
            return;
        }
        // An event's type comes before its tags.
        if (bytes[start] == Name.TYPE) typeCode = typeCodes.assign(bytes, start, length, hashes[i]);
        part.addPosting(bytes, start, length, hashes[i], positions[i], typeCode);
    }

    private boolean isKey(int i) {
        return bytes[bounds[i]] >= Name.TEXT_KEY;
    }
}

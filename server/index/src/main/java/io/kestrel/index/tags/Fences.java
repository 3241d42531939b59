package io.kestrel.index.tags;

import static io.kestrel.index.tags.Sections.CHECKSUM_BYTES;
import static io.kestrel.index.tags.Sections.intAt;

import io.kestrel.index.encoding.ContentDigest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Fence pointers: for each of some sorted pieces, a name that is no greater than any in it and greater than all before it, and
 * the piece's offset. A partition has them for its blocks, and a run for its partitions. They are searched as they are stored.
 *
 * <pre>
 * fences = checksum:4 count:4 (nameAt:4 offset:4){count + 1} names
 * </pre>
 */
final class Fences {
    private static final int TABLE_AT = CHECKSUM_BYTES + Integer.BYTES;
    private static final int ROW_BYTES = 2 * Integer.BYTES;

    private final List<byte[]> names = new ArrayList<>();
    private final List<Integer> offsets = new ArrayList<>();

    void add(byte[] name, int offset) {
        names.add(name);
        offsets.add(offset);
    }

    /** Those that {@link #encode} returned. */
    void addAll(byte[] fences) {
        for (int piece = 0; piece < count(fences, 0); piece++) add(name(fences, piece), offset(fences, 0, piece));
    }

    boolean isEmpty() {
        return names.isEmpty();
    }

    /** Encodes them, and starts again. */
    byte[] take(int endOffset) {
        byte[] encoded = encode(endOffset);
        names.clear();
        offsets.clear();
        return encoded;
    }

    /** With room for the checksum. */
    byte[] encode(int endOffset) {
        int nameAt = TABLE_AT + ROW_BYTES * (names.size() + 1);
        var out = ByteBuffer.allocate(
                nameAt + names.stream().mapToInt(name -> name.length).sum());
        out.putInt(0).putInt(names.size());
        for (int i = 0; i < names.size(); i++) {
            out.putInt(nameAt).putInt(offsets.get(i));
            nameAt += names.get(i).length;
        }
        out.putInt(nameAt).putInt(endOffset);
        names.forEach(out::put);
        return out.array();
    }

    static int count(byte[] fences, int at) {
        return intAt(fences, at + CHECKSUM_BYTES);
    }

    /** Where a piece begins, and so where the one before it ends. */
    static int offset(byte[] fences, int at, int piece) {
        return intAt(fences, at + TABLE_AT + piece * ROW_BYTES + Integer.BYTES);
    }

    static byte[] name(byte[] fences, int piece) {
        int row = TABLE_AT + piece * ROW_BYTES;
        return Arrays.copyOfRange(fences, intAt(fences, row), intAt(fences, row + ROW_BYTES));
    }

    static int checksumOfName(byte[] fences, int piece) {
        int row = TABLE_AT + piece * ROW_BYTES;
        return (int)
                ContentDigest.ofBytes(fences, intAt(fences, row), intAt(fences, row + ROW_BYTES) - intAt(fences, row));
    }

    /** The only piece that can hold the name. */
    static int pieceFor(byte[] fences, int at, byte[] name, int length) {
        int low = 0;
        for (int high = count(fences, at) - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            int row = at + TABLE_AT + middle * ROW_BYTES;
            int order = Arrays.compareUnsigned(
                    fences, at + intAt(fences, row), at + intAt(fences, row + ROW_BYTES), name, 0, length);
            if (order <= 0) low = middle;
            else high = middle - 1;
        }
        return low;
    }
}

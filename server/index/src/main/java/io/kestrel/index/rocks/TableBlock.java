package io.kestrel.index.rocks;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ReusedBytes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Walks the entries of one block of a RocksDB table. It requires what a search within the block relies on: that each restart
 * is the start of an entry with a whole key.
 *
 * <pre>
 * block = entry* restart:4* restartCount:4
 * entry = sharedKeyBytes otherKeyBytes valueBytes key value
 * </pre>
 *
 * In an index, each value says where a block lies. It has no length in front, and after a key that shares bytes it is only the
 * change in size from the block before.
 */
final class TableBlock {
    /** What follows each block in the file: how it is compressed, and its checksum. */
    static final int TRAILER_BYTES = 5;

    /** Says that the keys are evenly spread, which changes no layout. */
    private static final int UNIFORM_FLAG = 1 << 29;

    final ReusedBytes key = new ReusedBytes();

    private ByteBuffer bytes = ByteBuffer.allocate(0);
    private int at;
    private int endOfEntries;
    /** Where the first restart that has not been passed is noted, and what it says. */
    private int restartAt;

    private int restart = -1;
    private int valueAt;
    private long blockOffset;
    private int blockBytes;

    /** Stands before the first entry. */
    TableBlock over(ByteBuffer block) {
        bytes = block;
        int restarts = block.getInt(block.limit() - Integer.BYTES) & ~UNIFORM_FLAG;
        require(restarts > 0 && restarts < block.limit() / Integer.BYTES);
        endOfEntries = block.limit() - (restarts + 1) * Integer.BYTES;
        restartAt = endOfEntries;
        restart = block.getInt(restartAt);
        require(restart == 0);
        at = 0;
        return this;
    }

    boolean next() {
        if (isAtEnd()) return false;
        int shared = sharedBytes();
        int other = length();
        int valueBytes = length();
        readKey(shared, other);
        valueAt = at;
        at += valueBytes;
        return true;
    }

    /** Like {@link #next}, in an index. */
    boolean nextBlock() {
        if (isAtEnd()) return false;
        int shared = sharedBytes();
        readKey(shared, length());
        if (shared == 0) {
            readPlace();
        } else {
            long zigzag = varint();
            blockOffset += blockBytes + (long) TRAILER_BYTES;
            blockBytes += (int) ((zigzag >>> 1) ^ -(zigzag & 1));
        }
        return true;
    }

    /** Takes the value as the place of a block. */
    void valueIsPlace() {
        int end = at;
        at = valueAt;
        readPlace();
        at = end;
    }

    long blockOffset() {
        return blockOffset;
    }

    int blockBytes() {
        return blockBytes;
    }

    ByteBuffer value() {
        return bytes.slice(valueAt, at - valueAt);
    }

    void valueInto(ReusedBytes value) {
        bytes.get(valueAt, value.resize(at - valueAt), 0, at - valueAt);
    }

    int valueBytes() {
        return at - valueAt;
    }

    /** Whether the other's whole value lies at this offset of this one's. */
    boolean hasValueOf(TableBlock other, int offset) {
        int from = valueAt + offset;
        return (bytes.hasArray() && other.bytes.hasArray())
                ? Arrays.equals(
                        bytes.array(), from, from + other.valueBytes(), other.bytes.array(), other.valueAt, other.at)
                : bytes.slice(from, other.valueBytes()).equals(other.value());
    }

    /** Compares this entry's key, without its last bytes, with another. */
    int compareTo(ReusedBytes other, int suffixBytes) {
        return Arrays.compareUnsigned(
                key.array(), 0, Math.max(0, key.length() - suffixBytes), other.array(), 0, other.length());
    }

    private boolean isAtEnd() {
        if (at < endOfEntries) return false;
        require(at == endOfEntries && restart < 0);
        return true;
    }

    private int sharedBytes() {
        boolean restarts = at == restart;
        int shared = length();
        require(shared <= (restarts ? 0 : key.length()));
        if (restarts) {
            restartAt += Integer.BYTES;
            restart = restartAt == bytes.limit() - Integer.BYTES ? -1 : Math.max(0, bytes.getInt(restartAt));
        }
        return shared;
    }

    private void readKey(int shared, int other) {
        bytes.get(at, key.resize(shared + other), shared, other);
        at += other;
    }

    private void readPlace() {
        blockOffset = varint();
        blockBytes = (int) varint();
    }

    private int length() {
        int first = bytes.get(at);
        if (first >= 0) {
            at++;
            return first;
        }
        long length = varint();
        require(length >= 0 && length < bytes.limit());
        return (int) length;
    }

    private long varint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes.get(at++);
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) return value;
        }
    }

    static void require(boolean holds) {
        if (!holds) throw new DamagedIndexException("a file of the index is malformed");
    }
}

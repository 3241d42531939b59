package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.compress.ZstdFrames;
import io.kestrel.log.field.FieldWriter;
import io.kestrel.log.io.Bytes;
import java.util.Arrays;

/**
 * An {@link EventBlock} as it is stored, which can be verified and unpacked without the batch around it.
 *
 * <pre>
 * length:4 checksum:4 timestamp:8 firstPosition:8 eventCount:4 plainBytes:4 content
 * </pre>
 *
 * The content is one zstd frame, or the plain bytes if it is as long as those. The length counts the header, and has its top bit set,
 * which tells a block from an {@link EventRecord}. The checksum is the CRC32C of all that follows it.
 */
public final class StoredBlock {
    public static final int HEADER_BYTES = 32;
    /** So a reader finds where a block ends within this many rows of an offset index. */
    public static final int MOST_EVENTS = 64;
    /**
     * Longer content is stored plain and read in place. No event is so long, but a private section may be. So whoever has room for
     * a batch's payload needs little more to read it.
     */
    static final int MOST_COMPRESSED_BYTES = 1280 << 10;

    private static final int CHECKSUM = 4;
    private static final int TIMESTAMP = 8;
    private static final int FIRST_POSITION = 16;
    private static final int EVENT_COUNT = 24;
    private static final int PLAIN_BYTES = 28;
    private static final int IS_BLOCK = Integer.MIN_VALUE;

    private final byte[] array;
    private final int at;

    StoredBlock(byte[] array, int at) {
        this.array = array;
        this.at = at;
    }

    /** Begins a block. Its content is to be written next. Returns what {@link #finish} needs. */
    static int begin(FieldWriter out) {
        return out.skip(HEADER_BYTES);
    }

    /** It has neither a position nor a timestamp until {@link #stampAll}. */
    static StoredBlock finish(FieldWriter out, int at, int plainBytes, int eventCount) {
        byte[] bytes = out.array();
        Bytes.putInt(bytes, at, (out.size() - at) | IS_BLOCK);
        Bytes.putInt(bytes, at + EVENT_COUNT, eventCount);
        Bytes.putInt(bytes, at + PLAIN_BYTES, plainBytes);
        var block = new StoredBlock(bytes, at);
        Bytes.putInt(bytes, at + CHECKSUM, block.computeChecksum());
        return block;
    }

    /** Gives the blocks from there to the array's end their places in the log. */
    static void stampAll(byte[] bytes, int from, long firstPosition, long timestampMillis) {
        long position = firstPosition;
        for (int at = from; at < bytes.length; ) {
            var block = new StoredBlock(bytes, at);
            check(block.hasItsChecksum(), "a block has changed since it was packed");
            Bytes.putLong(bytes, at + TIMESTAMP, timestampMillis);
            Bytes.putLong(bytes, at + FIRST_POSITION, position);
            Bytes.putInt(bytes, at + CHECKSUM, block.computeChecksum());
            position += block.eventCount();
            at = block.offset() + block.length();
        }
    }

    /** Whether a whole block with possible sizes starts there. It does not look at the checksum. */
    static boolean fits(byte[] bytes, int at) {
        if (bytes.length - at < HEADER_BYTES || Bytes.getInt(bytes, at) >= 0) return false;
        var block = new StoredBlock(bytes, at);
        return block.length() >= 0
                && block.length() <= Math.min(bytes.length - block.offset(), block.plainBytes())
                && (block.plainBytes() <= MOST_COMPRESSED_BYTES || !block.isCompressed())
                && block.eventCount() >= 0
                && block.eventCount() <= MOST_EVENTS;
    }

    public long firstPosition() {
        return Bytes.getLong(array, at + FIRST_POSITION);
    }

    public long lastPosition() {
        return firstPosition() + eventCount() - 1;
    }

    public int eventCount() {
        return Bytes.getInt(array, at + EVENT_COUNT);
    }

    /** Of every event that has none of its own. */
    public long timestampMillis() {
        return Bytes.getLong(array, at + TIMESTAMP);
    }

    public int plainBytes() {
        return Bytes.getInt(array, at + PLAIN_BYTES);
    }

    public boolean isCompressed() {
        return length() != plainBytes();
    }

    /** It must not be changed, and holds much else. */
    public byte[] array() {
        return array;
    }

    /** Where the content begins in the array. */
    public int offset() {
        return at + HEADER_BYTES;
    }

    /** Of the content. */
    public int length() {
        return StoredUnit.length(array, at) - HEADER_BYTES;
    }

    boolean hasItsChecksum() {
        return StoredUnit.checksum(array, at) == computeChecksum();
    }

    private int computeChecksum() {
        return Bytes.checksum(array, at + TIMESTAMP, offset() + length());
    }

    boolean holds(ByteRange plain) {
        return isCompressed()
                ? ZstdFrames.holds(array, offset(), length(), plain.array(), plain.from(), plain.to())
                : Arrays.equals(array, offset(), offset() + length(), plain.array(), plain.from(), plain.to());
    }

    EventBlock unpack() {
        return new EventBlock(plain(), firstPosition(), eventCount(), timestampMillis());
    }

    ByteRange plain() {
        if (!isCompressed()) return new ByteRange(array, offset(), offset() + length());
        if (ZstdFrames.decompress(array, offset(), length(), plainBytes()) instanceof byte[] plain)
            return ByteRange.of(plain);
        throw new MalformedBatchException("a block cannot be decompressed");
    }
}

package io.kestrel.log.compress;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.kestrel.log.io.Bytes;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * A file that stands in for another, its <i>content</i>, at about a quarter of the size. The content is cut into blocks of
 * equal length, and each is compressed by itself with zstd. So any range costs two reads, one of the table and one of its
 * blocks, and nothing but this header need be kept in memory. {@link CompressedFileWriter} makes one.
 *
 * <pre>
 * header   checksum:4 'K' 'Z' version:2 blockBytes:4 contentChecksum:4 contentBytes:8 storedBytes:8
 * table    for each block: offset:8 checksum:4; and then storedBytes:8
 * blocks   one zstd frame each
 * </pre>
 *
 * <p>A block is checked before it is decompressed. Its checksum is mixed with its number and with the checksum of the whole
 * content, so that a block from another place or another file is refused as well. Damage spoils only the blocks that it
 * touches. A damaged header takes a {@link HeaderRecovery}. Thread-safe.
 *
 * @param contentChecksum the CRC-32C of the whole content
 * @param storedBytes the length of this file
 */
public record CompressedFile(int blockBytes, int contentChecksum, long contentBytes, long storedBytes) {
    public static final int HEADER_BYTES = 32;
    static final int ROW_BYTES = Long.BYTES + Integer.BYTES;

    private static final short MAGIC = 'K' << 8 | 'Z';
    private static final short FORMAT_VERSION = 1;
    private static final int MAX_BLOCK_BYTES = 1 << 20;
    /** A context holds 160 KB outside the heap, and making one costs more than a block does. */
    private static final Queue<ZstdDecompressCtx> IDLE_CONTEXTS = new ArrayBlockingQueue<>(16);

    /**
     * Reads the header.
     *
     * @throws StartupException if a later release wrote it
     */
    public static CompressedFile open(ByteSource stored) throws IOException {
        if (openIfCompressed(stored) instanceof CompressedFile file) return file;
        throw new DamagedBlockException("the header");
    }

    /** As {@link #open}, but null unless the bytes begin with a sound header. */
    public static @Nullable CompressedFile openIfCompressed(ByteSource stored) throws IOException {
        byte[] header = stored.read(0, HEADER_BYTES);
        var in = ByteBuffer.wrap(header);
        if (header.length != HEADER_BYTES
                || in.getInt() != Bytes.checksum(header, Integer.BYTES, HEADER_BYTES)
                || in.getShort() != MAGIC) return null;
        int version = in.getShort();
        if (version != FORMAT_VERSION) {
            throw new StartupException(
                    "A compressed file has format version %d, which this Kestrel cannot read. Run the release that wrote it."
                            .formatted(version));
        }
        var file = new CompressedFile(in.getInt(), in.getInt(), in.getLong(), in.getLong());
        return file.blockBytes < 1 || file.blockBytes > MAX_BLOCK_BYTES || file.contentBytes < 0 ? null : file;
    }

    /** Where the table ends. */
    public long firstBlockOffset() {
        return HEADER_BYTES + Math.ceilDiv(contentBytes, blockBytes) * ROW_BYTES + Long.BYTES;
    }

    /** The content, to be read from the bytes of this file. A read throws {@link DamagedBlockException}, or is right. */
    public ByteSource contentIn(ByteSource stored) {
        return (offset, length) -> read(stored, offset, Math.clamp(contentBytes - offset, 0, length));
    }

    private byte[] read(ByteSource stored, long offset, int length) throws IOException {
        byte[] content = new byte[length];
        if (length == 0) return content;
        long first = offset / blockBytes;
        int count = (int) ((offset + length - 1) / blockBytes - first + 1);
        byte[] rows = rowsOf(stored, first, count);
        long start = Bytes.getLong(rows, 0);
        byte[] frames = stored.read(start, Math.toIntExact(Bytes.getLong(rows, count * ROW_BYTES) - start));

        ZstdDecompressCtx context = IDLE_CONTEXTS.poll();
        if (context == null) context = new ZstdDecompressCtx();
        try {
            for (int i = 0; i < count; i++) {
                long block = first + i;
                int from = (int) (Bytes.getLong(rows, i * ROW_BYTES) - start);
                int to = (int) (Bytes.getLong(rows, (i + 1) * ROW_BYTES) - start);
                int expected = Bytes.getInt(rows, i * ROW_BYTES + Long.BYTES);
                if (to > frames.length || expected != mask(Bytes.checksum(frames, from, to), block))
                    throw new DamagedBlockException("block " + block);
                decompress(context, block, frames, from, to, content, offset);
            }
        } finally {
            if (!IDLE_CONTEXTS.offer(context)) context.close();
        }
        return content;
    }

    /** The table has no checksum of its own. Offsets that are plausible but wrong fail the checksum of their block. */
    private byte[] rowsOf(ByteSource stored, long first, int count) throws IOException {
        int length = count * ROW_BYTES + Long.BYTES;
        byte[] rows = stored.read(HEADER_BYTES + first * ROW_BYTES, length);
        if (rows.length != length) throw new DamagedBlockException("the table");
        for (int i = 0; i < count; i++) {
            long from = Bytes.getLong(rows, i * ROW_BYTES);
            long to = Bytes.getLong(rows, (i + 1) * ROW_BYTES);
            if (from < 0 || to <= from || to > storedBytes || to - from > mostFrameBytes(blockBytes))
                throw new DamagedBlockException("the table at block " + (first + i));
        }
        return rows;
    }

    /** Fills the part of {@code content}, which begins at {@code offset}, that this block holds. */
    private void decompress(
            ZstdDecompressCtx context, long block, byte[] frames, int from, int to, byte[] content, long offset)
            throws DamagedBlockException {
        long blockOffset = block * blockBytes;
        int length = (int) Math.min(blockBytes, contentBytes - blockOffset);
        int at = (int) (blockOffset - offset);
        boolean isWhollyWanted = at >= 0 && length <= content.length - at;
        byte[] target = isWhollyWanted ? content : new byte[length];
        try {
            if (context.decompressByteArray(target, isWhollyWanted ? at : 0, length, frames, from, to - from) != length)
                throw new DamagedBlockException("block " + block);
        } catch (ZstdException e) {
            throw new DamagedBlockException("block " + block);
        }
        if (isWhollyWanted) return;
        int skipped = Math.max(0, -at);
        System.arraycopy(
                target, skipped, content, at + skipped, Math.min(length - skipped, content.length - at - skipped));
    }

    /** Its own inverse. */
    int mask(int frameChecksum, long block) {
        return frameChecksum ^ contentChecksum ^ saltOf(block);
    }

    static int saltOf(long block) {
        return Long.hashCode((block + 1) * 0x9e3779b97f4a7c15L);
    }

    /** More than zstd makes of bytes that do not compress. */
    static int mostFrameBytes(int blockBytes) {
        return blockBytes + blockBytes / 128 + 128;
    }

    byte[] header() {
        byte[] header = ByteBuffer.allocate(HEADER_BYTES)
                .putInt(0)
                .putShort(MAGIC)
                .putShort(FORMAT_VERSION)
                .putInt(blockBytes)
                .putInt(contentChecksum)
                .putLong(contentBytes)
                .putLong(storedBytes)
                .array();
        Bytes.putInt(header, 0, Bytes.checksum(header, Integer.BYTES, HEADER_BYTES));
        return header;
    }
}

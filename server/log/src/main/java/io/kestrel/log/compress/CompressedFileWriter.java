package io.kestrel.log.compress;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Makes a {@link CompressedFile}. */
public final class CompressedFileWriter {
    /** The journal's entry on the archive has the sizes and levels that were tried. */
    public static final int BLOCK_BYTES = 16 << 10;

    private static final int LEVEL = 1;
    private static final int BLOCKS_PER_READ = 16;
    private static final int SAMPLED_BLOCKS = 8;

    private CompressedFileWriter() {}

    /** By a few blocks, whether it would save an eighth. */
    public static boolean wouldShrink(ByteSource content, long contentBytes) throws IOException {
        long plainBytes = 0;
        long storedBytes = 0;
        long step = Math.max(BLOCK_BYTES, Math.ceilDiv(contentBytes, SAMPLED_BLOCKS));
        for (long offset = 0; offset < contentBytes; offset += step) {
            byte[] block = content.read(offset, (int) Math.min(BLOCK_BYTES, contentBytes - offset));
            plainBytes += block.length;
            storedBytes += Zstd.compress(block, LEVEL).length;
        }
        return storedBytes <= plainBytes - plainBytes / 8;
    }

    /**
     * Replaces what {@code target} holds, and syncs nothing. The content is read once, in order and in pieces of 256 KiB, so
     * a caller paces or ends the work from its {@code content}.
     */
    public static CompressedFile write(ByteSource content, long contentBytes, FileChannel target) throws IOException {
        int blocks = Math.toIntExact(Math.ceilDiv(contentBytes, BLOCK_BYTES));
        var table = ByteBuffer.allocate(blocks * CompressedFile.ROW_BYTES + Long.BYTES);
        long storedBytes = (long) CompressedFile.HEADER_BYTES + table.capacity();
        var contentChecksum = new CRC32C();
        byte[] frames = new byte[Math.min(blocks, BLOCKS_PER_READ) * CompressedFile.mostFrameBytes(BLOCK_BYTES)];
        Disk.truncate(target, 0);
        try (var context = new ZstdCompressCtx()) {
            context.setLevel(LEVEL);
            for (long offset = 0; offset < contentBytes; offset += BLOCKS_PER_READ * BLOCK_BYTES) {
                int length = (int) Math.min(BLOCKS_PER_READ * BLOCK_BYTES, contentBytes - offset);
                byte[] piece = content.read(offset, length);
                if (piece.length != length) throw new EOFException("the file to compress ends too soon");
                contentChecksum.update(piece);
                int filled = 0;
                for (int at = 0; at < length; at += BLOCK_BYTES) {
                    int frameBytes = context.compressByteArray(
                            frames, filled, frames.length - filled, piece, at, Math.min(BLOCK_BYTES, length - at));
                    table.putLong(storedBytes + filled).putInt(Bytes.checksum(frames, filled, filled + frameBytes));
                    filled += frameBytes;
                }
                Disk.write(target, storedBytes, Arrays.copyOf(frames, filled));
                storedBytes += filled;
            }
        }
        var file = new CompressedFile(BLOCK_BYTES, (int) contentChecksum.getValue(), contentBytes, storedBytes);
        table.putLong(storedBytes);
        for (int block = 0; block < blocks; block++) {
            int at = block * CompressedFile.ROW_BYTES + Long.BYTES;
            table.putInt(at, file.mask(table.getInt(at), block));
        }
        Disk.write(target, CompressedFile.HEADER_BYTES, table.array());
        Disk.write(target, 0, file.header());
        return file;
    }
}

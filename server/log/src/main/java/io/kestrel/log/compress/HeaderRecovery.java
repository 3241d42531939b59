package io.kestrel.log.compress;

import static io.kestrel.log.compress.CompressedFile.HEADER_BYTES;
import static io.kestrel.log.compress.CompressedFile.ROW_BYTES;
import static io.kestrel.log.compress.CompressedFileWriter.BLOCK_BYTES;

import com.github.luben.zstd.Zstd;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Bytes;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works out the header of a {@link CompressedFile} from the rest of it, so that damage there costs no block. A wrong guess
 * yields no wrong byte, since each block's checksum is mixed with the header's.
 */
public final class HeaderRecovery {
    /** The last blocks are asked, since the rows of the first share a sector with the header. */
    private static final int MOST_BLOCKS_ASKED = 64;

    private final ByteSource stored;
    private final long storedBytes;

    private HeaderRecovery(ByteSource stored, long storedBytes) {
        this.stored = stored;
        this.storedBytes = storedBytes;
    }

    /**
     * Null unless the bytes are a compressed file's.
     *
     * @param stored gives nothing for a range that cannot be read
     */
    public static @Nullable CompressedFile of(ByteSource stored, long storedBytes) throws IOException {
        var recovery = new HeaderRecovery(stored, storedBytes);
        return recovery.header(recovery.countBlocks());
    }

    /**
     * The same for a file whose length is not known, if its table is intact. The first row says where the table ends, and
     * that is with the length.
     */
    public static @Nullable CompressedFile byItsTable(ByteSource stored) throws IOException {
        long blocks = (longAt(stored, rowOffset(0)) - Long.BYTES - HEADER_BYTES) / ROW_BYTES;
        if (blocks < 1 || blocks > Integer.MAX_VALUE) return null;
        long storedBytes = longAt(stored, rowOffset(blocks));
        CompressedFile file = new HeaderRecovery(stored, storedBytes).header(blocks);
        if (file == null || blocks > 1) return file;
        // A lone block has no other to agree with, but the checksum that it gave must be that of its content.
        byte[] content = file.contentIn(stored).read(0, BLOCK_BYTES);
        return Bytes.checksum(content, 0, content.length) == file.contentChecksum() ? file : null;
    }

    private @Nullable CompressedFile header(long blocks) throws IOException {
        if (blocks == 0 || !(contentChecksum(blocks) instanceof Integer checksum)) return null;
        long contentBytes = (blocks - 1) * BLOCK_BYTES + contentBytesOf(blocks - 1);
        return new CompressedFile(BLOCK_BYTES, checksum, contentBytes, storedBytes);
    }

    /** 0 beyond the end. */
    private static long longAt(ByteSource stored, long offset) throws IOException {
        byte[] bytes = stored.read(offset, Long.BYTES);
        return bytes.length == Long.BYTES ? Bytes.getLong(bytes, 0) : 0;
    }

    /** The table ends with the length of the file. What took the header may have taken its whole sector. 0 if there is no table. */
    private long countBlocks() throws IOException {
        for (long blocks = 1; rowOffset(blocks) < storedBytes; blocks++) {
            long offset = longAt(stored, rowOffset(blocks));
            if (offset == storedBytes) return blocks;
            if (rowOffset(blocks) >= BadSectors.BYTES && (offset <= rowOffset(blocks) || offset > storedBytes)) break;
        }
        return 0;
    }

    /** Each row holds it, masked. Any one block may be damaged too, so two must agree. */
    private @Nullable Integer contentChecksum(long blocks) throws IOException {
        Set<Integer> seen = new HashSet<>();
        for (long block = blocks - 1; block >= Math.max(0, blocks - MOST_BLOCKS_ASKED); block--) {
            byte[] frame = frameOf(block);
            byte[] row = stored.read(rowOffset(block), ROW_BYTES);
            if (frame.length == 0 || row.length != ROW_BYTES) continue;
            int masked = Bytes.getInt(row, Long.BYTES);
            int checksum = masked ^ Bytes.checksum(frame, 0, frame.length) ^ CompressedFile.saltOf(block);
            if (blocks == 1 || !seen.add(checksum)) return checksum;
        }
        return null;
    }

    /** If the block is damaged, it does not matter. */
    private long contentBytesOf(long block) throws IOException {
        byte[] frame = frameOf(block);
        long bytes = frame.length == 0 ? 0 : Zstd.getFrameContentSize(frame);
        return bytes < 1 || bytes > BLOCK_BYTES ? BLOCK_BYTES : bytes;
    }

    /** Empty if its row makes no sense. */
    private byte[] frameOf(long block) throws IOException {
        byte[] row = stored.read(rowOffset(block), ROW_BYTES + Long.BYTES);
        if (row.length != ROW_BYTES + Long.BYTES) return new byte[0];
        long from = Bytes.getLong(row, 0);
        long to = Bytes.getLong(row, ROW_BYTES);
        boolean plausible =
                from > 0 && from < to && to <= storedBytes && to - from <= CompressedFile.mostFrameBytes(BLOCK_BYTES);
        return plausible ? stored.read(from, (int) (to - from)) : new byte[0];
    }

    private static long rowOffset(long block) {
        return HEADER_BYTES + block * ROW_BYTES;
    }
}

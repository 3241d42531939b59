package io.kestrel.log.segment;

import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.CompressedFile;
import io.kestrel.log.compress.DamagedBlockException;
import io.kestrel.log.compress.HeaderRecovery;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.LargeCopies;
import java.io.IOException;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/** Reads a compressed segment in order, and decompresses each block once. */
final class DecompressingReader implements SegmentReader {
    private static final byte[] UNREADABLE = {};

    private final ReadAhead stored;
    private final CompressedFile file;
    private final boolean headerIsDamaged;
    private final ByteSource content;

    /** The table lies at the front. Going back to it for each block would undo the reading ahead. */
    private final byte[] table;

    /** An even and an odd block, because the search for a header after damage keeps crossing from one to the next. */
    private final byte[][] blocks = {UNREADABLE, UNREADABLE};

    private final long[] blockNumbers = {-1, -1};

    private DecompressingReader(ReadAhead stored, CompressedFile file, boolean headerIsDamaged) throws IOException {
        this.headerIsDamaged = headerIsDamaged;
        this.stored = stored;
        this.file = file;
        content = file.contentIn(this::storedAt);
        table = new byte[Math.toIntExact(Math.min(file.firstBlockOffset(), stored.size()))];
        // Rows in a bad sector stay zero, which spoils only their own blocks.
        for (int at = 0; at < table.length; at += BadSectors.BYTES) {
            if (stored.bytesAt(at, Math.min(BadSectors.BYTES, table.length - at)) instanceof byte[] sector)
                System.arraycopy(sector, 0, table, at, sector.length);
        }
    }

    /** Takes over the closing of {@code stored}. */
    static SegmentReader ifCompressed(ReadAhead stored) throws IOException {
        try {
            ByteSource bytes = (offset, length) -> read(stored, offset, length);
            if (CompressedFile.openIfCompressed(bytes) instanceof CompressedFile file)
                return new DecompressingReader(stored, file, false);
            return !RecordHeader.seemsToBegin(bytes.read(0, CompressedFile.HEADER_BYTES))
                            && HeaderRecovery.of(bytes, stored.size()) instanceof CompressedFile file
                    ? new DecompressingReader(stored, file, true)
                    : stored;
        } catch (IOException | RuntimeException e) {
            stored.close();
            throw e;
        }
    }

    boolean headerIsDamaged() {
        return headerIsDamaged;
    }

    int blockBytes() {
        return file.blockBytes();
    }

    @Override
    public long size() {
        return file.contentBytes();
    }

    @Override
    public NavigableSet<Long> badSectors() {
        return stored.badSectors();
    }

    @Override
    public @Nullable RecordHeader headerAt(long offset) throws IOException {
        if (offset + RecordHeader.BYTES > size()) return null;
        byte[] block = blockHolding(offset);
        int at = (int) (offset % file.blockBytes());
        if (at + RecordHeader.MOST_BYTES <= block.length) return RecordHeader.decode(block, at, offset);
        return block.length > 0 ? RecordHeader.read(this::bytesAt, offset) : null;
    }

    @Override
    public byte @Nullable [] bytesAt(long offset, int length) throws IOException {
        if (offset + length > size()) return null;
        byte[] bytes = LargeCopies.allocate(length);
        for (int done = 0; done < length; ) {
            byte[] block = blockHolding(offset + done);
            if (block.length == 0) return null;
            int at = (int) ((offset + done) % file.blockBytes());
            int part = Math.min(length - done, block.length - at);
            System.arraycopy(block, at, bytes, done, part);
            done += part;
        }
        return bytes;
    }

    @Override
    public void close() throws IOException {
        stored.close();
    }

    /** Empty if it is damaged. */
    private byte[] blockHolding(long offset) throws IOException {
        long number = offset / file.blockBytes();
        int slot = (int) (number % 2);
        if (blockNumbers[slot] != number) {
            try {
                blocks[slot] = content.read(number * file.blockBytes(), file.blockBytes());
            } catch (DamagedBlockException e) {
                blocks[slot] = UNREADABLE;
            }
            blockNumbers[slot] = number;
        }
        return blocks[slot];
    }

    private byte[] storedAt(long offset, int length) throws IOException {
        return offset + length <= table.length
                ? ByteSource.of(table).read(offset, length)
                : read(stored, offset, length);
    }

    private static byte[] read(ReadAhead stored, long offset, int length) throws IOException {
        return stored.bytesAt(offset, length) instanceof byte[] bytes ? bytes : UNREADABLE;
    }
}

package io.kestrel.log.segment;

import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code digests} of a folder of format 3, which guards its entries from the upgrade until they are anchored. No row is
 * ever added. It has one for each index, {@code chain:4 digest:4 checksum:4}, and one that fails its checksum says nothing.
 */
public final class EntryDigests {
    private static final int ROW_BYTES = 12;
    private static final int DIGEST_AT = 4;
    private static final int CHECKSUM_AT = 8;

    /** A power cut may have torn the last rows. */
    private static final int LAST_ROWS_TRIED = 1024;

    private final Path path;
    private volatile long lastIndex;

    EntryDigests(Path directory) {
        path = directory.resolve("digests");
    }

    /**
     * Puts them to use, unless they may be another log's. All logs have one chain until their first event.
     *
     * @param headers null for one that cannot be read
     */
    public void load(long lastInTheLog, LongFunction<@Nullable RecordHeader> headers) throws IOException {
        if (!Files.exists(path)) return;
        long last = Math.min(lastInTheLog, Files.size(path) / ROW_BYTES);
        var rows = new Rows(1);
        for (long index = last; index > Math.max(0, last - LAST_ROWS_TRIED); index--) {
            if (!rows.isIntact(index) || !(headers.apply(index) instanceof RecordHeader header)) continue;
            if (header.chain().position() > 0 && rows.areOfTheChainOf(header)) lastIndex = last;
            return;
        }
    }

    long lastIndex() {
        return lastIndex;
    }

    UnlinkedEntries.Check check(int rowsPerRead) {
        return lastIndex == 0 ? UnlinkedEntries.Check.NONE : new Rows(rowsPerRead);
    }

    /** Durable on return, or the old rows would condemn the entries that take those places. */
    public void dropAfter(long index) throws IOException {
        lastIndex = Math.min(lastIndex, index);
        if (!Files.exists(path) || Files.size(path) <= index * ROW_BYTES) return;
        try (var file = Disk.openForWriting(path)) {
            Disk.truncate(file, index * ROW_BYTES);
            Disk.syncOnce(() -> file.force(true));
        }
    }

    /** For entries that a peer has supplied. Its word counts for more than a row. */
    public void erase(long firstIndex, long last) throws IOException {
        if (firstIndex > lastIndex) return;
        long from = (firstIndex - 1) * ROW_BYTES;
        long to = Math.min(last, lastIndex) * ROW_BYTES;
        try (var file = Disk.openForWriting(path)) {
            BadSectors.clear(path, file, from, to);
            Disk.writeZeros(file, from, to);
            Disk.syncOnce(() -> file.force(false));
        }
    }

    void delete() throws IOException {
        lastIndex = 0;
        Files.deleteIfExists(path);
    }

    private final class Rows implements UnlinkedEntries.Check {
        private final byte[] window;
        private long firstInWindow = Long.MAX_VALUE;
        private int at;

        Rows(int rowsPerRead) {
            window = new byte[rowsPerRead * ROW_BYTES];
        }

        @Override
        public boolean contradicts(RecordHeader header) throws IOException {
            int digest = header.digest() ^ (2 * header.kind().ordinal() + (header.chained() ? 1 : 0));
            return header.index() <= lastIndex
                    && header.link() == null
                    && isIntact(header.index())
                    && areOfTheChainOf(header)
                    && Bytes.getInt(window, at + DIGEST_AT) != digest;
        }

        /** Of the row that was last asked for. */
        boolean areOfTheChainOf(RecordHeader header) {
            return Bytes.getInt(window, at) == Long.hashCode(SegmentDigests.of(header.fingerprint()));
        }

        boolean isIntact(long index) throws IOException {
            if (index < firstInWindow || index - firstInWindow >= window.length / ROW_BYTES) read(index);
            at = (int) (index - firstInWindow) * ROW_BYTES;
            int checksum = Bytes.checksum(window, at, at + CHECKSUM_AT) ^ Long.hashCode(index * 0x9e3779b97f4a7c15L);
            return Bytes.getInt(window, at + CHECKSUM_AT) == checksum;
        }

        private void read(long index) throws IOException {
            Arrays.fill(window, (byte) 0);
            try (var file = FileChannel.open(path)) {
                BadSectors.readAround(path, file, (index - 1) * ROW_BYTES, window);
            } catch (NoSuchFileException _) {
                // The log has been anchored meanwhile.
            }
            firstInWindow = index;
        }
    }
}

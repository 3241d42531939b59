package io.kestrel.log.segment;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code digests} of format 3, which guards unlinked entries until they are anchored, and is then deleted. It has a row
 * for each index, {@code chain:4 digest:4 checksum:4}. One that is missing or damaged says nothing, so appends never sync it.
 */
public final class EntryDigests {
    private static final int ROW_BYTES = 12;
    private static final int DIGEST_AT = 4;
    private static final int CHECKSUM_AT = 8;
    private static final int ROWS_PER_READ = 256;

    /** A power cut may have torn the last rows. */
    private static final int LAST_ROWS_TRIED = 1024;

    private final Path path;
    private volatile long lastIndex;

    /** The offsets of these entries were found without a look at their rows. */
    private volatile long loadedThrough;

    EntryDigests(Path directory) {
        path = directory.resolve("digests");
    }

    /** Like {@link #inspect}, and drops those that it does not put to use. */
    public void load(long lastInTheLog, LongFunction<@Nullable RecordHeader> headers) throws IOException {
        inspect(lastInTheLog, headers);
        dropAfter(lastIndex);
    }

    /**
     * Only reads. Puts them to use, unless they may be another log's. All logs have one chain until their first event.
     *
     * @param headers null for one that cannot be read
     */
    public void inspect(long lastInTheLog, LongFunction<@Nullable RecordHeader> headers) throws IOException {
        long last = Math.min(lastInTheLog, storedBytes() / ROW_BYTES);
        var rows = new Rows(1);
        for (long index = last; index > Math.max(0, last - LAST_ROWS_TRIED); index--) {
            if (!rows.isIntact(index) || !(headers.apply(index) instanceof RecordHeader header)) continue;
            if (header.chain().position() > 0 && rows.areOfTheChainOf(header)) lastIndex = last;
            break;
        }
        loadedThrough = lastIndex;
    }

    long loadedThrough() {
        return loadedThrough;
    }

    UnlinkedEntries.Check forOneScan() {
        return new Rows(ROWS_PER_READ);
    }

    /** The offsets vouch for all of a chained batch that has been written since the start. */
    UnlinkedEntries.Check forOneRead() {
        return header -> header.index() <= lastIndex
                && (header.index() <= loadedThrough || !header.chained())
                && new Rows(1).contradicts(header);
    }

    /** For consecutive records that have just been synced. A lack of room or of open files only leaves a gap. */
    public void append(List<LogRecord> written) throws IOException {
        if (written.getFirst().header().link() != null) return;
        long last = write(written.stream().map(LogRecord::header).toList());
        if (last > 0) lastIndex = last;
    }

    /** For a verified copy of a peer's segment, which is about to join the closed log in {@code directory}. */
    public static void addCopy(Path directory, Path staging, Segment copy, Fingerprint before, long last)
            throws IOException {
        new EntryDigests(directory).writeThoseIn(staging, copy, before, last);
    }

    private void writeThoseIn(Path folder, Segment segment, Fingerprint before, long last) throws IOException {
        if (before.isLinked()) return;
        List<RecordHeader> headers = new ArrayList<>();
        var scan = SegmentScan.ofVerifiedCopy(folder, segment, before, last, record -> headers.add(record.header()));
        if (!scan.isDamaged()) write(headers);
    }

    /** Returns the last index that got a row, or 0. */
    private long write(List<RecordHeader> consecutive) throws IOException {
        List<RecordHeader> headers =
                consecutive.stream().takeWhile(header -> header.link() == null).toList();
        if (headers.isEmpty() || headers.getLast().chain().position() == 0) return 0;
        var rows = ByteBuffer.allocate(headers.size() * ROW_BYTES);
        for (RecordHeader header : headers) {
            int at = rows.position();
            rows.putInt(chainOf(header)).putInt(digestOf(header));
            rows.putInt(checksum(rows.array(), at, header.index()));
        }
        try (var file = Disk.openForWriting(path)) {
            Disk.write(file, (headers.getFirst().index() - 1) * ROW_BYTES, rows.array());
            return headers.getLast().index();
        } catch (IOException e) {
            if (Disk.hasFailed(e)) throw e;
            return 0;
        }
    }

    /** Durable on return, or the old rows would condemn the entries that take those places. */
    public void dropAfter(long index) throws IOException {
        lastIndex = Math.min(lastIndex, index);
        loadedThrough = Math.min(loadedThrough, index);
        if (storedBytes() <= index * ROW_BYTES) return;
        try (var file = Disk.openForWriting(path)) {
            // The next row goes into the same sector.
            BadSectors.clear(path, file, Math.max(0, index * ROW_BYTES - 1), index * ROW_BYTES);
            Disk.truncate(file, index * ROW_BYTES);
            Disk.syncOnce(() -> file.force(true));
        }
    }

    /** For entries that a peer has supplied. Its word counts for more than a row. */
    public void replace(List<LogRecord> supplied) throws IOException {
        List<RecordHeader> headers = supplied.stream().map(LogRecord::header).toList();
        if (headers.getFirst().index() > lastIndex) return;
        erase(headers.getFirst().index(), headers.getLast().index());
        write(headers);
    }

    /** The same for a whole segment. */
    public void replace(Path directory, Segment segment, Fingerprint before, long last) throws IOException {
        if (segment.firstIndex() > lastIndex) return;
        erase(segment.firstIndex(), last);
        writeThoseIn(directory, segment, before, last);
    }

    private void erase(long firstIndex, long last) throws IOException {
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
        loadedThrough = 0;
        Files.deleteIfExists(path);
    }

    private long storedBytes() throws IOException {
        try (var file = FileChannel.open(path)) {
            return file.size();
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    private static int chainOf(RecordHeader header) {
        return Long.hashCode(SegmentDigests.of(header.fingerprint()));
    }

    private static int digestOf(RecordHeader header) {
        return header.digest() ^ (2 * header.kind().ordinal() + (header.chained() ? 1 : 0));
    }

    /** The index is mixed in so that a row which was written to the wrong place says nothing. */
    private static int checksum(byte[] rows, int at, long index) {
        return Bytes.checksum(rows, at, at + CHECKSUM_AT) ^ Long.hashCode(index * 0x9e3779b97f4a7c15L);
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

            return header.index() <= lastIndex
                    && header.link() == null
                    && isIntact(header.index())
                    && areOfTheChainOf(header)
                    && Bytes.getInt(window, at + DIGEST_AT) != digestOf(header);
        }

        /** Of the row that was last asked for. */
        boolean areOfTheChainOf(RecordHeader header) {
            return Bytes.getInt(window, at) == chainOf(header);
        }

        boolean isIntact(long index) throws IOException {
            if (index < firstInWindow || index - firstInWindow >= window.length / ROW_BYTES) read(index);
            at = (int) (index - firstInWindow) * ROW_BYTES;
            return Bytes.getInt(window, at + CHECKSUM_AT) == checksum(window, at, index);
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

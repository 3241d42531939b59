package io.kestrel.log.segment;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * What this log wrote as each entry, kept outside the segments. The hash chain covers only the batches, so nothing else on this
 * disk would show that a term, a membership or a barrier has changed and has the right checksums. For one thread.
 *
 * <p>The file has a row for each index: {@code chain:4 digest:4 checksum:4}. Any row may be missing or damaged, and then says
 * nothing. So appends never sync it, and the scrubber fills its gaps.
 */
public final class EntryDigests {
    public static final int ROW_BYTES = 12;

    private static final int DIGEST_AT = 4;
    private static final int CHECKSUM_AT = 8;
    private static final int ROWS_PER_READ = 256;

    /** What the file says of a record. */
    enum Finding {
        SAME,
        CHANGED,
        /** The hash chain decides which of the two is this log's. */
        OF_ANOTHER_CHAIN,
        UNKNOWN
    }

    private final Path path;
    private final byte[] window;
    private long firstInWindow = Long.MAX_VALUE;

    private EntryDigests(Path directory, int rowsPerRead) {
        path = fileIn(directory);
        window = new byte[rowsPerRead * ROW_BYTES];
    }

    public static EntryDigests in(Path directory) {
        return new EntryDigests(directory, ROWS_PER_READ);
    }

    public static boolean contradict(Path directory, RecordHeader header) throws IOException {
        return new EntryDigests(directory, 1).on(header) == Finding.CHANGED;
    }

    public static boolean confirm(Path directory, RecordHeader header) throws IOException {
        return new EntryDigests(directory, 1).on(header) == Finding.SAME;
    }

    /** Whether the row of that entry is intact, and names another chain than its own. */
    public static boolean areOfAnotherChain(Path directory, long index, ChainHead own) throws IOException {
        return new EntryDigests(directory, 1).on(index, own, 0) == Finding.OF_ANOTHER_CHAIN;
    }

    /** Whether that entry's row is intact, among some that begin with that of {@code firstIndex}. */
    public static boolean isIntact(byte[] rows, long firstIndex, long index) {
        int at = Math.toIntExact((index - firstIndex) * ROW_BYTES);
        return Bytes.getInt(rows, at + CHECKSUM_AT) == checksum(rows, at, index);
    }

    /** For a row that {@link #isIntact}. */
    public static boolean contradict(byte[] rows, long firstIndex, RecordHeader header) {
        int at = Math.toIntExact((header.index() - firstIndex) * ROW_BYTES);
        return Bytes.getInt(rows, at) == digestOf(header.chain())
                && Bytes.getInt(rows, at + DIGEST_AT) != digestOf(header);
    }

    /** The last entry for which the file has room, or 0. */
    public static long lastIndexIn(Path directory) throws IOException {
        try (var file = FileChannel.open(fileIn(directory))) {
            return file.size() / ROW_BYTES;
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    /** How many rows up to that entry fail their checksums. One that was never written does not count. */
    public static long damagedRowsIn(Path directory, long lastIndex) throws IOException {
        var digests = in(directory);
        byte[] unwritten = new byte[ROW_BYTES];
        long damaged = 0;
        for (long index = 1, last = Math.min(lastIndex, lastIndexIn(directory)); index <= last; index++) {
            int at = digests.find(index);
            if (!isIntact(digests.window, digests.firstInWindow, index)
                    && !Arrays.equals(digests.window, at, at + ROW_BYTES, unwritten, 0, ROW_BYTES)) damaged++;
        }
        return damaged;
    }

    Finding on(RecordHeader header) throws IOException {
        return on(header.index(), header.chain(), digestOf(header));
    }

    private Finding on(long index, ChainHead chain, int digest) throws IOException {
        int at = find(index);
        if (!isIntact(window, firstInWindow, index)) return Finding.UNKNOWN;
        if (Bytes.getInt(window, at) != digestOf(chain)) return Finding.OF_ANOTHER_CHAIN;
        return Bytes.getInt(window, at + DIGEST_AT) == digest ? Finding.SAME : Finding.CHANGED;
    }

    static byte[] rowOf(RecordHeader header) {
        byte[] row = ByteBuffer.allocate(ROW_BYTES)
                .putInt(digestOf(header.chain()))
                .putInt(digestOf(header))
                .array();
        Bytes.putInt(row, CHECKSUM_AT, checksum(row, 0, header.index()));
        return row;
    }

    public static byte[] rowsIn(Path directory, long firstIndex, long lastIndex) throws IOException {
        var digests = new EntryDigests(directory, Math.toIntExact(lastIndex - firstIndex + 1));
        digests.load(firstIndex);
        return digests.window;
    }

    static Path fileIn(Path directory) {
        return directory.resolve("digests");
    }

    static long offsetOf(long index) {
        return (index - 1) * ROW_BYTES;
    }

    /** Where its row is in the window. */
    private int find(long index) throws IOException {
        if (index < firstInWindow || index - firstInWindow >= window.length / ROW_BYTES) load(index);
        return (int) (index - firstInWindow) * ROW_BYTES;
    }

    private void load(long index) throws IOException {
        Arrays.fill(window, (byte) 0);
        try (var file = FileChannel.open(path)) {
            BadSectors.readAround(path, file, offsetOf(index), window);
        } catch (NoSuchFileException _) {
            // Earlier releases kept none.
        }
        firstInWindow = index;
    }

    private static int digestOf(ChainHead chain) {
        return Long.hashCode(SegmentDigests.of(chain));
    }

    private static int digestOf(RecordHeader header) {
        return header.digest() ^ (2 * header.kind().ordinal() + (header.chained() ? 1 : 0));
    }

    /** The index is mixed in so that a row which was written to the wrong place says nothing. */
    private static int checksum(byte[] rows, int at, long index) {
        return Bytes.checksum(rows, at, at + CHECKSUM_AT) ^ Long.hashCode(index * 0x9e3779b97f4a7c15L);
    }
}

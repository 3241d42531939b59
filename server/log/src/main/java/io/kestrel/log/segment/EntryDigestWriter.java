package io.kestrel.log.segment;

import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes {@link EntryDigests}. It opens the file each time, so one that was deleted or replaced comes back by itself. */
public final class EntryDigestWriter {
    private EntryDigestWriter() {}

    /** For consecutive records that have just been synced. A lack of room or of open files only leaves a gap. */
    public static void append(Path directory, List<LogRecord> records) throws IOException {
        try (var file = Disk.openForWriting(EntryDigests.fileIn(directory))) {
            Disk.write(file, EntryDigests.offsetOf(records.getFirst().header().index()), rowsOf(records));
        } catch (IOException e) {
            if (Disk.hasFailed(e)) throw e;
        }
    }

    /** For consecutive records that a peer has supplied. Its word counts for more than any row that was there. */
    public static void replace(Path directory, List<LogRecord> records) throws IOException {
        replace(directory, records.getFirst().header().index(), rowsOf(records));
    }

    /** For a segment without holes. */
    public static void replace(Path directory, SegmentScan scan) throws IOException {
        replace(directory, scan.table().segment().firstIndex(), scan.digestRows());
    }

    /** For a segment that moves from one folder to the other. */
    public static void copy(Path from, Path to, long firstIndex, long lastIndex) throws IOException {
        replace(to, firstIndex, EntryDigests.rowsIn(from, firstIndex, lastIndex));
    }

    /** Must be durable before other entries take those places, or the old rows would condemn them. */
    public static void dropAfter(Path directory, long index) throws IOException {
        Path path = EntryDigests.fileIn(directory);
        // A full disk may have no room even for an empty file.
        if (!Files.exists(path)) return;
        try (var file = Disk.openForWriting(path)) {
            long end = Math.min(file.size(), EntryDigests.offsetOf(index + 1));
            // The next row goes into the same sector.
            BadSectors.clear(path, file, Math.max(0, end - 1), end);
            Disk.truncate(file, end);
            Disk.syncOnce(() -> file.force(true));
        }
    }

    private static void replace(Path directory, long firstIndex, byte[] rows) throws IOException {
        Path path = EntryDigests.fileIn(directory);
        long offset = EntryDigests.offsetOf(firstIndex);
        Disk.unlessFull(() -> {
            try (var file = Disk.openForWriting(path)) {
                BadSectors.clear(path, file, offset, offset + rows.length);
                Disk.write(file, offset, rows);
                Disk.syncOnce(() -> file.force(false));
            }
        });
    }

    private static byte[] rowsOf(List<LogRecord> records) {
        var rows = ByteBuffer.allocate(records.size() * EntryDigests.ROW_BYTES);
        for (LogRecord record : records) rows.put(EntryDigests.rowOf(record.header()));
        return rows.array();
    }
}

package io.kestrel.log.repair;

import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentRewrite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/**
 * Writes into the middle of a segment so that it is all or nothing: the bytes go into a synced note first, and a start
 * that finds the note writes them again.
 */
public final class RedoRecord {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 3 * Long.BYTES;

    private final Path directory;
    private final Path path;
    private final CheckedFile note;

    public RedoRecord(Path directory) {
        this.directory = directory;
        this.path = directory.resolve("redo");
        this.note = new CheckedFile(path, FORMAT_VERSION);
    }

    /** Returns once the bytes are synced. */
    void write(Segment segment, long offset, byte[] bytes) throws IOException {
        var content = ByteBuffer.allocate(HEADER_BYTES + bytes.length)
                .putLong(segment.firstIndex())
                .putLong(segment.firstPosition());
        try {
            note.write(content.putLong(offset).put(bytes).array());
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        apply(segment, offset, bytes);
    }

    public void finishAnyBegun() throws IOException {
        byte[] content;
        try {
            content = note.readIfShaped(RedoRecord::beginsWithARecord).orElse(null);
        } catch (DamagedFileException e) {
            // Whatever it left half written is damage like any other.
            note.discardDamaged();
            return;
        }
        if (content == null) return;
        var in = ByteBuffer.wrap(content);
        var segment = new Segment(in.getLong(), in.getLong());
        Disk.unlessFull(() -> apply(segment, in.getLong(), Arrays.copyOfRange(content, HEADER_BYTES, content.length)));
    }

    /** A header's checksum holds only at the offset for which it was written. */
    private static boolean beginsWithARecord(byte[] content) {
        return content.length >= HEADER_BYTES + RecordHeader.BYTES
                && RecordHeader.decode(content, HEADER_BYTES, Bytes.getLong(content, 2 * Long.BYTES)) != null;
    }

    /** The note never outlives a full disk: once the log had moved on, its bytes would be stale. */
    private void apply(Segment segment, long offset, byte[] bytes) throws IOException {
        boolean written = Disk.unlessFull(() -> {
            SegmentRewrite.decompress(directory, segment);
            try (var file = Disk.openForWriting(segment.file(directory))) {
                BadSectors.clear(segment.file(directory), file, offset, offset + bytes.length);
                Disk.write(file, offset, bytes);
                Disk.syncOnce(() -> file.force(true));
            }
        });
        Disk.syncOnce(() -> {
            Disk.syncDirectory(directory);
            Files.delete(path);
            Disk.syncDirectory(directory);
        });
        if (!written) throw new IOException("No space left to write into " + segment.file(directory));
    }
}

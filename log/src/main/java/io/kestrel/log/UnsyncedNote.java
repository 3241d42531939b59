package io.kestrel.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Names bytes that the page cache shows as written but the disk may lack, because their sync failed or a repair was
 * killed before it. The next start writes them again. The note matters only while that cache lives, so it needs no
 * sync itself, which a failing disk might refuse.
 */
final class UnsyncedNote {
    private static final int BYTES = Integer.BYTES + 4 * Long.BYTES;

    private final Path directory;
    private final Path path;

    private UnsyncedNote(Path directory, String name) {
        this.directory = directory;
        this.path = directory.resolve(name);
    }

    static UnsyncedNote ofTail(Path directory) {
        return new UnsyncedNote(directory, "unsynced.tail");
    }

    static UnsyncedNote ofRepair(Path directory) {
        return new UnsyncedNote(directory, "unsynced.repair");
    }

    void write(Segment segment, long from, long to) throws IOException {
        var out = ByteBuffer.allocate(BYTES)
                .putInt(0)
                .putLong(segment.firstIndex())
                .putLong(segment.firstPosition());
        byte[] bytes = out.putLong(from).putLong(to).array();
        Bytes.putInt(bytes, 0, Bytes.checksum(bytes, Integer.BYTES, BYTES));
        try (var file = Disk.openForWriting(path)) {
            Disk.write(file, 0, bytes);
        }
    }

    /** Runs the sync of those bytes, and leaves the note if it fails. */
    void unlessSynced(Segment segment, long from, long to, Disk.Action sync) throws IOException {
        try {
            sync.run();
        } catch (IOException failure) {
            try {
                write(segment, from, to);
            } catch (IOException alsoFailed) {
                failure.addSuppressed(alsoFailed);
            }
            throw failure;
        }
    }

    /** The caller syncs the folder. */
    void remove() throws IOException {
        Files.deleteIfExists(path);
    }

    void carryOut() throws IOException {
        if (!Files.exists(path)) return;
        byte[] bytes = Files.readAllBytes(path);
        if (bytes.length == BYTES && CheckedFile.isIntact(bytes)) {
            var in = ByteBuffer.wrap(bytes, Integer.BYTES, BYTES - Integer.BYTES);
            Path segment = new Segment(in.getLong(), in.getLong()).file(directory);
            if (Files.exists(segment)) writeAgain(segment, in.getLong(), in.getLong());
        }
        remove();
    }

    private static void writeAgain(Path segment, long from, long to) throws IOException {
        try (var file = Disk.openForWriting(segment)) {
            Disk.unlessFull(() -> Disk.writeAgain(file, from, Math.min(to, file.size())));
            file.force(true);
        }
    }
}

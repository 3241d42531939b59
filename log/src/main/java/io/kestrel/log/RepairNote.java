package io.kestrel.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Names the segment that a repair is writing. If the process dies before the sync, the page cache makes the segment
 * look whole while the disk still holds the damage, so the next start finishes the job.
 */
final class RepairNote {
    private static final int FORMAT_VERSION = 1;

    private final Path directory;
    private final Path path;

    RepairNote(Path directory) {
        this.directory = directory;
        this.path = directory.resolve("repairing");
    }

    void begin(Segment segment) {
        var content = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(segment.firstIndex())
                .putLong(segment.firstPosition());
        new CheckedFile(path, FORMAT_VERSION).write(content.array());
    }

    void end() throws IOException {
        Files.deleteIfExists(path);
    }

    void finishAnyBegun() throws IOException {
        if (!Files.exists(path)) return;
        Optional<Path> begun = read().map(segment -> segment.file(directory)).filter(Files::exists);
        if (begun.isPresent()) {
            try (var file = Disk.openForWriting(begun.get())) {
                Disk.writeAgain(file, 0, file.size());
                file.force(true);
            }
        }
        end();
    }

    private Optional<Segment> read() {
        try {
            return new CheckedFile(path, FORMAT_VERSION)
                    .read()
                    .map(ByteBuffer::wrap)
                    .map(in -> new Segment(in.getLong(), in.getLong()));
        } catch (DamagedFileException e) {
            return Optional.empty();
        }
    }
}

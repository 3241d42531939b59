package io.kestrel.index.rocks;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Which bytes a file has.
 *
 * @param modifiedNanos spares reading a file that nobody has written to. What a disk changes by itself fails the file's checksums.
 */
record FileFingerprint(long bytes, long hash, long modifiedNanos) {
    private static final int BUFFER_BYTES = 64 << 10;

    /** Reads all of it. */
    static FileFingerprint of(Path file) throws IOException {
        long modified = Files.getLastModifiedTime(file).to(TimeUnit.NANOSECONDS);
        // A change that keeps a file's own CRC-32C right may keep that of the whole file too.
        var high = new CRC32();
        var low = new CRC32C();
        byte[] buffer = new byte[BUFFER_BYTES];
        long bytes = 0;
        try (FileChannel channel = FileChannel.open(file)) {
            for (int read = buffer.length; read == buffer.length; bytes += read) {
                read = Disk.read(channel, bytes, buffer, 0);
                high.update(buffer, 0, read);
                low.update(buffer, 0, read);
            }
        }
        return new FileFingerprint(bytes, (high.getValue() << Integer.SIZE) | low.getValue(), modified);
    }

    boolean isOfUntouched(Path file) throws IOException {
        BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
        return now.size() == bytes && now.lastModifiedTime().to(TimeUnit.NANOSECONDS) == modifiedNanos;
    }

    boolean hasTheBytesOf(FileFingerprint other) {
        return bytes == other.bytes && hash == other.hash;
    }
}

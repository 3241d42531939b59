package io.kestrel.log.write;

import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Remembers across restarts that synced entries were given up, until the node has been confirmed again. */
public final class DataLossMarker {
    private static final int FORMAT_VERSION = 1;

    private final Path directory;
    private final Path path;
    private final CheckedFile file;

    public DataLossMarker(Path directory) {
        this.directory = directory;
        this.path = directory.resolve("lost");
        this.file = new CheckedFile(path, FORMAT_VERSION);
    }

    /** The last entry that was given up, or 0. */
    public long read() {
        try {
            return readIntact();
        } catch (DamagedFileException e) {
            return Long.MAX_VALUE;
        }
    }

    public void write(long lostThroughIndex) {
        byte[] content = ByteBuffer.allocate(Long.BYTES)
                .putLong(Math.max(read(), lostThroughIndex))
                .array();
        if (isDamaged()) file.replaceDamaged(content);
        else file.write(content);
    }

    public void clear() throws IOException {
        if (isDamaged()) file.discardDamaged();
        if (Files.deleteIfExists(path)) Disk.syncDirectory(directory);
    }

    private boolean isDamaged() {
        try {
            readIntact();
            return false;
        } catch (DamagedFileException _) {
            return true;
        }
    }

    private long readIntact() {
        return file.readIfShaped(content -> content.length == Long.BYTES)
                .map(content -> Bytes.getLong(content, 0))
                .orElse(0L);
    }
}

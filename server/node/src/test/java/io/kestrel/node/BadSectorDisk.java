package io.kestrel.node;

import io.kestrel.disks.DiskHealth;
import io.kestrel.log.io.BadSectors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A disk on which the first sector of one file cannot be read. As on a real one, the sector goes with the file when that is
 * renamed, a write to a part of it fails, and one that covers it makes it good.
 */
final class BadSectorDisk implements DiskHealth {
    /** Every file that has been written, however briefly it was there. */
    final Set<Path> written = ConcurrentHashMap.newKeySet();

    /** A second name of the file, which also keeps its inode from being used again. */
    private volatile @Nullable Path link;

    void spoil(Path file, Path secondName) throws IOException {
        Files.deleteIfExists(secondName);
        link = Files.createLink(secondName, file);
    }

    void mend() {
        link = null;
    }

    boolean isSpoilt(Path file) throws IOException {
        try {
            return link instanceof Path spoilt && Files.isSameFile(file, spoilt);
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    @Override
    public void beforeReadingRange(Path file, long from, long to) throws IOException {
        if (from < Math.min(to, BadSectors.BYTES) && isSpoilt(file)) throw new IOException("Input/output error");
    }

    @Override
    public void beforeWritingRange(Path file, long from, long to) throws IOException {
        written.add(file);
        if (from >= BadSectors.BYTES || !isSpoilt(file)) return;
        if (from > 0 || to < Math.min(BadSectors.BYTES, Files.size(file))) throw new IOException("Input/output error");
        mend();
    }
}

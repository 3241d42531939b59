package io.kestrel.log.backup;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;

/**
 * What a backup holds. Every hash covers all batches before it, so {@code saved} vouches for every file.
 *
 * @param saved the end of the files that are synced and checked
 * @param finishedAt the head of the last run that ran to its end, or -1. It differs from {@code saved} only after an interruption.
 * @param running set before a run fetches anything, and cleared when it has all
 */
public record BackupManifest(UUID history, ChainHead saved, long finishedAt, boolean running) {
    private static final int FORMAT_VERSION = 1;

    static Optional<BackupManifest> readFrom(Path folder) {
        try {
            return file(folder)
                    .read()
                    .map(ByteBuffer::wrap)
                    .map(in -> new BackupManifest(
                            new UUID(in.getLong(), in.getLong()), ChainHead.readFrom(in), in.getLong(), in.get() != 0));
        } catch (DamagedFileException _) {
            throw new BackupException(
                    "The manifest in %s is damaged. Take a new backup in another folder. 'kestrel restore --through POSITION' works without it."
                            .formatted(folder));
        }
    }

    static CheckedFile file(Path folder) {
        return new CheckedFile(folder.resolve("manifest"), FORMAT_VERSION);
    }
}

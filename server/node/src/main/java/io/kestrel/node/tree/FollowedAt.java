package io.kestrel.node.tree;

import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Tells a promotion when a read replica last had all that a leader had committed. It lies beside the {@link ReplicaRecord}, to which
 * the previous release can read no addition.
 */
public record FollowedAt(Path folder) {
    private static final int FORMAT_VERSION = 1;
    private static final int BYTES = 2 * Long.BYTES;

    /** Null if it is missing or damaged, or a log that ends at this position has lost some of what it had then. */
    public @Nullable Instant readFor(long position) {
        try {
            return file().readIfShaped(bytes -> bytes.length == BYTES)
                    .map(ByteBuffer::wrap)
                    .filter(in -> in.getLong(Long.BYTES) <= position)
                    .map(in -> Instant.ofEpochMilli(in.getLong(0)))
                    .orElse(null);
        } catch (DamagedFileException _) {
            return null;
        }
    }

    /** On a full disk the earlier time stays, which can only have a promotion refused. */
    public void write(Instant time, long position) {
        try {
            file().write(ByteBuffer.allocate(BYTES)
                    .putLong(time.toEpochMilli())
                    .putLong(position)
                    .array());
        } catch (UncheckedIOException failure) {
            if (!(failure.getCause() instanceof IOException cause && Disk.isFull(cause))) throw failure;
        }
    }

    private CheckedFile file() {
        return new CheckedFile(folder.resolve(RestoreMark.FOLLOWED_AT), FORMAT_VERSION);
    }
}

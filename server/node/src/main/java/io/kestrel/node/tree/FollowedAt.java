package io.kestrel.node.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/**
 * Tells a promotion when a read replica last had all that a leader had committed. It lies beside the {@link ReplicaRecord}, to which
 * the previous release can read no addition.
 */
public record FollowedAt(Path folder) {
    private static final int FORMAT_VERSION = 1;

    /** Null if it is missing or damaged. */
    public @Nullable Instant read() {
        try {
            return file().readIfShaped(_ -> true)
                    .map(bytes -> Instant.parse(new String(bytes, UTF_8)))
                    .orElse(null);
        } catch (DamagedFileException | DateTimeParseException _) {
            return null;
        }
    }

    /** On a full disk the earlier time stays, which can only have a promotion refused. */
    public void write(Instant time) {
        try {
            file().write(time.toString().getBytes(UTF_8));
        } catch (UncheckedIOException failure) {
            if (!(failure.getCause() instanceof IOException cause && Disk.isFull(cause))) throw failure;
        }
    }

    private CheckedFile file() {
        return new CheckedFile(folder.resolve(RestoreMark.FOLLOWED_AT), FORMAT_VERSION);
    }
}

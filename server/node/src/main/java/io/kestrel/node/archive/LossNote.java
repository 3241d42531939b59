package io.kestrel.node.archive;

import io.kestrel.archive.ArchiveEnd;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code behind-archive}, in which a voter keeps the proof that its history has lost entries. The archive may be out of
 * reach at the next start, or the setting changed.
 */
final class LossNote {
    private static final int HISTORY_BYTES = 2 * Long.BYTES;

    /** Stands for a note that was damaged. No log ever comes so far, so it binds this voter, and is no proof for any other. */
    static final ArchiveEnd UNREADABLE = new ArchiveEnd(ArchiveReader.START, Long.MAX_VALUE);

    private static final int FORMAT_VERSION = 1;

    private final Path path;
    private final CheckedFile file;

    LossNote(Path dataFolder) {
        path = dataFolder.toAbsolutePath().resolve("behind-archive");
        file = new CheckedFile(path, FORMAT_VERSION);
    }

    /** Null unless a loss was proved in this very history. The note of an earlier one goes, since it could only be damaged. */
    @Nullable
    ArchiveEnd read(UUID history) {
        try {
            if (!(file.readIfShaped(found -> fills(found, found.length)).orElse(null) instanceof byte[] content))
                return null;
            var in = ByteBuffer.wrap(content);
            if (new UUID(in.getLong(), in.getLong()).equals(history)) return ArchiveEnd.readFrom(in);
        } catch (DamagedFileException _) {
            return replaceDamaged(history);
        }
        remove();
        return null;
    }

    private ArchiveEnd replaceDamaged(UUID history) {
        file.replaceDamaged(encode(history, UNREADABLE));
        return UNREADABLE;
    }

    void write(UUID history, ArchiveEnd proof) {
        file.write(encode(history, proof));
    }

    /** As it is stored, and as it is shown to the other voters. */
    static byte[] encode(UUID history, ArchiveEnd proof) {
        var out = ByteBuffer.allocate(HISTORY_BYTES + proof.bytes())
                .putLong(history.getMostSignificantBits())
                .putLong(history.getLeastSignificantBits());
        return proof.writeTo(out).array();
    }

    /** Whether the first so many bytes are exactly one note. */
    static boolean fills(byte[] bytes, int length) {
        return ArchiveEnd.fills(bytes, HISTORY_BYTES, length);
    }

    void remove() {
        try {
            if (Files.deleteIfExists(path)) Disk.syncOnce(() -> Disk.syncDirectory(path.resolveSibling(".")));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + path, e);
        }
    }
}

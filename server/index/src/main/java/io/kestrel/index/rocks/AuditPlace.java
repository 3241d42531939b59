package io.kestrel.index.rocks;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * How far an audit has come. Without this file it begins again. It names the index and the kind of audit, and it goes whenever the
 * {@link CheckedMark} changes, or a start finds tables that it does not know.
 */
public final class AuditPlace {
    private static final String NAME = "audit-place";

    /** They check different things, so none goes on from another's place. */
    public enum Kind {
        UNCHECKED,
        DISPUTED,
        BACKGROUND
    }

    private final CheckedFile file;
    private final long owner;

    public AuditPlace(Path folder, Kind kind) {
        file = new CheckedFile(folder.resolve(NAME), 1);
        owner = ContentDigest.join(ContentDigest.ofBytes(identityIn(folder)), kind.ordinal());
    }

    /** RocksDB draws it for each new database. */
    private static byte[] identityIn(Path folder) {
        try {
            return Files.readAllBytes(folder.resolve("IDENTITY"));
        } catch (IOException _) {
            return ByteBuffer.allocate(Long.BYTES).putLong(System.nanoTime()).array();
        }
    }

    /** No bytes if there is none that can be used. */
    public byte[] read() {
        try {
            return file.read()
                    .filter(saved ->
                            saved.length >= Long.BYTES && ByteBuffer.wrap(saved).getLong() == owner)
                    .map(saved -> Arrays.copyOfRange(saved, Long.BYTES, saved.length))
                    .orElse(new byte[0]);
        } catch (DamagedFileException | StartupException _) {
            return new byte[0];
        }
    }

    /** Unless there is a shortage. */
    public void write(byte[] place) {
        try {
            file.write(ByteBuffer.allocate(Long.BYTES + place.length)
                    .putLong(owner)
                    .put(place)
                    .array());
        } catch (UncheckedIOException e) {
            if (Disk.hasFailed(e)) throw e;
        }
    }

    static boolean isIn(Path folder) {
        return Files.exists(folder.resolve(NAME));
    }

    static void dropFrom(Path folder) throws IOException {
        Disk.deleteTree(folder.resolve(NAME));
    }
}

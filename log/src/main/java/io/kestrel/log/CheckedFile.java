package io.kestrel.log;

import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/**
 * A small file that is checksummed, versioned and replaced as a whole: after a crash it holds the old content or
 * the new. Its layout is {@code checksum:4 version:4 content}.
 */
public final class CheckedFile {
    private static final int HEADER_BYTES = 8;

    private final Path file;
    private final int version;

    public CheckedFile(Path file, int version) {
        this.file = file.toAbsolutePath();
        this.version = version;
    }

    /**
     * Empty if there is no such file.
     *
     * @throws DamagedFileException if it fails its checksum
     * @throws StartupException if another version of Kestrel wrote it
     */
    public Optional<byte[]> read() {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(file);
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
        if (!isIntact(bytes)) throw new DamagedFileException(file);
        int found = Bytes.getInt(bytes, Integer.BYTES);
        if (found != version) {
            throw new StartupException(
                    "%s has format version %d, but this Kestrel reads version %d. Run the release that wrote it."
                            .formatted(file, found, version));
        }
        return Optional.of(Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
    }

    /** Returns once the new content would survive a power loss. */
    public void write(byte[] content) {
        byte[] bytes = ByteBuffer.allocate(HEADER_BYTES + content.length)
                .putInt(0)
                .putInt(version)
                .put(content)
                .array();
        Bytes.putInt(bytes, 0, Bytes.checksum(bytes, Integer.BYTES, bytes.length));
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        try {
            try (var channel = Disk.openForWriting(draft)) {
                channel.truncate(0);
                Disk.write(channel, 0, bytes);
                Disk.syncOnce(() -> channel.force(true));
            }
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE, StandardCopyOption.REPLACE_EXISTING);
            Disk.syncOnce(() -> Disk.syncDirectory(directory()));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }

    /** Moves the file into the folder {@code damaged} beside it, and returns where it now is. */
    public Path setAside() {
        try {
            return new Quarantine(directory()).move(file);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot set aside " + file, e);
        }
    }

    /** Whether these are the bytes of a checked file, of whatever version. */
    public static boolean isIntact(byte[] bytes) {
        return bytes.length >= HEADER_BYTES
                && Bytes.getInt(bytes, 0) == Bytes.checksum(bytes, Integer.BYTES, bytes.length);
    }

    private Path directory() {
        return Objects.requireNonNull(file.getParent());
    }
}

package io.kestrel.log.io;

import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file that is checksummed, versioned and replaced as a whole: after a crash it holds the old content or
 * the new. Its layout is {@code checksum:4 version:4 content}.
 */
public final class CheckedFile {
    private static final Logger LOG = LoggerFactory.getLogger(CheckedFile.class);
    private static final int HEADER_BYTES = 8;

    /**
     * The highest version that any checked file has. A release that changes the layout of one must go beyond it, since up to here
     * a version may be that of another file.
     */
    private static final int HIGHEST_VERSION = 2;

    private final Path file;
    private final int version;
    private final IntSupplier writtenVersion;

    /** The content last read or written. */
    private byte @Nullable [] known;

    private int knownVersion;

    /** @param version the one that is written. Earlier ones are read too, so each may only add to the end of the last. */
    public CheckedFile(Path file, int version) {
        this(file, version, () -> version);
    }

    /** @param writtenVersion may be an earlier one, while a release that reads no more must still be able to open the file */
    public CheckedFile(Path file, int version, IntSupplier writtenVersion) {
        this.file = file.toAbsolutePath();
        this.version = version;
        this.writtenVersion = writtenVersion;
    }

    /**
     * Empty if there is no such file.
     *
     * @throws DamagedFileException if it fails its checksum
     * @throws StartupException if a later release wrote it
     */
    public Optional<byte[]> read() {
        return read(_ -> true, version);
    }

    /**
     * For a file among others. A checksum is right wherever its bytes land, so only its version and its shape tell a file from
     * one that a misdirected write has put in its place.
     *
     * @throws DamagedFileException also if it is another file
     */
    public Optional<byte[]> readIfShaped(Predicate<byte[]> hasItsShape) {
        return read(hasItsShape, Math.max(version, HIGHEST_VERSION));
    }

    private synchronized Optional<byte[]> read(Predicate<byte[]> hasItsShape, int highestKnownVersion) {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(file);
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            if (Disk.isUnreadable(e)) throw new DamagedFileException(file);
            throw new UncheckedIOException("cannot read " + file, e);
        }
        if (!isIntact(bytes)) throw new DamagedFileException(file);
        int found = Bytes.getInt(bytes, Integer.BYTES);
        if (found > highestKnownVersion) {
            throw new StartupException(
                    "%s has format version %d, but this Kestrel reads up to version %d. Run the release that wrote it."
                            .formatted(file, found, version));
        }
        byte[] content = Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
        if (found < 1 || found > version || !hasItsShape.test(content)) throw new DamagedFileException(file);
        known = content;
        knownVersion = found;
        return Optional.of(known);
    }

    /** Returns once the new content would survive a power loss. */
    public synchronized void write(byte[] content) {

        int written = writtenVersion.getAsInt();
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        try {
            try (var channel = Disk.openForWriting(draft)) {
                Disk.truncate(channel, 0);
                Disk.write(channel, 0, encode(content, written));
                Disk.syncOnce(() -> channel.force(true));
            }
            Disk.rename(draft, file);
            known = content;
            knownVersion = written;
            Disk.syncDirectory(directory());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }

    /**
     * Much quicker than {@link #write} on a busy disk, because it changes no name or size. But a power loss meanwhile can
     * leave the file damaged, so it suits only content of which there is a second copy.
     */
    public synchronized void overwrite(byte[] content) {
        int written = writtenVersion.getAsInt();
        byte[] bytes = encode(content, written);
        try {
            if (!Files.exists(file)) {
                write(content);
                return;
            }
            boolean changesSize = Files.size(file) != bytes.length;
            if (changesSize && writeIfThereIsRoom(content)) return;
            try (var channel = Disk.openForWriting(file)) {
                Disk.write(channel, 0, bytes);
                if (changesSize) Disk.truncate(channel, bytes.length);
                known = content;
                knownVersion = written;
                Disk.syncOnce(() -> channel.force(false));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }

    /** A draft needs a block of its own, while the file's block has room to spare. */
    private boolean writeIfThereIsRoom(byte[] content) {
        try {
            write(content);
            return true;
        } catch (UncheckedIOException e) {
            if (Disk.hasFailed(e) || !Disk.isFull(Objects.requireNonNull(e.getCause()))) throw e;
            return false;
        }
    }

    /** Moves the file into the folder {@code damaged} beside it, and returns where it now is. */
    public synchronized Path setAside() {
        known = null;
        try {
            return new Quarantine(directory()).move(file);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot set aside " + file, e);
        }
    }

    /** The same for a file that can be done without, and says so. */
    public void discardDamaged() {
        LOG.warn("{} was damaged, and is now {}. Check this disk.", file, setAside());
    }

    /** Keeps a copy of the damaged bytes, and says so. The file is never absent meanwhile, since that may mean something else. */
    public synchronized void replaceDamaged(byte[] content) {
        try {
            new Quarantine(directory()).copy(file, 0, Long.MAX_VALUE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot set aside " + file, e);
        }
        write(content);
        LOG.warn("{} was damaged or missing, and has been written again. Check this disk.", file);
    }

    /** If the file no longer holds what was last read or written, puts that back, and says so. */
    public synchronized Optional<String> mend() {
        byte[] expected = known;
        if (expected == null) return Optional.empty();
        try {
            if (holds(encode(expected, knownVersion))) return Optional.empty();
            new Quarantine(directory()).copy(file, 0, Long.MAX_VALUE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot check " + file, e);
        }
        write(expected);
        return Optional.of(file + " was damaged or missing, and has been written again");
    }

    /** Whether these are the bytes of a checked file, of whatever version. */
    public static boolean isIntact(byte[] bytes) {
        return bytes.length >= HEADER_BYTES
                && Bytes.getInt(bytes, 0) == Bytes.checksum(bytes, Integer.BYTES, bytes.length);
    }

    private boolean holds(byte[] bytes) throws IOException {
        try {
            return Arrays.equals(Files.readAllBytes(file), bytes);
        } catch (IOException e) {
            if (e instanceof NoSuchFileException || Disk.isUnreadable(e)) return false;
            throw e;
        }
    }

    private static byte[] encode(byte[] content, int version) {
        byte[] bytes = ByteBuffer.allocate(HEADER_BYTES + content.length)
                .putInt(0)
                .putInt(version)
                .put(content)
                .array();
        Bytes.putInt(bytes, 0, Bytes.checksum(bytes, Integer.BYTES, bytes.length));
        return bytes;
    }

    @Override
    public String toString() {
        return file.toString();
    }

    private Path directory() {
        return Objects.requireNonNull(file.getParent());
    }
}

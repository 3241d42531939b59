package io.kestrel.cli.credentials;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/** Writes files that appear whole, and that only their owner could ever read. */
final class PrivateFiles {
    private PrivateFiles() {}

    static void write(Path file, String text) throws IOException {
        write(file, text.getBytes(StandardCharsets.UTF_8));
    }

    static void write(Path file, byte[] content) throws IOException {
        Path dir = createFolderOf(file);
        // A temporary file is private from the start.
        Path draft = Files.createTempFile(dir, ".draft", "");
        try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
            ByteBuffer bytes = ByteBuffer.wrap(content);
            while (bytes.hasRemaining()) channel.write(bytes);
            if (Files.exists(file)) copyAccess(file, draft);
            channel.force(true);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            sync(dir);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /**
     * Waits until no other process edits the file, and keeps them out until the channel is closed. The lock is on a sibling
     * that is never removed, since each write replaces the file itself.
     */
    static FileChannel lock(Path file) throws IOException {
        Path sibling = createFolderOf(file).resolve("." + file.getFileName() + ".lock");
        FileChannel channel = FileChannel.open(
                sibling,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            // Otherwise one edit by root would lock the file's owner out. It comes first, as it may drop a lock.
            if (Files.exists(file) && !Files.getOwner(file).equals(Files.getOwner(sibling))) {
                Files.getFileAttributeView(sibling, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
                        .setOwner(Files.getOwner(file));
            }
            channel.lock();
            return channel;
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    /** A new folder is on disk only once the one that holds it has been synced. */
    private static Path createFolderOf(Path file) throws IOException {
        Path dir = Objects.requireNonNull(file.toAbsolutePath().getParent());
        if (Files.isDirectory(dir)) return dir;
        Path parent = createFolderOf(dir);
        Files.createDirectories(dir);
        sync(parent);
        return dir;
    }

    /** Otherwise a token revoked by root would leave a file that the node cannot read, and so stay in force. */
    private static void copyAccess(Path from, Path to) throws IOException {
        PosixFileAttributes old = Files.readAttributes(from, PosixFileAttributes.class);
        PosixFileAttributeView view = Files.getFileAttributeView(to, PosixFileAttributeView.class);
        view.setOwner(old.owner());
        view.setGroup(old.group());
        view.setPermissions(old.permissions());
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}

package io.kestrel.cli.credentials;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.Objects;

/** Writes files that appear whole, and that only their owner could ever read. */
final class PrivateFiles {
    private PrivateFiles() {}

    static void write(Path file, String text) throws IOException {
        Path dir = Objects.requireNonNull(file.toAbsolutePath().getParent());
        Files.createDirectories(dir);
        // A temporary file is private from the start.
        Path draft = Files.createTempFile(dir, ".draft", "");
        try {
            Files.writeString(draft, text);
            if (Files.exists(file)) copyAccess(file, draft);
            sync(draft);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            sync(dir);
        } finally {
            Files.deleteIfExists(draft);
        }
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

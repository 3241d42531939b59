package io.kestrel.log.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which file a name stood for. It avoids asking for the file's times: once those have been seen, Linux stamps the next write
 * exactly, and on some file systems every sync then writes the inode too. See journal/replicate-stage.md.
 */
public final class FileIdentity {
    private final @Nullable Object key;
    private final Libc.@Nullable Inode inode;

    public FileIdentity(Path file) throws IOException {
        inode = Libc.inodeOf(file);
        key = keyOf(file);
    }

    /** False if the name is gone, or is another file's. */
    public boolean isAt(Path file) throws IOException {
        return (inode != null && inode.equals(Libc.inodeOf(file))) || Objects.equals(key, keyOf(file));
    }

    private static @Nullable Object keyOf(Path file) throws IOException {
        try {
            return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        } catch (NoSuchFileException _) {
            return null;
        }
    }
}

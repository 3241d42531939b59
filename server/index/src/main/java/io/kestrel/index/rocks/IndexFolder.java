package io.kestrel.index.rocks;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.Errno;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.stream.Stream;

/** The index's folder: RocksDB's own files, and a sub-folder where new files are written before they are ingested. */
public final class IndexFolder {
    private static final String STAGING = "staging";

    private IndexFolder() {}

    /**
     * RocksDB gets its paths through JNI, whose modified UTF-8 spells such a character otherwise than the file system does.
     *
     * @throws StartupException if the path has a character beyond U+FFFF
     */
    public static void requireUsablePath(Path folder) {
        String path = folder.toAbsolutePath().toString();
        if (path.codePoints().allMatch(Character::isBmpCodePoint)) return;
        throw new StartupException("The path " + path
                + " has an emoji or another character beyond U+FFFF, and the index cannot be opened there. "
                + "The data is not at fault. Rename that folder, or give the whole path of a symbolic link to it.");
    }

    public static void prepare(Path folder) {
        try {
            Files.createDirectories(folder);
            Disk.deleteTree(sibling(folder, ".deleted"));
            if (!Files.exists(folder.resolve("CURRENT")) && holdsTables(folder)) {
                throw new DamagedIndexException("the index in " + folder + " has lost its CURRENT file");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean holdsTables(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.anyMatch(file -> file.toString().endsWith(".sst"));
        }
    }

    /**
     * Ingesting links a staged file into the database before it unlinks it here. After a crash between the two, writing
     * to the old name would overwrite the index itself; so the old names go first.
     */
    public static Path emptyStaging(Path folder) {
        Path staging = staging(folder);
        try {
            Disk.writeOnce(() -> Files.createDirectories(staging));
            try (Stream<Path> files = Files.list(staging)) {
                for (Path file : files.toList()) Disk.writeOnce(() -> Files.delete(file));
            }
            return staging;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Path staging(Path folder) {
        return folder.resolve(STAGING);
    }

    public static void setAside(Path folder) {
        if (!moveOver(folder, sibling(folder, ".damaged"))) new MountedIndex(folder).setAside();
    }

    public static void destroy(Path folder) {
        Path deleted = sibling(folder, ".deleted");
        if (!moveOver(folder, deleted)) new MountedIndex(folder).destroy();
        try {
            Disk.deleteTree(deleted);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A crash half way leaves no index, or one of the two. */
    public static void replace(Path folder, Path replacement) {
        destroy(folder);
        if (Files.exists(folder)) new MountedIndex(folder).fillFrom(replacement);
        else moveOver(replacement, folder);
    }

    /** Returns false if the folder is a mount point. */
    private static boolean moveOver(Path folder, Path target) {
        if (!Files.exists(folder)) return true;
        try {
            Disk.deleteTree(target);
            Files.move(folder, target, StandardCopyOption.ATOMIC_MOVE);
            Disk.syncDirectory(Objects.requireNonNull(folder.toAbsolutePath().getParent()));
            return true;
        } catch (IOException e) {
            if (Errno.EBUSY.isIn(e)) return false;
            throw new UncheckedIOException(e);
        }
    }

    private static Path sibling(Path folder, String suffix) {
        return folder.resolveSibling(folder.getFileName() + suffix);
    }
}

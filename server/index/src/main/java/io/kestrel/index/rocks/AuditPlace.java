package io.kestrel.index.rocks;

import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How far the audit has come that earns the {@link CheckedMark}. Without this file it begins again. */
public final class AuditPlace {
    private static final String NAME = "audit-place";

    private AuditPlace() {}

    /** No bytes if there is none that can be used. */
    public static byte[] in(Path folder) {
        try {
            return fileIn(folder).read().orElse(new byte[0]);
        } catch (DamagedFileException | StartupException _) {
            return new byte[0];
        }
    }

    /** Unless there is a shortage. */
    public static void putIn(Path folder, byte[] place) {
        try {
            fileIn(folder).write(place);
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

    private static CheckedFile fileIn(Path folder) {
        return new CheckedFile(folder.resolve(NAME), 1);
    }
}

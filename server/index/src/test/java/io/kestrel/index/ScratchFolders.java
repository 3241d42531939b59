package io.kestrel.index;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;

/** Folders for simulations, in memory where the system has a place for that, since thousands of runs would wait for their syncs. */
final class ScratchFolders {
    private static final Path MEMORY = Path.of("/dev/shm");
    private static final Path ROOT = createIn(
            MEMORY.toFile().getUsableSpace() > 1L << 30 ? MEMORY : Path.of(System.getProperty("java.io.tmpdir")));
    private static final Cleaner CLEANER = Cleaner.create();

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> delete(ROOT)));
    }

    private ScratchFolders() {}

    static Path lastingAsLongAs(Object owner) {
        Path folder = createIn(ROOT);
        CLEANER.register(owner, () -> delete(folder));
        return folder;
    }

    private static Path createIn(Path parent) {
        try {
            return Files.createTempDirectory(parent, "kestrel-simulation");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static synchronized void delete(Path folder) {
        try {
            Disk.deleteTree(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

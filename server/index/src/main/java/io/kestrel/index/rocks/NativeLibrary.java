package io.kestrel.index.rocks;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads RocksDB's native library. Its own loader leaves a 17 MB copy in the temporary folder until the process exits
 * politely, so every kill leaks one. Ours is deleted as soon as it is loaded.
 */
final class NativeLibrary {
    private static final Logger LOG = LoggerFactory.getLogger(NativeLibrary.class);
    private static final String FOLDER_PREFIX = "kestrel-rocksdb-";
    private static final Duration ABANDONED_AFTER = Duration.ofMinutes(10);

    private static boolean loaded;

    private NativeLibrary() {}

    static synchronized void load() {
        if (loaded) return;
        try (InputStream library =
                RocksDB.class.getResourceAsStream("/" + Environment.getJniLibraryFileName("rocksdb"))) {
            if (library == null || Environment.isWindows()) RocksDB.loadLibrary();
            else loadCopyOf(library);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot unpack RocksDB; point -Djava.io.tmpdir at a folder with 20 MB free", e);
        }
        loaded = true;
    }

    private static void loadCopyOf(InputStream library) throws IOException {
        Path folder = Files.createTempDirectory(FOLDER_PREFIX);
        try {
            Files.copy(library, copyIn(folder));
            RocksDB.loadLibrary(List.of(folder.toString()));
        } finally {
            delete(folder);
        }
        deleteAbandoned(folder.resolveSibling("."));
    }

    /** A process killed during the tenth of a second above does leave its copy. */
    private static void deleteAbandoned(Path temporaryFolder) {
        Instant limit = Instant.now().minus(ABANDONED_AFTER);
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(temporaryFolder, FOLDER_PREFIX + "*")) {
            for (Path folder : folders) {
                if (!Files.isSymbolicLink(folder)
                        && Files.getLastModifiedTime(folder).toInstant().isBefore(limit)) delete(folder);
            }
        } catch (IOException e) {
            LOG.debug("Left an old copy of RocksDB in {}", temporaryFolder, e);
        }
    }

    private static void delete(Path folder) throws IOException {
        Files.deleteIfExists(copyIn(folder));
        Files.deleteIfExists(folder);
    }

    private static Path copyIn(Path folder) {
        // The name that RocksDB.loadLibrary(List) looks for, which is not the one in its jar.
        return folder.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    }
}

package io.kestrel.index.rocks;

import io.kestrel.log.io.NativeFolder;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads RocksDB's native library. Its own loader leaves a 17 MB copy in the temporary folder until the process exits
 * politely, so every kill leaks one. Ours is deleted as soon as it is loaded.
 */
public final class NativeLibrary {
    private static final Logger LOG = LoggerFactory.getLogger(NativeLibrary.class);
    private static final String FOLDER_PREFIX = "kestrel-rocksdb-";
    private static final Duration ABANDONED_AFTER = Duration.ofMinutes(10);
    private static final String RESOURCE = "/" + Environment.getJniLibraryFileName("rocksdb");
    private static final int MOST_TRIES = 5;

    private static boolean loaded;

    private NativeLibrary() {}

    public static synchronized void load() {
        if (loaded) return;
        try {
            if (RocksDB.class.getResource(RESOURCE) == null || Environment.isWindows()) RocksDB.loadLibrary();
            else loadCopy(folder -> RocksDB.loadLibrary(List.of(folder.toString())));
        } catch (IOException | UnsatisfiedLinkError e) {
            throw new StartupException(
                    "RocksDB's native library cannot be loaded: " + e + ". The data is not at fault.", e);
        }
        loaded = true;
    }

    /**
     * The temporary folder is shared, so a copy may be deleted before it is loaded. After a long pause or a step of the
     * clock, it looks abandoned to another node.
     */
    static void loadCopy(Consumer<Path> loadFromFolder) throws IOException {
        for (int tries = 1; ; tries++) {
            Path folder = Files.createTempDirectory(NativeFolder.choose(), FOLDER_PREFIX);
            try (InputStream library = RocksDB.class.getResourceAsStream(RESOURCE)) {
                Files.copy(library, copyIn(folder));
                loadFromFolder.accept(folder);
                deleteAbandoned(folder.resolveSibling("."));
                return;
            } catch (NoSuchFileException | UnsatisfiedLinkError e) {
                if (tries == MOST_TRIES || Files.exists(copyIn(folder))) throw e;
                LOG.info("The copy of RocksDB in {} was deleted, so it is unpacked again.", folder);
            } finally {
                delete(folder);
            }
        }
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

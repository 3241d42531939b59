package io.kestrel.index.rocks;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Finds damage that no question has run into. It opens each file anew, since a cached block would hide a bad one. */
public final class IndexScrubber {
    private final RocksStore database;

    IndexScrubber(RocksStore database) {
        this.database = database;
    }

    List<Long> verifyFileList() {
        verifyManifest();
        return database.call(IndexScrubber::liveFiles);
    }

    long verifyFile(long number) {
        Path file = table(database.folder, number);
        return database.call(rocks -> {
            try {
                SstCheck.verify(file.toString());
                return Files.size(file);
            } catch (IOException compactedAwaySince) {
                return 0L;
            } catch (RocksDBException e) {
                if (liveFiles(rocks).contains(number)) throw e;
                return 0L;
            }
        });
    }

    private static List<Long> liveFiles(RocksDB rocks) {
        return rocks.getLiveFilesMetaData().stream()
                .map(file -> Long.parseLong(file.fileName().replaceAll("\\D", "")))
                .sorted()
                .toList();
    }

    /** RocksDB reads its list of files only when it opens, so damage to that would otherwise wait for a restart. */
    private void verifyManifest() {
        // A read can overlap RocksDB's move to a new manifest, but not twice in a row.
        for (int attempt = 0; attempt < 2; attempt++) {
            if (RocksManifest.isSound(database.folder)) return;
        }
        database.call(_ -> {
            throw new DamagedIndexException(
                    "the manifest of the index in " + database.folder + " is missing or damaged");
        });
    }

    public static void requireSound(Path file) {
        if (!file.toString().endsWith(".sst")) return;
        NativeLibrary.load();
        try {
            SstCheck.verify(file.toString());
        } catch (RocksDBException e) {
            throw new DamagedIndexException(file + ": " + e.getMessage());
        }
    }

    /** For the folder of a node that may have been killed. What RocksDB had not finished writing is no damage. */
    public static List<String> damagedFilesIn(Path folder) {
        if (!Files.isDirectory(folder) || !wasCreated(folder)) return List.of();
        Map<Path, String> damaged = damageIn(folder, () -> {});
        if (!damaged.isEmpty() && !damaged.containsKey(folder)) keepOnlyLiveTables(folder, damaged);
        return describe(damaged);
    }

    /**
     * For a copy, in which every table must be whole.
     *
     * @param beforeEachFile may throw to end this
     */
    public static List<String> damagedFilesIn(Path folder, Runnable beforeEachFile) {
        return Files.isDirectory(folder) ? describe(damageIn(folder, beforeEachFile)) : List.of();
    }

    /** RocksDB writes {@code CURRENT} before any of the others. */
    private static boolean wasCreated(Path folder) {
        try (var files = Files.newDirectoryStream(folder, "{CURRENT,OPTIONS-*,*.sst}")) {
            return files.iterator().hasNext();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A table gets into the manifest only once it is whole, and the next start deletes the others. */
    private static void keepOnlyLiveTables(Path folder, Map<Path, String> damaged) {
        try (var store = RocksStore.readOnly(folder, IndexOptions.SMALL)) {
            damaged.keySet()
                    .retainAll(store.call(IndexScrubber::liveFiles).stream()
                            .map(number -> table(folder, number))
                            .collect(Collectors.toSet()));
        } catch (DamagedIndexException e) {
            damaged.put(folder, String.valueOf(e.getMessage()));
        }
    }

    /** By table. Damage to the manifest is under the folder's own path. */
    private static Map<Path, String> damageIn(Path folder, Runnable beforeEachFile) {
        NativeLibrary.load();
        Map<Path, String> damaged = new LinkedHashMap<>();
        if (!RocksManifest.isSound(folder)) damaged.put(folder, "its manifest is missing or damaged");
        try (var tables = Files.newDirectoryStream(folder, "*.sst")) {
            for (Path table : tables) {
                beforeEachFile.run();
                try {
                    SstCheck.verify(table.toString());
                } catch (RocksDBException e) {
                    damaged.put(table, String.valueOf(e.getMessage()));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return damaged;
    }

    private static List<String> describe(Map<Path, String> damaged) {
        return damaged.entrySet().stream()
                .map(damage -> damage.getKey() + ": " + damage.getValue())
                .toList();
    }

    private static Path table(Path folder, long number) {
        return folder.resolve(String.format(Locale.ROOT, "%06d.sst", number));
    }
}

package io.kestrel.index.rocks;

import io.kestrel.index.api.DamagedIndexException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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
        Path file = database.folder.resolve(String.format(Locale.ROOT, "%06d.sst", number));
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

    public static List<String> damagedFilesIn(Path folder) {
        return damagedFilesIn(folder, () -> {});
    }

    /** @param beforeEachFile may throw to end this */
    public static List<String> damagedFilesIn(Path folder, Runnable beforeEachFile) {
        if (!Files.isDirectory(folder)) return List.of();
        NativeLibrary.load();
        List<String> damaged = new ArrayList<>();
        if (!RocksManifest.isSound(folder)) damaged.add(folder + ": its manifest is missing or damaged");
        try (var tables = Files.newDirectoryStream(folder, "*.sst")) {
            for (Path table : tables) {
                beforeEachFile.run();
                try {
                    SstCheck.verify(table.toString());
                } catch (RocksDBException e) {
                    damaged.add(table + ": " + e.getMessage());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return damaged;
    }
}

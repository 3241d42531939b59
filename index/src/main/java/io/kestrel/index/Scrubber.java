package io.kestrel.index;

import java.util.function.LongConsumer;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Finds damage that no question has run into. It opens each file anew, since a cached block would hide a bad one. */
final class Scrubber {
    private final Database database;

    Scrubber(Database database) {
        this.database = database;
    }

    void verifyFiles(LongConsumer throttle) {
        verifyManifest();
        for (LiveFileMetaData file : database.call(RocksDB::getLiveFilesMetaData)) {
            if (database.call(rocks -> verifyUnlessGone(rocks, file))) throttle.accept(file.size());
        }
    }

    /** RocksDB reads its list of files only when it opens, so damage to that would otherwise wait for a restart. */
    private void verifyManifest() {
        // A read can overlap RocksDB's move to a new manifest, but not twice in a row.
        for (int attempt = 0; attempt < 2; attempt++) {
            if (Manifest.isSound(database.folder)) return;
        }
        database.call(_ -> {
            throw new DamagedIndexException(
                    "the manifest of the index in " + database.folder + " is missing or damaged");
        });
    }

    private boolean verifyUnlessGone(RocksDB rocks, LiveFileMetaData file) throws RocksDBException {
        try (var reader = new SstFileReader(database.settings.scrubbing)) {
            reader.open(file.path() + file.fileName());
            reader.verifyChecksum();
            return true;
        } catch (RocksDBException e) {
            boolean compactedAway = rocks.getLiveFilesMetaData().stream()
                    .noneMatch(live -> live.fileName().equals(file.fileName()));
            if (compactedAway) return false;
            throw e;
        }
    }
}

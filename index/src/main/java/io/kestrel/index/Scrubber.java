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
        for (LiveFileMetaData file : database.call(RocksDB::getLiveFilesMetaData)) {
            if (database.call(rocks -> verifyUnlessGone(rocks, file))) throttle.accept(file.size());
        }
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

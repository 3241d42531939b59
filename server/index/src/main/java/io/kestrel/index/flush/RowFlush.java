package io.kestrel.index.flush;

import io.kestrel.index.encoding.TableRows;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.RowChanges;
import io.kestrel.index.rocks.SortedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.rocksdb.RocksDBException;

/** Writes one memtable's changes to the table, and what they retire. See {@link TableRows}. */
final class RowFlush {
    private RowFlush() {}

    /** Every earlier memtable must have been ingested. */
    static void write(RowChanges changes, IndexFiles files, SortedFile file) throws RocksDBException {
        if (changes.byName().isEmpty()) return;
        byte[] retiredKey = TableRows.retiredKey();
        long retired = TableRows.digestOfEntry(retiredKey, files.read(retiredKey)) + changes.superseded();
        List<Map.Entry<byte[], byte[]>> written = new ArrayList<>();
        for (var change : changes.byName().entrySet()) {
            byte[] stored = files.read(change.getKey());
            retired += TableRows.digestOfEntry(change.getKey(), stored);
            if (change.getValue().length == 0) retired += TableRows.digestOfChange(change.getKey(), TableRows.REMOVED);
            // Most rows come and go within one memtable, and need no tombstone.
            if (change.getValue().length > 0 || stored.length > 0) written.add(change);
        }
        file.put(retiredKey, TableRows.encodeRetired(retired));
        for (var change : written) {
            if (change.getValue().length == 0) file.delete(change.getKey());
            else file.put(change.getKey(), change.getValue());
        }
    }
}

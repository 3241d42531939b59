package io.kestrel.index.flush;

import io.kestrel.index.encoding.TableRows;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.RowChanges;
import io.kestrel.index.rocks.SortedFile;
import java.util.BitSet;
import org.rocksdb.RocksDBException;

/** Writes one memtable's changes to the table, and what they retire. See {@link TableRows}. */
final class RowFlush {
    private RowFlush() {}

    /** Every earlier memtable must have been ingested. */
    static void write(RowChanges changes, IndexFiles files, SortedFile file) throws RocksDBException {
        if (changes.isEmpty()) return;
        byte[] retiredKey = TableRows.retiredKey();
        long retired = TableRows.digestOfEntry(retiredKey, files.read(retiredKey)) + changes.superseded();
        var written = new BitSet();
        int number = 0;
        for (var change : changes.all()) {
            byte[] stored = files.read(change.getKey());
            retired += TableRows.digestOfEntry(change.getKey(), stored);
            if (change.getValue().length == 0) retired += TableRows.digestOfChange(change.getKey(), TableRows.REMOVED);
            // Most rows come and go within one memtable, and need no tombstone.
            written.set(number++, change.getValue().length > 0 || stored.length > 0);
        }
        file.put(retiredKey, TableRows.encodeRetired(retired));
        number = 0;
        for (var change : changes.all()) {
            if (!written.get(number++)) continue;
            if (change.getValue().length == 0) file.delete(change.getKey());
            else file.put(change.getKey(), change.getValue());
        }
    }
}

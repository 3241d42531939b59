package io.kestrel.index.rocks;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ReusedBytes;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;

/**
 * Shows, in one pass over a table, that a look-up reaches each of its entries: through its bounds in the manifest, its filter, its
 * index and its blocks' restarts. A real look-up costs forty times as much, since it asks every sorted run.
 *
 * @param holds for the keys that it {@link #covers}. If not, the table may only be of another layout, and look-ups must decide.
 * @param cuts keys that divide the table into parts for several threads
 */
public record TableProof(boolean holds, List<byte[]> cuts) {
    private static final int ENTRIES_PER_PART = 1 << 16;

    public static boolean covers(byte[] key) {
        return key.length <= FilterHash.MOST_KEY_BYTES;
    }

    /**
     * @param file has passed its checksums
     * @param onProgress may throw to end it
     */
    public static TableProof of(Path folder, LiveFileMetaData file, Runnable onProgress) {
        List<byte[]> cuts = new ArrayList<>(List.of(file.smallestKey()));
        try {
            Path path = Path.of(folder.toString(), file.fileName());
            return new TableProof(TableFile.read(path, table -> walk(table, file, cuts, onProgress)), cuts);
        } catch (DamagedIndexException | RocksDBException | UncheckedIOException notAsExpected) {
            return new TableProof(false, cuts);
        }
    }

    private static boolean walk(TableFile table, LiveFileMetaData file, List<byte[]> cuts, Runnable onProgress)
            throws RocksDBException {
        onProgress.run();
        var entries = TableEntries.askingTheFilter(table);
        if (!Arrays.equals(entries.key(), file.smallestKey())) return false;
        var key = new ReusedBytes();
        for (long count = 1; entries.keyInto(key); entries.next(), count++) {
            if (count % ENTRIES_PER_PART == 0) {
                cuts.add(key.toArray());
                onProgress.run();
            }
        }
        return Arrays.equals(key.toArray(), file.largestKey());
    }
}

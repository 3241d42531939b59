package io.kestrel.index.query;

import io.kestrel.index.api.Row;
import io.kestrel.index.encoding.TableRows;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.Layers;
import io.kestrel.index.memtable.Memtable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads a range of the table: the files, with each memtable's changes laid over them. */
final class RowListing {
    private static final int MOST_PAGE_BYTES = 1 << 20;

    private interface Layer {
        Map.@Nullable Entry<byte[], byte[]> ceiling(byte[] name);
    }

    private final int limit;
    private final List<Row> rows = new ArrayList<>();
    private long bytes;

    private RowListing(int limit) {
        this.limit = limit;
    }

    /** The layers must have been taken before the call, so that the files reach at least as far as they say. */
    static List<Row> list(byte[] fromKey, byte[] beforeKey, int limit, Layers layers, IndexFiles files) {
        var listing = new RowListing(limit);
        byte[] before = TableRows.nameOf(beforeKey);
        for (byte[] from = TableRows.nameOf(fromKey); !listing.isFull() && Arrays.compareUnsigned(from, before) < 0; ) {
            var stored = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
            byte[] end = files.readRange(from, before, limit, MOST_PAGE_BYTES, stored::put);
            List<Layer> oldestFirst = new ArrayList<>();
            oldestFirst.add(stored::ceilingEntry);
            for (Memtable memtable : layers.memtables()) {
                if (!memtable.rows.isEmpty()) oldestFirst.add(memtable.rows::ceiling);
            }
            listing.merge(oldestFirst, from, end);
            from = end;
        }
        return listing.rows;
    }

    private boolean isFull() {
        return rows.size() >= limit || bytes >= MOST_PAGE_BYTES;
    }

    private void merge(List<Layer> oldestFirst, byte[] first, byte[] end) {
        for (byte[] from = first; !isFull(); ) {
            Map.Entry<byte[], byte[]> next = null;
            for (var layer : oldestFirst) {
                Map.Entry<byte[], byte[]> own = layer.ceiling(from);
                if (own != null && (next == null || Arrays.compareUnsigned(own.getKey(), next.getKey()) <= 0))
                    next = own;
            }
            if (next == null || Arrays.compareUnsigned(next.getKey(), end) >= 0) return;
            byte[] passed = next.getKey();
            from = TableRows.successor(passed);
            if (next.getValue().length == 0) continue;
            rows.add(new Row(TableRows.keyOf(passed), next.getValue()));
            bytes += passed.length + next.getValue().length;
        }
    }
}

package io.kestrel.index.memtable;

import io.kestrel.index.encoding.TableRows;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The last change that one memtable makes to each row. One thread adds; readers take no lock. */
public final class RowChanges {
    /** A node of the map, and the headers of two arrays. */
    private static final int ENTRY_BYTES = 80;

    private final ConcurrentSkipListMap<byte[], byte[]> byName = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
    private long superseded;
    private long heapBytes;

    /** Returns what the change adds to the digest. */
    long put(byte[] key, byte[] value) {
        byte[] name = TableRows.nameOf(key);
        byte[] earlier = byName.put(name, value);
        if (earlier != null) superseded += TableRows.digestOfChange(name, earlier);
        heapBytes += earlier == null ? ENTRY_BYTES + name.length + value.length : value.length - earlier.length;
        return TableRows.digestOfChange(name, value);
    }

    /** A value may be {@link TableRows#REMOVED}. */
    public NavigableMap<byte[], byte[]> byName() {
        return byName;
    }

    /** The digest of the changes that later ones in this memtable have replaced. Once it is immutable. */
    public long superseded() {
        return superseded;
    }

    /** The digest of all its changes, as its arrays have them now. Once it is immutable. */
    long digestOfArrays() {
        long sum = superseded;
        for (var change : byName.entrySet()) sum += TableRows.digestOfChange(change.getKey(), change.getValue());
        return sum;
    }

    long heapBytes() {
        return heapBytes;
    }
}

package io.kestrel.index.memtable;

import io.kestrel.index.encoding.TableRows;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The last change that one memtable makes to each row. One thread adds; readers take no lock. */
public final class RowChanges {
    /** A node of the map, and the headers of two arrays. */
    private static final int ENTRY_BYTES = 80;

    private final ConcurrentSkipListMap<byte[], byte[]> byName = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
    private final LongNamedRows longNamed = new LongNamedRows();
    private long superseded;
    private long heapBytes;

    /** Returns what the change adds to the digest. */
    long put(byte[] key, byte[] value) {
        byte[] name = TableRows.nameOf(key);
        byte[] earlier =
                name.length < LongNamedRows.LEAST_NAME_BYTES ? byName.put(name, value) : longNamed.put(name, value);
        if (earlier != null) superseded += TableRows.digestOfChange(name, earlier);
        heapBytes += earlier == null ? ENTRY_BYTES + name.length + value.length : value.length - earlier.length;
        return TableRows.digestOfChange(name, value);
    }

    public boolean isEmpty() {
        return byName.isEmpty() && longNamed.isEmpty();
    }

    /** The first change at or after a name. A value may be {@link TableRows#REMOVED}. */
    public Map.@Nullable Entry<byte[], byte[]> ceiling(byte[] name) {
        Map.Entry<byte[], byte[]> usual = byName.ceilingEntry(name);
        Map.Entry<byte[], byte[]> other = longNamed.isEmpty() ? null : longNamed.ceiling(name);
        return other == null || (usual != null && Arrays.compareUnsigned(usual.getKey(), other.getKey()) < 0)
                ? usual
                : other;
    }

    /** In the order of their names. Once it is immutable. */
    public Iterable<Map.Entry<byte[], byte[]>> all() {
        if (longNamed.isEmpty()) return byName.entrySet();
        return () -> new Iterator<>() {
            private Map.@Nullable Entry<byte[], byte[]> next = ceiling(new byte[0]);

            @Override
            public boolean hasNext() {
                return next != null;
            }

            @Override
            public Map.Entry<byte[], byte[]> next() {
                Map.Entry<byte[], byte[]> change = next;
                if (change == null) throw new NoSuchElementException();
                next = ceiling(TableRows.successor(change.getKey()));
                return change;
            }
        };
    }

    /** The digest of the changes that later ones in this memtable have replaced. Once it is immutable. */
    public long superseded() {
        return superseded;
    }

    /** The digest of all its changes, as its arrays have them now. Once it is immutable. */
    long digestOfArrays() {
        long sum = superseded;
        for (var change : all()) sum += TableRows.digestOfChange(change.getKey(), change.getValue());
        return sum;
    }

    long heapBytes() {
        return heapBytes;
    }
}

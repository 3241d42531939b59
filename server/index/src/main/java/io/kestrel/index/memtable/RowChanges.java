package io.kestrel.index.memtable;

import io.kestrel.index.encoding.Parity;
import io.kestrel.index.encoding.TableRows;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The last change that one memtable makes to each row. One thread adds; readers take no lock. */
public final class RowChanges {
    /** A node of the map, a {@link Change}, and the headers of two arrays. */
    private static final int ENTRY_BYTES = 104;

    /** @param digest of the name and the value, by which a flipped bit in either shows */
    @SuppressWarnings("ArrayRecordComponent")
    private record Change(byte[] value, long digest) {}

    private final ConcurrentSkipListMap<byte[], Change> byName = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
    private final LongNamedRows<Change> longNamed = new LongNamedRows<>();
    private long superseded;
    private long heapBytes;

    /** Returns what the change adds to the digest. */
    long put(byte[] key, byte[] value) {
        byte[] name = TableRows.nameOf(key);
        var change = new Change(value, TableRows.digestOfChange(name, value));
        Change earlier =
                name.length < LongNamedRows.LEAST_NAME_BYTES ? byName.put(name, change) : longNamed.put(name, change);
        if (earlier != null) superseded += earlier.digest;
        heapBytes += earlier == null ? ENTRY_BYTES + name.length + value.length : value.length - earlier.value.length;
        return change.digest;
    }

    public boolean isEmpty() {
        return byName.isEmpty() && longNamed.isEmpty();
    }

    /** The first change at or after a name. A value may be {@link TableRows#REMOVED}. */
    public Map.@Nullable Entry<byte[], byte[]> ceiling(byte[] name) {
        // A search that a changed name has misled ends beside it.
        requireIntact(byName.lowerEntry(name));
        Map.Entry<byte[], Change> usual = requireIntact(byName.ceilingEntry(name));
        Map.Entry<byte[], Change> other = null;
        if (!longNamed.isEmpty()) {
            requireIntact(longNamed.lower(name));
            other = requireIntact(longNamed.ceiling(name));
        }
        Map.Entry<byte[], Change> first =
                other == null || (usual != null && Arrays.compareUnsigned(usual.getKey(), other.getKey()) < 0)
                        ? usual
                        : other;
        return first == null ? null : plain(first);
    }

    private static Map.@Nullable Entry<byte[], Change> requireIntact(Map.@Nullable Entry<byte[], Change> row) {
        if (row != null && TableRows.digestOfChange(row.getKey(), row.getValue().value) != row.getValue().digest)
            throw Parity.flipped();
        return row;
    }

    private static Map.Entry<byte[], byte[]> plain(Map.Entry<byte[], Change> row) {
        return Map.entry(row.getKey(), row.getValue().value);
    }

    /** In the order of their names. Once it is immutable. */
    public Iterable<Map.Entry<byte[], byte[]>> all() {
        if (longNamed.isEmpty())
            return () -> byName.entrySet().stream().map(RowChanges::plain).iterator();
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

package io.kestrel.index.encoding;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.log.batch.ControlRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How the table's rows are stored, and what they add to the {@link ContentDigest}.
 *
 * <p>A batch does not hold the value that it replaces, so it cannot take that out of the digest. Instead each change adds to the
 * digest for good, and the files keep one more number: the sum of the changes that no stored row stands for any more.
 */
public final class TableRows {
    /** Stands for the value of a removed row. No row's is empty. */
    public static final byte[] REMOVED = {};

    /** These sort after the digest, and before all keys of appends. */
    private static final byte[] RETIRED_KEY = {Name.CHECKPOINT, 8};

    private static final byte[] PREFIX = {Name.CHECKPOINT, 9};

    private TableRows() {}

    /** The name under which the files have this row. */
    public static byte[] nameOf(byte[] key) {
        return ByteBuffer.allocate(PREFIX.length + key.length)
                .put(PREFIX)
                .put(key)
                .array();
    }

    public static byte[] keyOf(byte[] name) {
        return Arrays.copyOfRange(name, PREFIX.length, name.length);
    }

    /** The least name after this one. */
    public static byte[] successor(byte[] name) {
        return Arrays.copyOf(name, name.length + 1);
    }

    public static boolean isRow(byte[] name) {
        return name.length > PREFIX.length && name[0] == PREFIX[0] && name[1] == PREFIX[1];
    }

    /** Of setting a row, or of removing it. */
    public static long digestOfChange(byte[] name, byte[] value) {
        return ContentDigest.join(ContentDigest.ofBytes(name), ContentDigest.ofBytes(value));
    }

    /** Zero for a record that changes no row. */
    public static long digestOf(ControlRecord record) {
        if (record instanceof ControlRecord.RowSet(byte[] key, byte[] value)) return digestOfChange(nameOf(key), value);
        return record instanceof ControlRecord.RowRemoved(byte[] key) ? digestOfChange(nameOf(key), REMOVED) : 0;
    }

    /** Whether an entry of the files is a row, or the sum of the retired changes. */
    public static boolean owns(byte[] name) {
        return isRow(name) || Arrays.equals(name, RETIRED_KEY);
    }

    public static boolean owns(ReusedBytes name) {
        return name.array()[0] == PREFIX[0] && owns(name.toArray());
    }

    /** The share in the digest of an entry that it {@link #owns}. An absent one has none. */
    public static long digestOfEntry(byte[] name, byte @Nullable [] value) {
        if (value == null || value.length == 0) return 0;
        if (isRow(name)) return digestOfChange(name, value);
        if (value.length != Long.BYTES) throw new DamagedIndexException("the sum of the retired rows is malformed");
        return ByteBuffer.wrap(value).getLong();
    }

    public static byte[] retiredKey() {
        return RETIRED_KEY.clone();
    }

    public static byte[] encodeRetired(long sum) {
        return ByteBuffer.allocate(Long.BYTES).putLong(sum).array();
    }
}

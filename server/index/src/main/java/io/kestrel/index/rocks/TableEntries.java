package io.kestrel.index.rocks;

import static io.kestrel.index.rocks.TableBlock.require;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.NameHead;
import io.kestrel.index.encoding.ReusedBytes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * All entries of a {@link TableFile}. On its way it requires that a search of the table's index would find each: the keys
 * ascend, and each separator lies between the blocks that it separates.
 */
final class TableEntries implements IndexStore.Entries {
    enum Kind {
        TOMBSTONE,
        VALUE,
        /** To the end of the value that older entries give the key. */
        ADDITION
    }

    /** RocksDB ends each key with what kind of entry it is, and its sequence number. */
    static final int SUFFIX_BYTES = 8;

    private static final VarHandle SUFFIX = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte DELETE = 0;
    private static final byte PUT = 1;
    private static final byte MERGE = 2;
    private static final int WHOLE_INDEX = 0;
    private static final int PARTITIONED_INDEX = 2;

    /** From the top level down. */
    private final TableBlock[] index;
    /** Each reads the blocks that its level lists. */
    private final TableFile.BlockReader[] readers;

    private final TableBlock data = new TableBlock();
    /** The last key or separator. */
    private final ReusedBytes passed = new ReusedBytes();

    private boolean over;

    private final int separatorSuffixBytes;
    private final @Nullable TableFilter filter;

    /** Blocks that end before it are not read. */
    private final byte[] from;

    private Kind kind = Kind.VALUE;
    private long suffix;

    /** Begins at the first key that is not before this one. */
    static TableEntries from(TableFile table, byte[] firstKey) {
        return new TableEntries(table, firstKey, null);
    }

    /** It also requires that each key passes the table's Bloom filter. */
    static TableEntries askingTheFilter(TableFile table) {
        return new TableEntries(table, new byte[0], new TableFilter(table));
    }

    private TableEntries(TableFile table, byte[] from, @Nullable TableFilter filter) {
        this.from = from;
        this.filter = filter;
        separatorSuffixBytes = table.separatorSuffixBytes();
        int type = table.property("rocksdb.block.based.table.index.type");
        require(type == WHOLE_INDEX || type == PARTITIONED_INDEX);
        require(table.property("rocksdb.index.value.is.delta.encoded") == 1);
        index = new TableBlock[type == WHOLE_INDEX ? 1 : 2];
        readers = new TableFile.BlockReader[index.length];
        Arrays.setAll(index, _ -> new TableBlock());
        Arrays.setAll(readers, _ -> table.newReader());
        index[0].over(table.requiredBlock("rocksdb.index"));
        do next();
        while (!over && Arrays.compareUnsigned(passed.array(), 0, passed.length(), from, 0, from.length) < 0);
    }

    @Override
    public void next() {
        int lowest = index.length - 1;
        while (!over && !data.next()) {
            over = !advance(lowest);
            if (!over && !endsTooSoon(index[lowest])) data.over(readers[lowest].blockOf(index[lowest]));
        }
        if (over) return;
        byte[] key = data.key.array();
        int length = data.key.length() - SUFFIX_BYTES;
        kind = switch (key[length]) {
            case DELETE -> Kind.TOMBSTONE;
            case PUT -> Kind.VALUE;
            case MERGE -> Kind.ADDITION;
            default -> throw new DamagedIndexException("a file of the index has an entry of an unknown kind");
        };
        long before = suffix;
        suffix = (long) SUFFIX.get(key, length);
        int order = Arrays.compareUnsigned(passed.array(), 0, passed.length(), key, 0, length);
        // A merge of an earlier release may have kept several entries of a key, newest first, for a snapshot.
        require(order < 0 || (order == 0 && suffix < before));
        passed.set(key, 0, length);
        require(filter == null || filter.passes(passed));
    }

    private boolean endsTooSoon(TableBlock separator) {
        int length = Math.max(0, separator.key.length() - separatorSuffixBytes);
        return Arrays.compareUnsigned(separator.key.array(), 0, length, from, 0, from.length) < 0;
    }

    boolean isOver() {
        return over;
    }

    Kind kind() {
        return kind;
    }

    int compareKeyTo(ReusedBytes key) {
        return Arrays.compareUnsigned(passed.array(), 0, passed.length(), key.array(), 0, key.length());
    }

    int compareKeyTo(TableEntries other) {
        return compareKeyTo(other.passed);
    }

    /** See {@link NameHead#word}. */
    long wordOfKey(int from) {
        return NameHead.word(passed.array(), from, passed.length());
    }

    int valueBytes() {
        return data.valueBytes();
    }

    /** Whether the other's whole value lies at this offset of this one's. */
    boolean hasValueOf(TableEntries other, int offset) {
        return data.hasValueOf(other.data, offset);
    }

    /** Passes the separator that this level is at, if it has begun, and moves it to its next block. */
    private boolean advance(int level) {
        TableBlock entry = index[level];
        if (entry.key.length() > 0) {
            int order = entry.compareTo(passed, separatorSuffixBytes);
            require(order >= 0);
            // No entry may then have the separator's key.
            if (order > 0 || separatorSuffixBytes == 0) suffix = 0;
            passed.set(entry.key.array(), 0, entry.key.length() - separatorSuffixBytes);
        }
        while (!entry.nextBlock()) {
            if (level == 0 || !advance(level - 1)) return false;
            if (!endsTooSoon(index[level - 1])) entry.over(readers[level - 1].blockOf(index[level - 1]));
        }
        require(entry.key.length() > 0);
        return true;
    }

    @Override
    public byte @Nullable [] key() {
        return over ? null : passed.toArray();
    }

    @Override
    public boolean keyInto(ReusedBytes key) {
        if (!over) key.set(passed.array(), 0, passed.length());
        return !over;
    }

    @Override
    public byte[] value() {
        var value = new ReusedBytes();
        valueInto(value);
        return value.toArray();
    }

    @Override
    public void valueInto(ReusedBytes value) {
        data.valueInto(value);
    }

    @Override
    public MemorySegment largeValue(Arena arena) {
        var value = MemorySegment.ofBuffer(data.value());
        return arena.allocate(value.byteSize()).copyFrom(value);
    }
}

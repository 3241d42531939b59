package io.kestrel.index.rocks;

import static io.kestrel.index.rocks.TableBlock.require;

import io.kestrel.index.encoding.ReusedBytes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * All entries of a {@link TableFile}. On its way it requires that a search of the table's index would find each: the keys
 * ascend, and each separator lies between the blocks that it separates.
 */
final class TableEntries implements IndexStore.Entries {
    /** RocksDB ends each key with what kind of entry it is, and its sequence number. */
    private static final int SUFFIX_BYTES = 8;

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

    TableEntries(TableFile table) {
        int type = table.property("rocksdb.block.based.table.index.type");
        require(type == WHOLE_INDEX || type == PARTITIONED_INDEX);
        require(table.property("rocksdb.index.key.is.user.key") == 1);
        require(table.property("rocksdb.index.value.is.delta.encoded") == 1);
        index = new TableBlock[type == WHOLE_INDEX ? 1 : 2];
        readers = new TableFile.BlockReader[index.length];
        Arrays.setAll(index, _ -> new TableBlock());
        Arrays.setAll(readers, _ -> table.newReader());
        index[0].over(table.requiredBlock("rocksdb.index"));
        next();
    }

    @Override
    public void next() {
        int lowest = index.length - 1;
        while (!over && !data.next()) {
            over = !advance(lowest);
            if (!over) data.over(readers[lowest].blockOf(index[lowest]));
        }
        if (over) return;
        byte[] key = data.key.array();
        int length = data.key.length() - SUFFIX_BYTES;
        require(key[length] == PUT || key[length] == MERGE || key[length] == DELETE);
        require(Arrays.compareUnsigned(passed.array(), 0, passed.length(), key, 0, length) < 0);
        passed.set(key, 0, length);
    }

    /** Passes the separator that this level is at, if it has begun, and moves it to its next block. */
    private boolean advance(int level) {
        TableBlock entry = index[level];
        if (entry.key.length() > 0) {
            require(entry.compareTo(passed) >= 0);
            passed.set(entry.key.array(), 0, entry.key.length());
        }
        while (!entry.nextBlock()) {
            if (level == 0 || !advance(level - 1)) return false;
            entry.over(readers[level - 1].blockOf(index[level - 1]));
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

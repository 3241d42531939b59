package io.kestrel.index.rocks;

import static io.kestrel.index.rocks.TableBlock.require;

import io.kestrel.index.encoding.ReusedBytes;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Asks the Bloom filter of a {@link TableFile} as a look-up would, for keys in ascending order. */
final class TableFilter {
    private static final String POLICY = "filter.rocksdb.BuiltinBloomFilter";
    private static final int LINE_BYTES = 64;
    private static final int LINE_BITS_LOG = 9;
    private static final int NEXT_PROBE = 0x9E3779B9;
    /** The lines are followed by this byte, a zero, the number of probes, and two zeros. */
    private static final byte KIND = -1;

    private static final int DESCRIPTION_BYTES = 5;
    private static final int MOST_PROBES = 30;

    private final TableFile.BlockReader reader;
    /** Null if the filter is in one piece. */
    private final @Nullable TableBlock partitions;

    private final int suffixBytes;
    private ByteBuffer bits;
    private long lines;
    private int probes;

    TableFilter(TableFile table) {
        reader = table.newReader();
        suffixBytes = table.separatorSuffixBytes();
        partitions = table.namedBlock("partitioned" + POLICY) instanceof ByteBuffer list
                ? new TableBlock().over(list)
                : null;
        bits = described(partitions == null ? table.requiredBlock("full" + POLICY) : next(partitions));
    }

    boolean passes(ReusedBytes key) {
        if (partitions != null && partitions.compareTo(key, suffixBytes) < 0) {
            bits = described(next(partitions));
            // Every partition has a key. So their separators ascend, and a search would come to this one.
            require(partitions.compareTo(key, suffixBytes) >= 0);
        }
        if (key.length() > FilterHash.MOST_KEY_BYTES) return true;
        long hash = FilterHash.of(key.array(), key.length());
        int line = (int) (((hash & 0xFFFFFFFFL) * lines) >>> 32) * LINE_BYTES;
        int set = 1;
        for (int probe = 0, place = (int) (hash >>> 32); probe < probes; probe++, place *= NEXT_PROBE) {
            int bit = place >>> (Integer.SIZE - LINE_BITS_LOG);
            set &= bits.get(line + bit / Byte.SIZE) >> (bit % Byte.SIZE);
        }
        return set == 1;
    }

    private ByteBuffer next(TableBlock list) {
        require(list.nextBlock());
        return reader.blockOf(list);
    }

    private ByteBuffer described(ByteBuffer filter) {
        int end = filter.limit() - DESCRIPTION_BYTES;
        lines = end / LINE_BYTES;
        probes = filter.get(end + 2);
        require(end % LINE_BYTES == 0 && lines > 0 && probes > 0 && probes <= MOST_PROBES);
        require(filter.get(end) == KIND && filter.get(end + 1) == 0 && filter.getShort(end + 3) == 0);
        return filter;
    }
}

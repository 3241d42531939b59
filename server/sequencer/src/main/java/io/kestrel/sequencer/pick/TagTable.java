package io.kestrel.sequencer.pick;

import static io.kestrel.model.Invariants.check;

/**
 * Where a tag's hash occurs in the pools that are in use. It is many small tables with linear probing, so that growing one holds
 * nothing up. An entry is {@code hash:32 pool:13 place:19}, and 0 is none.
 */
final class TagTable {
    /** They are numbered from 1. */
    static final int MOST_POOLS = (1 << 13) - 1;

    private static final int PLACE_BITS = 19;
    private static final int SHARD_BITS = 8;
    private static final int LEAST_SLOTS = 8;

    interface Visitor {
        void visit(int pool, int place);
    }

    private final long[][] shards = new long[1 << SHARD_BITS][LEAST_SLOTS];
    private final int[] sizes = new int[shards.length];

    /** It takes only hashes to tell, so the visitor has to compare the tags. */
    void visit(int hash, Visitor visitor) {
        long[] slots = shards[shardOf(hash)];
        for (int at = home(hash, slots); slots[at] != 0; at = next(at, slots)) {
            int where = (int) slots[at];
            if (hashIn(slots[at]) == hash) visitor.visit(where >>> PLACE_BITS, where & ((1 << PLACE_BITS) - 1));
        }
    }

    boolean has(int hash) {
        long[] slots = shards[shardOf(hash)];
        for (int at = home(hash, slots); slots[at] != 0; at = next(at, slots)) {
            if (hashIn(slots[at]) == hash) return true;
        }
        return false;
    }

    void add(int hash, int pool, int place) {
        int shard = shardOf(hash);
        if (2 * ++sizes[shard] > shards[shard].length) resize(shard, 2 * shards[shard].length);
        put(entryOf(hash, pool, place), shards[shard]);
    }

    /** It must be there. */
    void remove(int hash, int pool, int place) {
        int shard = shardOf(hash);
        long[] slots = shards[shard];
        int hole = home(hash, slots);
        for (long entry = entryOf(hash, pool, place); slots[hole] != entry; hole = next(hole, slots))
            check(slots[hole] != 0, "a pool's tag is missing from the table");

        int mask = slots.length - 1;
        for (int at = next(hole, slots); slots[at] != 0; at = next(at, slots)) {
            if (((at - home(hashIn(slots[at]), slots)) & mask) < ((at - hole) & mask)) continue;
            slots[hole] = slots[at];
            hole = at;
        }
        slots[hole] = 0;
        if (8 * --sizes[shard] < slots.length && slots.length > LEAST_SLOTS) resize(shard, slots.length / 2);
    }

    private void resize(int shard, int length) {
        long[] slots = new long[length];
        for (long entry : shards[shard]) {
            if (entry != 0) put(entry, slots);
        }
        shards[shard] = slots;
    }

    private static void put(long entry, long[] slots) {
        int at = home(hashIn(entry), slots);
        while (slots[at] != 0) at = next(at, slots);
        slots[at] = entry;
    }

    private static long entryOf(int hash, int pool, int place) {
        return (long) hash << Integer.SIZE | (long) pool << PLACE_BITS | place;
    }

    private static int hashIn(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }

    private static int shardOf(int hash) {
        return hash >>> (Integer.SIZE - SHARD_BITS);
    }

    private static int home(int hash, long[] slots) {
        return hash & (slots.length - 1);
    }

    private static int next(int at, long[] slots) {
        return (at + 1) & (slots.length - 1);
    }
}

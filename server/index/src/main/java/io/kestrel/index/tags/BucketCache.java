package io.kestrel.index.tags;

import io.kestrel.index.encoding.TermProbe;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;

/**
 * A cache of short values by name, in no objects. It grows with its contents, up to a fixed number of bytes. Each shard writes
 * records round a ring, so the oldest are forgotten first, and finds them through buckets of one cache line.
 *
 * <pre>
 * record = nameLength:2 valueLength:2 name value
 * slot   = 24 bits of the name's hash, then how many bytes the ring had taken before the record; or 0
 * </pre>
 */
final class BucketCache {
    static final int ABSENT = -1;

    private static final int WAYS = 8;
    private static final int HEADER_BYTES = 4;
    private static final int USUAL_RECORD_BYTES = 48;
    private static final int PLACE_BITS = 40;
    private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;
    private static final int RING_BYTES_PER_SLOT = 16;
    private static final int LEAST_RING_BYTES = 512;
    /** Each shard doubles by itself, so that neither a reader nor the collector meets one huge array. */
    private static final int MOST_RING_BYTES = 256 << 10;

    private final Shard[] shards;
    private final int ringBytes;
    private volatile long version;
    private volatile boolean used;

    BucketCache(long bytes, long version) {
        long forRings = bytes / (RING_BYTES_PER_SLOT + Long.BYTES) * RING_BYTES_PER_SLOT;
        this.version = version;
        this.ringBytes = Integer.highestOneBit(Math.clamp(forRings, LEAST_RING_BYTES, MOST_RING_BYTES));
        this.shards = new Shard[(int) Math.max(1, forRings / ringBytes)];
        Arrays.setAll(shards, _ -> new Shard());
    }

    /** From now on a {@link #put} for an earlier version does nothing. One that got in before is seen by any later {@link #get}. */
    void moveToVersion(long next) {
        version = next;
    }

    boolean isUnused() {
        return !used;
    }

    /** Copies the name's value into the probe's scratch space, and returns its length, or {@link #ABSENT}. */
    int get(TermProbe name) {
        Shard shard = shardOf(name.hash());
        long stamp = shard.lock.tryOptimisticRead();
        int length = shard.copyValue(name);
        if (shard.lock.validate(stamp)) return length;
        stamp = shard.lock.readLock();
        try {
            return shard.copyValue(name);
        } finally {
            shard.lock.unlockRead(stamp);
        }
    }

    /** A value that is too long only removes the old one. */
    void put(TermProbe name, byte[] value, int length, long ofVersion) {
        if (!used) used = true;
        Shard shard = shardOf(name.hash());
        long stamp = shard.lock.writeLock();
        try {
            if (ofVersion == version) shard.put(name, value, length, ringBytes);
        } finally {
            shard.lock.unlockWrite(stamp);
        }
    }

    /** Loads a name's bucket into the processor's cache. The caller must use the result. */
    long touchBucket(long hash) {
        long[] slots = shardOf(hash).slots;
        int bucket = bucketOf(slots, hash << PLACE_BITS);
        return slots[bucket] + slots[bucket + WAYS - 1];
    }

    /** The same for its record. */
    long touchRecord(long hash) {
        Shard shard = shardOf(hash);
        long[] slots = shard.slots;
        byte[] ring = shard.ring;
        int way = wayOf(slots, hash);
        if (way == ABSENT) return 0;
        int at = (int) slots[way];
        return (long) ring[at & (ring.length - 1)] + ring[(at + USUAL_RECORD_BYTES) & (ring.length - 1)];
    }

    private Shard shardOf(long hash) {
        return shards[(int) Math.unsignedMultiplyHigh(hash, shards.length)];
    }

    private static int bucketOf(long[] slots, long slot) {
        return ((int) (slot >>> PLACE_BITS) * WAYS) & (slots.length - 1);
    }

    /** Names whose bits of the hash are the same take turns in one slot. */
    private static int wayOf(long[] slots, long hash) {
        long mark = hash << PLACE_BITS;
        int bucket = bucketOf(slots, mark);
        for (int way = bucket; way < bucket + WAYS; way++) {
            if (slots[way] != 0 && (slots[way] & ~PLACE_MASK) == mark) return way;
        }
        return ABSENT;
    }

    private static final class Shard {
        final StampedLock lock = new StampedLock();
        byte[] ring = new byte[LEAST_RING_BYTES];
        long[] slots = new long[LEAST_RING_BYTES / RING_BYTES_PER_SLOT];
        /** How many bytes the ring has taken. No record is at 0. */
        long end = 1;

        /** Stays within the arrays even while they are being rewritten. */
        int copyValue(TermProbe name) {
            byte[] records = ring;
            int at = find(records, name);
            if (at == ABSENT) return ABSENT;
            int from = at + HEADER_BYTES + name.length();
            int length = Math.min(Sections.intAt(records, at) & 0xFFFF, records.length - from);
            System.arraycopy(records, from, name.scratch(length), 0, length);
            return length;
        }

        private int find(byte[] records, TermProbe name) {
            long[] table = slots;
            int way = wayOf(table, name.hash());
            if (way == ABSENT || end - (table[way] & PLACE_MASK) > records.length) return ABSENT;
            int at = (int) table[way] & (records.length - 1);
            int nameEnd = at + HEADER_BYTES + name.length();
            boolean isIt = nameEnd <= records.length
                    && Sections.intAt(records, at) >>> Short.SIZE == name.length()
                    && Arrays.equals(records, at + HEADER_BYTES, nameEnd, name.name(), 0, name.length());
            return isIt ? at : ABSENT;
        }

        void put(TermProbe name, byte[] value, int length, int mostRingBytes) {
            int header = (name.length() << Short.SIZE) | length;
            int bytes = HEADER_BYTES + name.length() + length;
            if (bytes > mostRingBytes / 4) {
                int way = wayOf(slots, name.hash());
                if (way != ABSENT) slots[way] = 0;
                return;
            }
            int at = find(ring, name);
            if (at == ABSENT || Sections.intAt(ring, at) != header) {
                long place = takeRoom(bytes, mostRingBytes);
                long slot = (name.hash() << PLACE_BITS) | place;
                int way = wayOf(slots, name.hash());
                slots[way == ABSENT ? oldestWay(slots, slot) : way] = slot;
                at = (int) place & (ring.length - 1);
                Sections.putInt(ring, at, header);
                System.arraycopy(name.name(), 0, ring, at + HEADER_BYTES, name.length());
            }
            System.arraycopy(value, 0, ring, at + HEADER_BYTES + name.length(), length);
        }

        private long takeRoom(int bytes, int mostRingBytes) {
            if (end > PLACE_MASK - mostRingBytes) {
                Arrays.fill(slots, 0);
                end = 1;
            }
            while (end + bytes > ring.length && ring.length < mostRingBytes) grow();
            int left = ring.length - ((int) end & (ring.length - 1));
            if (bytes > left) end += left;
            end += bytes;
            return end - bytes;
        }

        /** The ring has not wrapped yet, so every record keeps its place. Each bucket is split in two, so every slot fits. */
        private void grow() {
            long[] more = new long[2 * slots.length];
            for (long slot : slots) {
                if (slot != 0) more[oldestWay(more, slot)] = slot;
            }
            slots = more;
            ring = Arrays.copyOf(ring, 2 * ring.length);
        }

        private static int oldestWay(long[] table, long slot) {
            int bucket = bucketOf(table, slot);
            int oldest = bucket;
            for (int way = bucket + 1; way < bucket + WAYS; way++) {
                if ((table[way] & PLACE_MASK) < (table[oldest] & PLACE_MASK)) oldest = way;
            }
            return oldest;
        }
    }
}

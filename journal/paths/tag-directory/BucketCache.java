package io.kestrel.index.tags;

import io.kestrel.index.encoding.Hashing;
import io.kestrel.index.encoding.TermProbe;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * A cache of short values by name, in no objects. It grows with its contents, up to a fixed number of bytes. A name has one bucket of a few cache lines,
 * which holds records end to end, the last written first. What falls off its end is forgotten.
 *
 * <pre>
 * record = nameLength:1 valueLength:1 name value
 * </pre>
 */
final class BucketCache {
    static final int ABSENT = -1;

    /** Names do not spread evenly. With room for only a few in a bucket, many are forgotten while others stand half empty. */
    private static final int BUCKET_BYTES = 384;

    private static final int CACHE_LINE_BYTES = 64;
    private static final int HEADER_BYTES = 2;
    private static final int MOST_RECORD_BYTES = 160;

    /** Each page doubles by itself when it is half full, so that neither a reader nor the collector meets one huge array. */
    private static final int PAGE_BUCKETS = 512;

    private static final class Page {
        final StampedLock lock = new StampedLock();
        byte @Nullable [] bytes;
        int usedBytes;
    }

    private final Page[] pages;
    private final int pageBuckets;

    private volatile long version;
    private volatile boolean used;

    BucketCache(long bytes, long version) {
        this.version = version;
        long buckets = Math.max(1, bytes / BUCKET_BYTES);
        pageBuckets = Integer.highestOneBit((int) Math.min(PAGE_BUCKETS, buckets));
        pages = new Page[(int) (buckets / pageBuckets)];
        Arrays.setAll(pages, _ -> new Page());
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
        Page page = pageOf(name.hash());
        long stamp = page.lock.tryOptimisticRead();
        int length = copyValue(page.bytes, name);
        if (page.lock.validate(stamp)) return length;
        stamp = page.lock.readLock();
        try {
            return copyValue(page.bytes, name);
        } finally {
            page.lock.unlockRead(stamp);
        }
    }

    /** Loads the name's bucket into the processor's cache. The caller must use the result. */
    int touch(long hash) {
        byte[] page = pageOf(hash).bytes;
        if (page == null) return 0;
        int start = startOf(page, hash);
        int sum = page[start + BUCKET_BYTES - 1];
        for (int at = start; at < start + BUCKET_BYTES; at += CACHE_LINE_BYTES) sum += page[at];
        return sum;
    }

    /** A value that is too long only removes the old one. */
    void put(TermProbe name, byte[] value, int length, long ofVersion) {
        if (!used) used = true;
        Page page = pageOf(name.hash());
        long stamp = page.lock.writeLock();
        try {
            if (ofVersion != version) return;
            if (page.bytes == null) page.bytes = new byte[BUCKET_BYTES];
            if (page.usedBytes > page.bytes.length / 2 && page.bytes.length < pageBuckets * BUCKET_BYTES)
                page.bytes = doubled(page.bytes);
            page.usedBytes -= remove(page.bytes, name);
            if (HEADER_BYTES + name.length() + length <= MOST_RECORD_BYTES)
                page.usedBytes += addFirst(page.bytes, name, value, length);
        } finally {
            page.lock.unlockWrite(stamp);
        }
    }

    private int copyValue(byte @Nullable [] page, TermProbe name) {
        int at = page == null ? ABSENT : find(page, name);
        if (page == null || at == ABSENT) return ABSENT;
        int from = at + HEADER_BYTES + name.length();
        // A writer may have changed the length since it was found.
        int length = Math.min(page[at + 1] & 0xFF, page.length - from);
        System.arraycopy(page, from, name.scratch(length), 0, length);
        return length;
    }

    /** Stays within the bucket even while that is being rewritten. */
    private int find(byte[] page, TermProbe name) {
        int end = startOf(page, name.hash()) + BUCKET_BYTES;
        for (int at = end - BUCKET_BYTES; at + HEADER_BYTES < end && page[at] != 0; ) {
            int nameAt = at + HEADER_BYTES;
            int nameEnd = nameAt + (page[at] & 0xFF);
            int next = nameEnd + (page[at + 1] & 0xFF);
            if (next > end) break;
            if (Arrays.equals(page, nameAt, nameEnd, name.name(), 0, name.length())) return at;
            at = next;
        }
        return ABSENT;
    }

    /** Returns how many bytes that frees. */
    private int remove(byte[] page, TermProbe name) {
        int at = find(page, name);
        if (at == ABSENT) return 0;
        int length = lengthAt(page, at);
        int end = startOf(page, name.hash()) + BUCKET_BYTES;
        System.arraycopy(page, at + length, page, at, end - at - length);
        Arrays.fill(page, end - length, end, (byte) 0);
        return length;
    }

    /** Returns how many more bytes are in use. */
    private int addFirst(byte[] page, TermProbe name, byte[] value, int valueLength) {
        int start = startOf(page, name.hash());
        int length = HEADER_BYTES + name.length() + valueLength;
        int kept = 0;
        while (length + kept < BUCKET_BYTES
                && page[start + kept] != 0
                && length + kept + lengthAt(page, start + kept) <= BUCKET_BYTES) kept += lengthAt(page, start + kept);
        int before = endOfRecords(page, start + kept, start + BUCKET_BYTES) - start;
        System.arraycopy(page, start, page, start + length, kept);
        Arrays.fill(page, start + length + kept, start + BUCKET_BYTES, (byte) 0);
        page[start] = (byte) name.length();
        page[start + 1] = (byte) valueLength;
        System.arraycopy(name.name(), 0, page, start + HEADER_BYTES, name.length());
        System.arraycopy(value, 0, page, start + length - valueLength, valueLength);
        return length + kept - before;
    }

    /** Each bucket is split in two, so everything fits. */
    private static byte[] doubled(byte[] page) {
        byte[] larger = new byte[2 * page.length];
        for (int start = 0; start < page.length; start += BUCKET_BYTES) {
            int end = endOfRecords(page, start, start + BUCKET_BYTES);
            for (int at = start; at < end; at += lengthAt(page, at)) {
                int target = startOf(larger, Hashing.of(page, at + HEADER_BYTES, page[at] & 0xFF));
                System.arraycopy(
                        page, at, larger, endOfRecords(larger, target, target + BUCKET_BYTES), lengthAt(page, at));
            }
        }
        return larger;
    }

    private static int endOfRecords(byte[] page, int from, int bucketEnd) {
        int at = from;
        while (at < bucketEnd && page[at] != 0) at += lengthAt(page, at);
        return at;
    }

    private static int lengthAt(byte[] page, int at) {
        return HEADER_BYTES + (page[at] & 0xFF) + (page[at + 1] & 0xFF);
    }

    private Page pageOf(long hash) {
        return pages[(int) (((hash >>> 32) * pages.length) >>> 32)];
    }

    private static int startOf(byte[] page, long hash) {
        return (int) (((hash & 0xFFFFFFFFL) * (page.length / BUCKET_BYTES)) >>> 32) * BUCKET_BYTES;
    }
}

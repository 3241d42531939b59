package io.kestrel.index.files;

import io.kestrel.index.encoding.Hashing;
import io.kestrel.index.encoding.Name;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;
import java.util.function.UnaryOperator;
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

    BucketCache(long bytes) {
        long buckets = Math.max(1, bytes / BUCKET_BYTES);
        pageBuckets = Integer.highestOneBit((int) Math.min(PAGE_BUCKETS, buckets));
        pages = new Page[(int) (buckets / pageBuckets)];
        Arrays.setAll(pages, _ -> new Page());
    }

    byte @Nullable [] get(Name name) {
        Page page = pageOf(name);
        long stamp = page.lock.tryOptimisticRead();
        byte[] value = valueIn(page.bytes, name);
        if (page.lock.validate(stamp)) return value;
        stamp = page.lock.readLock();
        try {
            return valueIn(page.bytes, name);
        } finally {
            page.lock.unlockRead(stamp);
        }
    }

    /** Loads the name's bucket into the processor's cache. The caller must use the result. */
    int touch(Name name) {
        byte[] page = pageOf(name).bytes;
        if (page == null) return 0;
        int start = startOf(page, name.hash);
        int sum = page[start + BUCKET_BYTES - 1];
        for (int at = start; at < start + BUCKET_BYTES; at += CACHE_LINE_BYTES) sum += page[at];
        return sum;
    }

    /** In one atomic step. Null stands for no value, and a value that is too long is not kept. */
    void update(Name name, UnaryOperator<byte @Nullable []> change) {
        Page page = pageOf(name);
        long stamp = page.lock.writeLock();
        try {
            byte[] old = valueIn(page.bytes, name);
            byte[] value = change.apply(old);
            if (old == null && value == null) return;
            if (page.bytes == null) page.bytes = new byte[BUCKET_BYTES];
            if (page.usedBytes > page.bytes.length / 2 && page.bytes.length < pageBuckets * BUCKET_BYTES)
                page.bytes = doubled(page.bytes);
            if (old != null) page.usedBytes -= remove(page.bytes, name);
            if (value != null && HEADER_BYTES + name.bytes.length + value.length <= MOST_RECORD_BYTES)
                page.usedBytes += addFirst(page.bytes, name, value);
        } finally {
            page.lock.unlockWrite(stamp);
        }
    }

    private byte @Nullable [] valueIn(byte @Nullable [] page, Name name) {
        int at = page == null ? -1 : find(page, name);
        if (page == null || at < 0) return null;
        int from = at + HEADER_BYTES + name.bytes.length;
        return Arrays.copyOfRange(page, from, from + (page[at + 1] & 0xFF));
    }

    /** Stays within the bucket even while that is being rewritten. */
    private int find(byte[] page, Name name) {
        int end = startOf(page, name.hash) + BUCKET_BYTES;
        for (int at = end - BUCKET_BYTES; at + HEADER_BYTES < end && page[at] != 0; ) {
            int nameAt = at + HEADER_BYTES;
            int nameEnd = nameAt + (page[at] & 0xFF);
            int next = nameEnd + (page[at + 1] & 0xFF);
            if (next > end) break;
            if (Arrays.equals(page, nameAt, nameEnd, name.bytes, 0, name.bytes.length)) return at;
            at = next;
        }
        return -1;
    }

    /** Returns how many bytes that frees. */
    private int remove(byte[] page, Name name) {
        int at = find(page, name);
        int length = lengthAt(page, at);
        int end = startOf(page, name.hash) + BUCKET_BYTES;
        System.arraycopy(page, at + length, page, at, end - at - length);
        Arrays.fill(page, end - length, end, (byte) 0);
        return length;
    }

    /** Returns how many more bytes are in use. */
    private int addFirst(byte[] page, Name name, byte[] value) {
        int start = startOf(page, name.hash);
        int length = HEADER_BYTES + name.bytes.length + value.length;
        int kept = 0;
        while (length + kept < BUCKET_BYTES
                && page[start + kept] != 0
                && length + kept + lengthAt(page, start + kept) <= BUCKET_BYTES) kept += lengthAt(page, start + kept);
        int before = endOfRecords(page, start + kept, start + BUCKET_BYTES) - start;
        System.arraycopy(page, start, page, start + length, kept);
        Arrays.fill(page, start + length + kept, start + BUCKET_BYTES, (byte) 0);
        page[start] = (byte) name.bytes.length;
        page[start + 1] = (byte) value.length;
        System.arraycopy(name.bytes, 0, page, start + HEADER_BYTES, name.bytes.length);
        System.arraycopy(value, 0, page, start + length - value.length, value.length);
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

    private Page pageOf(Name name) {
        return pages[(int) (((name.hash >>> 32) * pages.length) >>> 32)];
    }

    private static int startOf(byte[] page, long hash) {
        return (int) (((hash & 0xFFFFFFFFL) * (page.length / BUCKET_BYTES)) >>> 32) * BUCKET_BYTES;
    }
}

package io.kestrel.index.files;

import io.kestrel.index.encoding.Name;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A cache of short values by name, in a fixed number of bytes and no objects. A name has one bucket of a few cache lines,
 * which holds records end to end, the last written first. What falls off its end is forgotten.
 *
 * <pre>
 * record = nameLength:1 valueLength:1 name value
 * </pre>
 */
final class BucketCache {
    private static final int BUCKET_BYTES = 256;
    private static final int HEADER_BYTES = 2;
    private static final int MOST_RECORD_BYTES = 160;

    /** Memory is taken a page at a time as it is needed, so that neither a start nor the collector meets one huge array. */
    private static final int PAGE_BUCKETS = 1024;

    private static final class Page {
        final StampedLock lock = new StampedLock();
        byte @Nullable [] bytes;
    }

    private final Page[] pages;
    private final int pageBuckets;

    BucketCache(long bytes) {
        long buckets = Math.max(1, bytes / BUCKET_BYTES);
        pageBuckets = (int) Math.min(PAGE_BUCKETS, buckets);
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
        int start = startOf(name);
        return page[start] + page[start + 64] + page[start + 128] + page[start + 192] + page[start + BUCKET_BYTES - 1];
    }

    /** In one atomic step. Null stands for no value, and a value that is too long is not kept. */
    void update(Name name, UnaryOperator<byte @Nullable []> change) {
        Page page = pageOf(name);
        long stamp = page.lock.writeLock();
        try {
            byte[] old = valueIn(page.bytes, name);
            byte[] value = change.apply(old);
            if (old == null && value == null) return;
            if (page.bytes == null) page.bytes = new byte[pageBuckets * BUCKET_BYTES];
            if (old != null) remove(page.bytes, name);
            if (value != null && HEADER_BYTES + name.bytes.length + value.length <= MOST_RECORD_BYTES)
                addFirst(page.bytes, name, value);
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
        int end = startOf(name) + BUCKET_BYTES;
        for (int at = startOf(name); at + HEADER_BYTES < end && page[at] != 0; ) {
            int nameAt = at + HEADER_BYTES;
            int nameEnd = nameAt + (page[at] & 0xFF);
            int next = nameEnd + (page[at + 1] & 0xFF);
            if (next > end) break;
            if (Arrays.equals(page, nameAt, nameEnd, name.bytes, 0, name.bytes.length)) return at;
            at = next;
        }
        return -1;
    }

    private void remove(byte[] page, Name name) {
        int at = find(page, name);
        int length = lengthAt(page, at);
        int end = startOf(name) + BUCKET_BYTES;
        System.arraycopy(page, at + length, page, at, end - at - length);
        Arrays.fill(page, end - length, end, (byte) 0);
    }

    private void addFirst(byte[] page, Name name, byte[] value) {
        int start = startOf(name);
        int length = HEADER_BYTES + name.bytes.length + value.length;
        int kept = 0;
        while (length + kept < BUCKET_BYTES
                && page[start + kept] != 0
                && length + kept + lengthAt(page, start + kept) <= BUCKET_BYTES) kept += lengthAt(page, start + kept);
        System.arraycopy(page, start, page, start + length, kept);
        Arrays.fill(page, start + length + kept, start + BUCKET_BYTES, (byte) 0);
        page[start] = (byte) name.bytes.length;
        page[start + 1] = (byte) value.length;
        System.arraycopy(name.bytes, 0, page, start + HEADER_BYTES, name.bytes.length);
        System.arraycopy(value, 0, page, start + length - value.length, value.length);
    }

    private static int lengthAt(byte[] page, int at) {
        return HEADER_BYTES + (page[at] & 0xFF) + (page[at + 1] & 0xFF);
    }

    private Page pageOf(Name name) {
        return pages[(int) (((name.hash >>> 32) * pages.length) >>> 32)];
    }

    private int startOf(Name name) {
        return (int) (((name.hash & 0xFFFFFFFFL) * pageBuckets) >>> 32) * BUCKET_BYTES;
    }
}

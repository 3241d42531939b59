package io.kestrel.index.tags;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.NameTable;
import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.FlushRateLimiter;
import io.kestrel.index.memtable.ImmutableMemtable;
import io.kestrel.index.memtable.Memtable;
import java.util.Arrays;

/**
 * The summaries of the terms that have been looked up, in about 45 bytes each. It is only a cache, but it is never stale: a flush
 * brings every summary up to date before readers hear of that flush.
 */
final class SummaryCache {
    /** So many terms' memory is asked for at once, so that their misses in the processor's cache overlap. */
    private static final int GROUP = 32;

    /** A hash, and a parity that no single flip passes. A summary that fails them is not there. */
    private static final int CHECKSUM_BYTES = 2;

    /** In a value's first byte. */
    private static final int WITHOUT_POSITIONS = 1;

    private static final ThreadLocal<Varints.Writer> ENCODED = ThreadLocal.withInitial(Varints.Writer::new);

    private final BucketCache buckets;

    /** Keeps the compiler from removing the touches. */
    @SuppressWarnings("unused")
    private long touched;

    SummaryCache(long bytes, long flushedThrough) {
        this.buckets = new BucketCache(bytes, flushedThrough);
    }

    /** Fills the probe's summary, which then reaches at least to the last flush that the caller had heard of. */
    boolean get(TermProbe probe) {
        int length = buckets.get(probe);
        if (length <= CHECKSUM_BYTES) return false;
        byte[] value = probe.scratch(length);
        int end = length - CHECKSUM_BYTES;
        long checksum = ContentDigest.ofBytes(value, 0, end);
        if (value[end] != (byte) checksum || value[end + 1] != parityOf(value, end)) return false;
        Varints.Reader in = probe.read(value, 0, end);
        probe.lacksPositions = in.next() == WITHOUT_POSITIONS;
        probe.found.addFrom(in);
        if (!probe.lacksPositions || probe.found.newest() <= probe.onlyCountsThrough) return true;
        probe.startAgain();
        return false;
    }

    private static byte parityOf(byte[] value, int length) {
        int parity = ~length;
        for (int at = 0; at < length; at++) parity ^= value[at];
        return (byte) parity;
    }

    void touch(TermProbe probe) {
        probe.touched += buckets.touchBucket(probe.hash());
    }

    long touch(long[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) sum += buckets.touchBucket(hashes[i]);
        for (int i = 0; i < count; i++) sum += buckets.touchRecord(hashes[i]);
        return sum;
    }

    /** Takes the probe's summary, unless a later flush may have passed it by. */
    void offer(TermProbe probe, long completeThrough) {
        Varints.Writer value = ENCODED.get().clear().add(probe.lacksPositions ? WITHOUT_POSITIONS : 0);
        probe.found.writeTo(value);
        int end = value.size();
        byte[] checksum = {(byte) ContentDigest.ofBytes(value.bytes(), 0, end), parityOf(value.bytes(), end)};
        value.addBytes(checksum, 0, CHECKSUM_BYTES);
        buckets.put(probe, value.bytes(), value.size(), completeThrough);
    }

    /** A summary's newest position shows whether it has the memtable already, so doing this twice changes nothing. */
    void update(ImmutableMemtable frozen, FlushRateLimiter pace) {
        buckets.moveToVersion(frozen.through());
        if (buckets.isUnused()) return;
        Memtable memtable = frozen.memtable();
        NameTable terms = memtable.terms;
        int[] numbers = new int[GROUP];
        TermProbe[] group = new TermProbe[GROUP];
        Arrays.setAll(group, _ -> new TermProbe());
        for (int first = 0; first < terms.size(); first += GROUP) {
            int count = Math.min(GROUP, terms.size() - first);
            pace.step(count);
            for (int i = 0; i < count; i++)
                group[i].aimAt(terms.bytes(), terms.start(first + i), terms.length(first + i))
                        .forCountsThrough(Long.MAX_VALUE);
            for (int i = 0; i < count; i++) numbers[i] = first + i;
            long sum = memtable.touchTerms(numbers, 0, count);
            for (int i = 0; i < count; i++) sum += buckets.touchBucket(group[i].hash());
            for (int i = 0; i < count; i++) sum += buckets.touchRecord(group[i].hash());
            touched = sum;
            for (int i = 0; i < count; i++) {
                if (!get(group[i]) || group[i].found.newest() > memtable.after) continue;
                memtable.addSummary(first + i, group[i].found);
                offer(group[i], frozen.through());
            }
        }
    }
}

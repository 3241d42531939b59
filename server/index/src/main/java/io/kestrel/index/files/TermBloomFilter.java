package io.kestrel.index.files;

import io.kestrel.index.encoding.Hashing;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.NameTable;
import java.util.List;

/**
 * A Bloom filter of every tag and type in the files. "Has this seat ever been sold?" is mostly answered "no", and this
 * says so with one load from memory, where RocksDB would ask a filter in each of a dozen files.
 *
 * <p>It has a fixed size and lives only in memory. It says "perhaps" to everything until the files that existed at the
 * start have been read into it, and again for good once there are too many terms. Only the flusher changes it.
 */
public final class TermBloomFilter {
    private static final int TERMS_PER_WORD = 10;
    /** A log with this many events for each term that fits is not worth reading through to find out. */
    private static final int HOPELESS_EVENTS_PER_TERM = 16;

    private static final long[] GIVEN_UP = {};

    private volatile long[] words;
    private volatile boolean complete;
    private long terms;
    private byte[] unreadFrom = {Name.TAG};

    TermBloomFilter(long bytes, long eventsInFiles) {
        int size = Math.clamp(bytes / Long.BYTES, 1, 1 << 27);
        words = eventsInFiles / HOPELESS_EVENTS_PER_TERM > (long) size * TERMS_PER_WORD ? GIVEN_UP : new long[size];
        complete = eventsInFiles == 0;
    }

    /** False only if the term is in none of the flushes that the caller has heard of. */
    boolean mayHold(Name term) {
        if (!complete) return true;
        long[] filter = words;
        return filter.length == 0 || (~filter[wordOf(term.hash, filter)] & bitsOf(term.hash)) == 0;
    }

    /** Loads the term's word into the processor's cache. The caller must use the result. */
    long touch(Name term) {
        long[] filter = words;
        return filter.length == 0 ? 0 : filter[wordOf(term.hash, filter)];
    }

    /** Must come before readers hear of the memtable's flush. */
    public void addAll(NameTable names) {
        for (int number = 0; number < names.size() && words.length > 0; number++) add(names.hash(number));
    }

    public boolean isLoading() {
        return !complete && words.length > 0;
    }

    /** Reads a few more of the terms that the files held at the start. Later ones come through {@link #addAll}. */
    public void load(IndexFiles files, int count) {
        List<byte[]> names = files.termsFrom(unreadFrom, count + 1);
        for (byte[] name : names) add(Hashing.of(name, 0, name.length));
        if (names.size() <= count) complete = true;
        else unreadFrom = names.getLast();
    }

    private void add(long hash) {
        long[] filter = words;
        if (filter.length == 0) return;
        int word = wordOf(hash, filter);
        if ((~filter[word] & bitsOf(hash)) == 0) return;
        filter[word] |= bitsOf(hash);
        if (++terms > (long) filter.length * TERMS_PER_WORD) words = GIVEN_UP;
    }

    private static int wordOf(long hash, long[] filter) {
        return (int) Math.unsignedMultiplyHigh(hash, filter.length);
    }

    /** Four bits of one word. A shift uses only the low six bits of its distance. */
    private static long bitsOf(long hash) {
        return (1L << hash) | (1L << (hash >> 6)) | (1L << (hash >> 12)) | (1L << (hash >> 18));
    }
}

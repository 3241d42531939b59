package io.kestrel.index.files;

import io.kestrel.index.encoding.Hashing;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.NameTable;
import io.kestrel.log.batch.ChainHead;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of every tag and type in the files. "Has this seat ever been sold?" is mostly answered "no", and this
 * says so with one load from memory, where RocksDB would ask a filter in each of a dozen files.
 *
 * <p>It has a fixed size. It says "perhaps" to everything until it has the terms that the files held at the start, and again
 * for good once there are too many terms. It gets those from its {@link TermFilterLog}, or else, a hundred times more
 * slowly, from the files. Only the flusher changes it.
 */
public final class TermBloomFilter {
    private static final int TERMS_PER_WORD = 10;
    /** A log with this many events for each term that fits is not worth reading through to find out. */
    private static final int HOPELESS_EVENTS_PER_TERM = 16;

    private static final long[] GIVEN_UP = {};

    private final @Nullable TermFilterLog log;
    private final ChainHead filesAtStart;

    private volatile long[] words;
    private volatile boolean complete;
    /** Its own, since it outlives the process. It changes only before the filter is complete. */
    private long seed = new Random().nextLong();

    private boolean logIsOpened;
    /** A flush may be tried again for hours, and the log never shrinks. */
    private @Nullable ChainHead writtenAhead;

    private long terms;
    private byte[] unreadFrom = {Name.TAG};

    /** @param logFile null if it is to live only in memory */
    TermBloomFilter(long bytes, long originPosition, ChainHead filesAtStart, @Nullable Path logFile) {
        int size = Math.clamp(bytes / Long.BYTES, 1, 1 << 27);
        long eventsInFiles = Math.max(0, filesAtStart.position() - originPosition);
        this.words =
                eventsInFiles / HOPELESS_EVENTS_PER_TERM > (long) size * TERMS_PER_WORD ? GIVEN_UP : new long[size];
        this.complete = eventsInFiles == 0;
        this.filesAtStart = filesAtStart;
        this.log = logFile == null ? null : new TermFilterLog(logFile, size, originPosition);
    }

    /** False only if the term is in none of the flushes that the caller has heard of. */
    boolean mayHold(Name term) {
        if (!complete) return true;
        long[] filter = words;
        return filter.length == 0 || has(filter, hashOf(term.bytes));
    }

    /** Loads the term's word into the processor's cache. The caller must use the result. */
    long touch(Name term) {
        long[] filter = words;
        return filter.length == 0 ? 0 : filter[wordOf(hashOf(term.bytes), filter)];
    }

    /**
     * Saves the terms of the next flush, which ends at {@code head}. It comes before their ingestion, so that wherever a crash
     * leaves the files, the saved filter has a mark there.
     */
    public void writeAhead(NameTable names, ChainHead head) {
        openLog();
        long[] filter = words;
        if (log == null || filter.length == 0 || head.equals(writtenAhead)) return;
        writtenAhead = head;
        for (int number = 0; number < names.size(); number++) {
            long hash = names.hash(seed, number);
            if (!has(filter, hash)) log.add(hash);
        }
        if (complete) log.mark(head);
    }

    /** Must come after {@link #writeAhead}, and before readers hear of the memtable's flush. */
    public void addAll(NameTable names) {
        for (int number = 0; number < names.size() && words.length > 0; number++) add(names.hash(seed, number));
        deleteLogIfGivenUp();
    }

    public boolean isLoading() {
        return !complete && words.length > 0;
    }

    /**
     * Reads all that was saved, or else a few more of the terms that the files held at the start. Later ones come through
     * {@link #addAll}.
     *
     * @param flushed the end of the last flush that has come that way, or else where the files ended at the start
     */
    public void load(IndexFiles files, int count, ChainHead flushed) {
        openLog();
        if (!isLoading()) return;
        List<byte[]> names = files.termsFrom(unreadFrom, count + 1);
        for (byte[] name : names) {
            long hash = hashOf(name);
            if (add(hash) && log != null) log.add(hash);
        }
        deleteLogIfGivenUp();
        if (names.size() > count) {
            unreadFrom = names.getLast();
            return;
        }
        complete = true;
        if (log != null) log.mark(flushed);
    }

    private void openLog() {
        if (logIsOpened || log == null) return;
        logIsOpened = true;
        OptionalLong savedSeed = isLoading() ? log.replay(filesAtStart, this::add) : OptionalLong.empty();
        if (words.length == 0) {
            log.delete();
        } else if (savedSeed.isPresent()) {
            seed = savedSeed.getAsLong();
            complete = true;
        } else {
            // A bit that is set must be in the new file, and these are not.
            if (terms > 0) Arrays.fill(words, 0);
            terms = 0;
            log.startAfresh(seed);
        }
    }

    private void deleteLogIfGivenUp() {
        if (log != null && words.length == 0) log.delete();
    }

    /** Returns whether that changed anything. */
    private boolean add(long hash) {
        long[] filter = words;
        if (filter.length == 0 || has(filter, hash)) return false;
        filter[wordOf(hash, filter)] |= bitsOf(hash);
        if (++terms > (long) filter.length * TERMS_PER_WORD) words = GIVEN_UP;
        return true;
    }

    private long hashOf(byte[] name) {
        return Hashing.of(seed, name, 0, name.length);
    }

    private static boolean has(long[] filter, long hash) {
        return (~filter[wordOf(hash, filter)] & bitsOf(hash)) == 0;
    }

    // The saved filter leaves out hashes that set no new bit, so a change to the next two is a change of its format.

    private static int wordOf(long hash, long[] filter) {
        return (int) Math.unsignedMultiplyHigh(hash, filter.length);
    }

    /** Four bits of one word. A shift uses only the low six bits of its distance. */
    private static long bitsOf(long hash) {
        return (1L << hash) | (1L << (hash >> 6)) | (1L << (hash >> 12)) | (1L << (hash >> 18));
    }
}

package io.kestrel.index.files;

import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.PostingRun;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.IndexFiles.Tail;
import io.kestrel.index.memtable.ImmutableMemtable;
import io.kestrel.index.memtable.Memtable;
import org.jspecify.annotations.Nullable;

/**
 * A summary of each active term's tail: its counts by type and its last two postings, in about 40 bytes. That answers
 * "how many?" and "which is the latest?" with one load from memory, where the files would take a look-up in each of a dozen
 * runs. It is only a cache, but it is never stale: a flush brings every summary up to date before readers hear of that flush.
 */
public final class TailCache {
    /** A read of the latest event asks for one more, to tell whether it was cut short. */
    private static final int POSTINGS = 2;

    /** So many terms' memory is asked for at once, so that their misses in the processor's cache overlap. */
    private static final int GROUP = 16;

    private final BucketCache buckets;

    /** Keeps the compiler from removing the touches. */
    @SuppressWarnings("unused")
    private long touched;

    /** The end of the newest flush that has begun to update the summaries. */
    private volatile long updatingThrough;

    private volatile boolean used;

    TailCache(long bytes, long flushedThrough) {
        this.buckets = new BucketCache(bytes);
        this.updatingThrough = flushedThrough;
    }

    /** @param flushedThrough as it was before this call */
    @Nullable
    Tail get(Name term, long flushedThrough) {
        byte[] value = buckets.get(term);
        if (value == null) return null;
        PostingBlock summary = PostingBlock.decode(value, false);
        return new Tail(term, summary, Math.max(flushedThrough, summary.newest()), true);
    }

    /**
     * Takes a summary from a tail that has just been read, unless a flush that the tail lacks may have passed it by. A term that
     * the files lack gets an empty one, which flushes then extend. So where the filter of all tags has given up, a new tag
     * still costs only one look-up.
     */
    void offer(Tail tail) {
        long through = tail.completeThrough();
        PostingBlock block = tail.block().cutAfter(through);
        boolean isAbsent = tail.block().newest() == 0;
        if (through != updatingThrough || (block.size() == 0 && !isAbsent)) return;
        byte[] summary = block.shortened(PostingBlock.EMPTY, POSTINGS).encode(new Varints.Writer());
        if (!used) used = true;
        buckets.update(tail.term(), old -> through == updatingThrough ? summary : old);
    }

    /**
     * Must come before {@code seen} and the readers hear of the memtable's flush.
     *
     * @param startsTailCache whether terms that are new get one
     */
    public void update(ImmutableMemtable frozen, TermBloomFilter seen, boolean startsTailCache, FlushRateLimiter pace) {
        updatingThrough = frozen.through();
        if (startsTailCache) used = true;
        if (!used) return;
        Memtable memtable = frozen.memtable();
        var out = new Varints.Writer();
        Name[] group = new Name[GROUP];
        for (int first = 0; first < memtable.terms.size(); first += GROUP) {
            int count = Math.min(GROUP, memtable.terms.size() - first);
            pace.step(count);
            for (int i = 0; i < count; i++) group[i] = new Name(memtable.terms.name(first + i));
            long sum = 0;
            for (int i = 0; i < count; i++) sum += buckets.touch(group[i]) + seen.touch(group[i]);
            touched = sum;
            for (int i = 0; i < count; i++)
                extend(
                        group[i],
                        memtable.run(first + i, Long.MAX_VALUE),
                        startsTailCache && !seen.mayHold(group[i]),
                        out);
        }
    }

    private void extend(Name term, PostingRun run, boolean isNew, Varints.Writer out) {
        buckets.update(term, old -> {
            if (old == null && !isNew) return null;
            PostingBlock summary = old == null ? PostingBlock.EMPTY : PostingBlock.decode(old, false);
            return summary.shortened(run, POSTINGS).encode(out);
        });
    }
}

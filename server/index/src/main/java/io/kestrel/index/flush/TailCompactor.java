package io.kestrel.index.flush;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.TailCompactionMark;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.rocks.IndexStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.rocksdb.RocksDBException;

/**
 * Makes old tails short. A tag that gains a posting now and then has a piece of its tail in every sorted run, so its first
 * look-up reads a block of each. In quiet moments this goes through all tails in order, seals all but the end of each long
 * one, and stores that end anew. A look-up then stops at that one value, and the ends of all tags together are small enough
 * to stay in memory.
 *
 * <p>A step replaces tails by what it has read, so no flush may come between its reading and its ingestion. Only the
 * flusher's thread uses it.
 */
final class TailCompactor {
    /** A pass reads all tails, so it waits until the log has grown by one part in this many. */
    private static final int GROWTH_BETWEEN_PASSES = 16;

    private static final byte[] FIRST_TERM = {Name.TAG};

    /** The files of one step, and the mark that holds once they have been ingested. */
    record Step(List<String> files, TailCompactionMark mark) {}

    private final IndexStore database;
    private final IndexFiles files;
    private final long originPosition;
    private final long leastEvents;
    private final long stepBytes;
    /** The newest postings stay in the tail, since a tag's latest events are asked for most. */
    private final int keptPostings;

    private final int leastPostings;
    private TailCompactionMark mark;

    TailCompactor(IndexStore database, IndexFiles files, IndexOptions options, long originPosition) {
        this.database = database;
        this.files = files;
        this.originPosition = originPosition;
        // A smaller index is read from memory anyway.
        this.leastEvents = options.memoryBytes() / 16;
        this.stepBytes = options.memtableBytes() / 2;
        this.keptPostings = Math.max(1, options.blockPostings() / 64);
        this.leastPostings = 3 * keptPostings;
        this.mark = files.sweepMark() instanceof TailCompactionMark stored
                ? stored
                : TailCompactionMark.over(originPosition);
    }

    boolean isDue(long flushedThrough) {
        long events = flushedThrough - originPosition;
        return !mark.isOver()
                || (events >= leastEvents && flushedThrough - mark.begunAt() > events / GROWTH_BETWEEN_PASSES);
    }

    /** Goes on with the pass, or begins one, for at least one term and then for as long as {@code goOn} says. */
    Step write(long flushedThrough, BooleanSupplier goOn) throws RocksDBException {
        TailCompactionMark from = mark.isOver() ? new TailCompactionMark(flushedThrough, FIRST_TERM) : mark;
        var changes = new Changes();
        byte[] next = files.scanTails(from.next(), (term, stored) -> {
            changes.shorten(term, stored);
            return changes.bytes < stepBytes && goOn.getAsBoolean();
        });
        var reached = new TailCompactionMark(from.begunAt(), next);
        List<String> written = new ArrayList<>();
        // Each file is one more for look-ups to ask, which the mark alone is worth only at the end.
        if (changes.bytes == 0 && !reached.isOver()) return new Step(written, reached);
        database.discardNewFiles();
        try (var file = database.newFile("sweep.sst")) {
            for (var block : changes.blocks.entrySet()) file.put(block.getKey(), block.getValue());
            for (var tail : changes.tails) file.put(tail.getKey(), tail.getValue());
            file.put(TailCompactionMark.key(), reached.encode());
            file.finish(written);
        }
        var check = new NewFilesCheck(database);
        check.requireEqual(check.addedBy(written.getFirst(), () -> {}), NewFilesCheck.expectedOf(reached));
        return new Step(written, reached);
    }

    void ingested(Step step) {
        mark = step.mark;
    }

    private final class Changes {
        /** What the two entries of a term take on the heap, besides their bytes. */
        private static final int OVERHEAD_BYTES = 128;

        final NavigableMap<byte[], byte[]> blocks = new TreeMap<>(Arrays::compareUnsigned);
        final List<Map.Entry<byte[], byte[]>> tails = new ArrayList<>();
        final Varints.Writer out = new Varints.Writer();
        long bytes;

        void shorten(byte[] term, byte[] stored) {
            // A posting takes two bytes or more.
            if (stored.length < 2 * leastPostings) return;
            PostingBlock tail = PostingBlock.decode(stored, false);
            if (tail.size() < leastPostings) return;
            PostingBlock end = tail.keepingLast(
                    keptPostings, block -> blocks.put(IndexFiles.blockKey(term, block.through()), block.encode(out)));
            tails.add(Map.entry(term, end.encode(out)));
            bytes += OVERHEAD_BYTES + 2L * term.length + stored.length;
        }
    }
}

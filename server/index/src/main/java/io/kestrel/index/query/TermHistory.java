package io.kestrel.index.query;

import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.PostingRun;
import io.kestrel.index.encoding.TypeFilter;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.files.IndexFiles.Tail;
import io.kestrel.index.memtable.Layers;
import io.kestrel.index.memtable.Memtable;
import io.kestrel.index.rocks.IndexStore.Seeker;
import org.jspecify.annotations.Nullable;

/** The postings of one tag or type, in memory and in the files, for the length of one question. */
final class TermHistory {
    private final Name term;
    private final Layers layers;
    private final IndexFiles files;
    private final QueryEvaluation question;
    private boolean cachesBlocks;
    private @Nullable Seeker seeker;
    /** Where the seeker stands. */
    private @Nullable PostingBlock lastSealed;

    private @Nullable Tail end;
    private @Nullable Tail whole;

    /**
     * @param question closes what this opens
     * @param cachesBlocks for an intersection, which reads many blocks for each answer. Other questions would only flush the cache.
     */
    TermHistory(Name term, Layers layers, IndexFiles files, QueryEvaluation question, boolean cachesBlocks) {
        this.cachesBlocks = cachesBlocks;
        this.question = question;
        this.term = term;
        this.layers = layers;
        this.files = files;
    }

    long count(TypeFilter types, long after, long through) {
        return balance(types, TypeFilter.NONE, after, through);
    }

    /** One count less another, for the price of one look-up in the files and in each memtable. */
    long balance(TypeFilter plus, TypeFilter minus, long after, long through) {
        long balance = 0;
        long split = after;
        if (after < layers.memoryStart()) {
            split = Math.min(through, tailFor(through).completeThrough());
            balance = rankInFiles(split, plus, minus) - rankInFiles(after, plus, minus);
        }
        if (split >= through) return balance;
        for (int index = layers.memtableAt(split + 1);
                index < layers.memtables().size();
                index++) {
            Memtable memtable = layers.memtables().get(index);
            if (memtable.after >= through) break;
            int number = memtable.terms.find(term);
            balance += memtable.count(number, plus, split, through) - memtable.count(number, minus, split, through);
        }
        return balance;
    }

    /** The postings around a position. */
    PostingRun runAt(long position) {
        if (position <= layers.memoryStart()) return blockAt(position);
        int index = layers.memtableAt(position);
        Memtable memtable = layers.memtables().get(index);
        return memtable.run(memtable.terms.find(term), layers.endOf(index));
    }

    /** The last position for which the run can be trusted. A tail has no end of its own. */
    long endOf(PostingRun run) {
        return run instanceof PostingBlock
                ? Math.min(run.through(), tailFor(run.after() + 1).completeThrough())
                : run.through();
    }

    private long rankInFiles(long position, TypeFilter plus, TypeFilter minus) {
        if (position == 0) return 0;
        PostingBlock block = blockAt(position);
        return block.rank(position, plus) - block.rank(position, minus);
    }

    private PostingBlock blockAt(long position) {
        PostingBlock newest = tailFor(position).block();
        if (position > newest.after()) return newest;
        if (lastSealed != null && lastSealed.covers(position)) return lastSealed;
        if (cachesBlocks && files.decodedBlocks.get(term, position) instanceof PostingBlock cached) return cached;
        if (seeker == null) seeker = question.newSeeker();
        lastSealed = files.sealedBlock(term, position, seeker, lastSealed);
        cachesBlocks = cachesBlocks && files.decodedBlocks.put(term, lastSealed);
        return lastSealed;
    }

    /** The summary if there is one that covers this position, and otherwise the whole tail. */
    private Tail tailFor(long position) {
        if (end == null) end = files.endOfTail(term, layers);
        if (!end.isSummary() || position > end.block().after()) return end;
        if (whole == null) whole = files.tail(term, layers);
        return whole;
    }
}

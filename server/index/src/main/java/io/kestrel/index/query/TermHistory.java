package io.kestrel.index.query;

import io.kestrel.index.api.AmountSum;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.PostingRun;
import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.TypeFilter;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.files.IndexFiles.Tail;
import io.kestrel.index.memtable.Layers;
import io.kestrel.index.memtable.Memtable;
import io.kestrel.index.rocks.IndexStore.Seeker;
import io.kestrel.index.tags.TagSummaries;
import org.jspecify.annotations.Nullable;

/** The postings of one tag or type, in memory and in the files, for the length of one question. */
final class TermHistory {
    private static final long NOT_SHOWN = Long.MIN_VALUE;

    private final Name term;
    private final Layers layers;
    private final IndexFiles files;
    private final QueryEvaluation question;
    private boolean cachesBlocks;
    private @Nullable Seeker seeker;
    /** Where the seeker stands. */
    private @Nullable PostingBlock lastSealed;

    private @Nullable Tail tail;
    private @Nullable TermProbe probe;
    private long summarizedThrough = TagSummaries.UNKNOWN;
    private boolean hasReadForSummary;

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
            balance = summarizedBalance(plus, minus, after, through);
            split = Math.max(after, summarizedThrough);
        }
        if (balance == NOT_SHOWN) {
            split = Math.min(through, tail().completeThrough());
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

    /** Like {@link #count}, for their amounts. */
    AmountSum sum(TypeFilter types, long after, long through) {
        AmountSum sum = AmountSum.ZERO;
        long split = after;
        if (after < layers.memoryStart()) {
            sum = summarizedSum(types, after, through);
            split = Math.max(after, summarizedThrough);
        }
        if (sum == null) {
            split = Math.min(through, tail().completeThrough());
            sum = sumInFiles(split, types).minus(sumInFiles(after, types));
        }
        if (split >= through) return sum;
        for (Memtable memtable :
                layers.memtables().subList(layers.memtableAt(split + 1), layers.memtableAt(through) + 1))
            sum = sum.plus(
                    memtable.sums(memtable.terms.find(term), split, through).of(types));
        return sum;
    }

    /** The files' share, if the range has all of their postings of these types, or none. */
    private @Nullable AmountSum summarizedSum(TypeFilter types, long after, long through) {
        long inRange = summarizedBalance(types, TypeFilter.NONE, after, through);
        if (inRange == 0) return AmountSum.ZERO;
        return inRange != NOT_SHOWN && inRange == summarizedBalance(types, TypeFilter.NONE, 0, through) && probe != null
                ? probe.found.sums().of(types)
                : null;
    }

    private AmountSum sumInFiles(long position, TypeFilter types) {
        return position == 0 ? AmountSum.ZERO : blockAt(position).sumThrough(position, types);
    }

    /** The files' share, if the summary shows it. */
    private long summarizedBalance(TypeFilter plus, TypeFilter minus, long after, long through) {
        boolean isFromOrigin = after <= question.summaries.originPosition();
        TypeCounts summary = summary(through >= layers.flushedThrough(), isFromOrigin ? through : 0);
        if (summary == null) return NOT_SHOWN;
        long balance = 0;
        for (int row = 0; row < summary.size(); row++) {
            int sign = (plus.accepts(summary.code(row)) ? 1 : 0) - (minus.accepts(summary.code(row)) ? 1 : 0);
            if (sign == 0 || summary.last(row) <= after) continue;
            if (summary.last(row) > through) return NOT_SHOWN;
            if (isFromOrigin) balance += sign * summary.count(row);
            else if (summary.count(row) == 1 || summary.second() <= after) balance += sign;
            else return NOT_SHOWN;
        }
        return balance;
    }

    /**
     * @param isWorthARead whether it is likely to answer the question. If not, it is used only if memory has it.
     * @param onlyCountsThrough see {@link TermProbe}
     */
    private @Nullable TypeCounts summary(boolean isWorthARead, long onlyCountsThrough) {
        if (probe != null && probe.lacksPositions && probe.found.newest() > onlyCountsThrough) {
            probe = null;
            hasReadForSummary = false;
        }
        boolean reads = isWorthARead && files.mayRead() && !hasReadForSummary;
        if (probe == null || (summarizedThrough == TagSummaries.UNKNOWN && reads)) {
            probe = new TermProbe().aimAt(term.bytes, 0, term.bytes.length).forCountsThrough(onlyCountsThrough);
            summarizedThrough = question.summaries.lookUp(probe, layers, reads);
            hasReadForSummary = reads;
        }
        if (summarizedThrough != TagSummaries.UNKNOWN) return probe.found;
        if (isWorthARead && !files.mayRead() && probe.missing != null) throw new OutOfTimeException(probe.missing);
        return null;
    }

    /**
     * The postings around a position. It may lack those of other types.
     */
    PostingRun runAt(long position, TypeFilter types, boolean backwards) {
        if (position <= layers.memoryStart()) {
            // A walk from the very start wants more than the last postings.
            boolean seeksNewest = backwards || position > question.summaries.originPosition() + 1;
            if (tail == null && summary(seeksNewest && !cachesBlocks, 0) instanceof TypeCounts summary) {
                var known = new KnownPostings(summary, summarizedThrough, types);
                if (position > known.after()) return known;
            }
            return blockAt(position);
        }
        int index = layers.memtableAt(position);
        Memtable memtable = layers.memtables().get(index);
        return memtable.run(memtable.terms.find(term), layers.endOf(index));
    }

    /** The last position for which the run can be trusted. A tail has no end of its own. */
    long endOf(PostingRun run) {
        return run instanceof PostingBlock ? Math.min(run.through(), tail().completeThrough()) : run.through();
    }

    private long rankInFiles(long position, TypeFilter plus, TypeFilter minus) {
        if (position == 0) return 0;
        PostingBlock block = blockAt(position);
        return block.rank(position, plus) - block.rank(position, minus);
    }

    private PostingBlock blockAt(long position) {
        PostingBlock newest = tail().block();
        if (position > newest.after()) return newest;
        if (lastSealed != null && lastSealed.covers(position)) return lastSealed;
        if (cachesBlocks && files.decodedBlocks.get(term, position) instanceof PostingBlock cached) return cached;
        if (seeker == null) seeker = question.newSeeker();
        lastSealed = files.sealedBlock(term, position, seeker, lastSealed);
        cachesBlocks = cachesBlocks && files.decodedBlocks.put(term, lastSealed);
        return lastSealed;
    }

    private Tail tail() {
        if (tail == null) tail = files.tail(term, layers);
        return tail;
    }
}

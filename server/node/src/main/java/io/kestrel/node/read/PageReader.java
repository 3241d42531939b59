package io.kestrel.node.read;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.log.EventPack;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.BlockRange;
import io.kestrel.log.batch.EventBlock;
import io.kestrel.log.read.DroppedEntries;
import io.kestrel.log.read.Stretch;
import io.kestrel.model.Amounts;
import io.kestrel.model.Limits;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.state.AppendEnds;
import io.kestrel.node.state.AppliedLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Answers selections from one view, until a budget of bytes is spent. It always has room for a first event. */
public final class PageReader {
    /** What an event takes on the wire besides its contents. */
    private static final int FRAMING_BYTES = 48;

    private static final int POSITIONS_AT_ONCE = 1024;

    /** With this many matches among the next few dozen events, one read of their batch beats a read for each. */
    private static final int DENSE_MATCHES = 8;

    private static final int DENSE_SPAN = 64;

    /** Each reader has a copy of its own, which nobody is charged for. The events of a larger batch are read one by one. */
    private static final long MOST_BATCH_BYTES = 2L * HeapLimits.PAGE_BYTES;

    private static final int SMALL_ANSWER_BYTES = 16 << 10;

    /** What a small replica does about an event that it has to fetch. */
    enum OnFetch {
        WAIT,
        /** It waits only for the first event, since a page is never empty. */
        END_PAGE,
        /** For the first event it throws {@link FetchPendingException}. */
        NEVER_WAIT
    }

    private final IndexView view;
    private final AppliedLog applied;
    private final boolean memoryOnly;
    private long bytesLeft;
    private @Nullable Batch batch;
    private @Nullable EventBlock block;
    private BooleanSupplier timeIsUp = () -> false;
    private OnFetch onFetch = OnFetch.WAIT;
    private boolean metLargeBatch;
    private @Nullable Newest fetched;
    private @Nullable AppendEnds appendEnds;

    public PageReader(IndexView view, AppliedLog applied, long budgetBytes) {
        this(view, applied, budgetBytes, false);
    }

    /** Where another would wait for the disk, or have a large answer, this one throws {@link OutOfTimeException}. */
    static PageReader fromMemory(IndexView view, AppliedLog applied) {
        return new PageReader(view.withoutFileReads(), applied, SMALL_ANSWER_BYTES, true);
    }

    /** For one page of a stream. Other streams wait while it reads, so it also cuts the page short when it has had its time. */
    public static PageReader ofStream(IndexView view, AppliedLog applied, long mostNanos) {
        var reader = new PageReader(view, applied, HeapLimits.PAGE_BYTES);
        long endNanos = System.nanoTime() + mostNanos;
        reader.timeIsUp = () -> System.nanoTime() - endNanos >= 0;
        return reader;
    }

    private PageReader(IndexView view, AppliedLog applied, long budgetBytes, boolean memoryOnly) {
        this.memoryOnly = memoryOnly;
        this.view = view;
        this.applied = applied;
        this.bytesLeft = budgetBytes;
    }

    PageReader with(OnFetch choice) {
        onFetch = choice;
        return this;
    }

    /** The same events, selected by positions alone. */
    Selection locate(Selection selection) {
        if (selection.times().isAlways()) return selection;
        if (memoryOnly) throw new OutOfTimeException();
        return new TimeSearch(applied, view.end().chain(), this::timeOfAppendAt).locate(selection);
    }

    private long timeOfAppendAt(long position) {
        long end = appendEnd(probe(position), position);
        return probe(end).timestampMillis(end);
    }

    private EventBlock probe(long position) {
        long[] only = {position};
        if (block == null || !block.holds(position)) endsPage(only, 0, 1, true);
        return blockFor(only, 0);
    }

    public Matches select(Selection given) {
        Selection selection = locate(given);
        long after = selection.after().value();
        long through = Math.min(view.head(), selection.before().value() - 1);
        if (after >= through) return Matches.counted(0);
        if (selection.mode() == Selection.Mode.COUNT)
            return Matches.counted(view.count(selection.query(), after, through));

        if (selection.mode() == Selection.Mode.NEWEST)
            return Matches.ofNewest(newest(selection.query(), after, through));
        if (selection.mode() == Selection.Mode.SUM) return sum(selection.query(), after, through);
        boolean backwards = selection.mode() == Selection.Mode.BACKWARDS;
        var events = new EventPack.Builder();
        while (true) {
            // One more than is wanted, since that one tells whether the answer is cut short.
            int asked = (int) Math.min(POSITIONS_AT_ONCE, selection.limit() - events.size()) + 1;
            long[] positions = view.find(selection.query(), after, through, backwards, asked);
            if (positions.length == 0 && events.size() == 0) return Matches.counted(0);
            int wanted = (int) Math.min(positions.length, selection.limit() - events.size());
            long searchedThrough = backwards || positions.length < asked ? through : 0;
            boolean truncated = read(selection, positions, wanted, searchedThrough, events) < positions.length;
            if (truncated || positions.length < asked) return Matches.of(events.build(), truncated);
            if (backwards) through = positions[asked - 1] - 1;
            else after = positions[asked - 1];
        }
    }

    /** As {@link #select}, but a walk forwards through the whole log gets blocks as they are stored, where the log has them. */
    Matches selectBlocks(Selection given) {
        Selection selection = locate(given);
        long after = selection.after().value();
        long through = Math.min(view.head(), selection.before().value() - 1);
        if (selection.mode() != Selection.Mode.FORWARDS || !selection.query().matchesEverything() || after >= through)
            return select(selection);
        BlockRange blocks = BlockRange.gather(
                position -> (position > after + 1 && timeIsUp.getAsBoolean())
                                || endsPage(new long[] {position}, 0, 1, position == after + 1)
                        ? null
                        : applied.batchAt(position, MOST_BATCH_BYTES),
                after,
                after + Math.min(selection.limit(), through - after),
                bytesLeft,
                FRAMING_BYTES);
        return blocks.isEmpty() ? select(selection) : Matches.of(blocks.detached(), after + blocks.size() < through);
    }

    private Matches sum(Query query, long after, long through) {
        return Matches.summed(view.sum(Amounts.tagOf(query), Amounts.typesOf(query), after, through)
                .total()
                .toBigInteger());
    }

    private @Nullable Newest newest(Query query, long after, long through) {
        Newest newest = view.newest(query, after, through);
        if (newest == null || !newest.type().isEmpty()) return newest;
        // Only its type is kept, so the event is not held to the budget.
        if (memoryOnly) throw new OutOfTimeException();
        long position = newest.position().value();
        if (fetched == null || fetched.position().value() != position)
            fetched = Newest.of(blockFor(new long[] {position}, 0).event(position));
        return fetched;
    }

    /** @param lastIsBeyond the last position only shows that more events match */
    Matches page(Selection selection, long[] positions, boolean lastIsBeyond) {
        int wanted = lastIsBeyond ? positions.length - 1 : positions.length;
        var events = new EventPack.Builder();
        boolean truncated = read(selection, positions, wanted, 0, events) < positions.length;
        return Matches.of(events.build(), truncated);
    }

    /**
     * Returns how many of the first {@code wanted} the budget had room for.
     *
     * @param searchedThrough nothing matches between the highest of the positions and this one, or 0 if that is not known
     */
    private int read(
            Selection selection, long[] positions, int wanted, long searchedThrough, EventPack.Builder events) {
        events.expect(wanted, bytesLeft);
        int done = 0;
        for (; done < wanted && bytesLeft > 0; done++) {
            int before = events.sizeBytes();
            if (done > 0 && block != null && !block.holds(positions[done]) && timeIsUp.getAsBoolean()) break;
            long position = positions[done];
            if ((block == null || !block.holds(position)) && endsPage(positions, done, wanted, events.size() == 0))
                break;
            EventBlock holding = blockFor(positions, done);
            int next = selection.mode() == Selection.Mode.BACKWARDS ? done - 1 : done + 1;
            boolean continues = (next >= 0 && next < positions.length)
                    ? appendReaches(holding, position, positions[next])
                    : matchesLaterInAppend(selection.query(), holding, position, Math.max(position, searchedThrough));
            events.add(holding, position, !continues);
            bytesLeft -= FRAMING_BYTES + events.sizeBytes() - before;
        }
        if (memoryOnly && bytesLeft <= 0) throw new OutOfTimeException();
        return done;
    }

    /**
     * The matches of several queries, oldest first, each saying whether it is the last of its append to match any of them.
     *
     * @param nextMatch the one after them, if one was found
     */
    public List<StoredEvent> asOneQuery(List<StoredEvent> merged, @Nullable Position nextMatch) {
        List<StoredEvent> events = new ArrayList<>(merged);
        for (int i = 0; i < events.size(); i++) {
            StoredEvent stored = events.get(i);
            long position = stored.position().value();
            Position next = i + 1 < events.size() ? events.get(i + 1).position() : nextMatch;
            if (next != null
                    && stored.lastOfAppend()
                    && appendReaches(blockFor(new long[] {position}, 0), position, next.value()))
                events.set(
                        i,
                        new StoredEvent(
                                stored.position(), stored.timestampMillis(), stored.event(), false, stored.writer()));
        }
        return events;
    }

    /** All of them, whatever the budget. Each array has one append's matches. */
    List<StoredEvent> appends(List<long[]> matches) {
        long[] positions = matches.stream().flatMapToLong(Arrays::stream).toArray();
        var events = new EventPack.Builder();
        events.expect(positions.length, bytesLeft);
        for (long[] own : matches) {
            for (int i = 0; i < own.length; i++)
                events.add(blockFor(positions, events.size()), own[i], i == own.length - 1);
        }
        return events.build();
    }

    /** Sends for that event if a small replica has dropped it, and says whether the page is to end before it. */
    private boolean endsPage(long[] positions, int i, int wanted, boolean isFirst) {
        if (memoryOnly || !(applied.fetch(positions, i, wanted) instanceof CompletableFuture<Stretch> fetch))
            return false;
        if (isFirst && onFetch == OnFetch.NEVER_WAIT) throw new FetchPendingException(fetch);
        if (!isFirst && onFetch != OnFetch.WAIT) return true;
        DroppedEntries.await(fetch);
        return false;
    }

    private boolean matchesLaterInAppend(Query query, EventBlock holding, long position, long searchedThrough) {
        return appendReaches(holding, position, searchedThrough + 1)
                && view.find(query, searchedThrough, appendEnd(holding, position), false, 1).length > 0;
    }

    private boolean appendReaches(EventBlock holding, long position, long later) {
        return later <= view.head()
                && later - position < Limits.EVENTS_PER_APPEND
                && later <= appendEnd(holding, position);
    }

    private long appendEnd(EventBlock holding, long position) {
        if (holding.knowsAppendEnd(position)) return holding.appendEnd(position);
        if (memoryOnly) throw new OutOfTimeException();
        if (appendEnds == null) appendEnds = new AppendEnds(applied, MOST_BATCH_BYTES);
        return appendEnds.of(holding, position);
    }

    private EventBlock blockFor(long[] positions, int i) {
        long position = positions[i];
        if (block != null && block.holds(position)) return block;
        if (batchFor(positions, i) instanceof Batch whole) block = whole.blockAt(position);
        else block = memoryOnly ? applied.cachedBlockAt(position) : applied.storedBlockAt(position);
        if (block == null) throw new OutOfTimeException();
        return block;
    }

    /** Null if the event is on the disk, and best read alone. */
    private @Nullable Batch batchFor(long[] positions, int i) {
        long position = positions[i];
        if (batch == null || position < batch.firstPosition() || position > batch.lastPosition()) {
            boolean dense = !memoryOnly
                    && !metLargeBatch
                    && i + DENSE_MATCHES < positions.length
                    && Math.abs(positions[i + DENSE_MATCHES] - position) <= DENSE_SPAN;
            batch = dense ? applied.batchAt(position, MOST_BATCH_BYTES) : applied.recentBatchAt(position);
            metLargeBatch |= dense && batch == null;
        }
        return batch;
    }
}

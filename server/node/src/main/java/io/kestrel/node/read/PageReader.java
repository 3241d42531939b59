package io.kestrel.node.read;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.log.EventPack;
import io.kestrel.log.batch.Batch;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.state.AppliedLog;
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

    private final IndexView view;
    private final AppliedLog applied;
    private final boolean memoryOnly;
    private long bytesLeft;
    private @Nullable Batch batch;
    private boolean metLargeBatch;
    private @Nullable Newest fetched;

    public PageReader(IndexView view, AppliedLog applied, long budgetBytes) {
        this(view, applied, budgetBytes, false);
    }

    /** Where another would wait for the disk, or have a large answer, this one throws {@link OutOfTimeException}. */
    static PageReader fromMemory(IndexView view, AppliedLog applied) {
        return new PageReader(view.withoutFileReads(), applied, SMALL_ANSWER_BYTES, true);
    }

    private PageReader(IndexView view, AppliedLog applied, long budgetBytes, boolean memoryOnly) {
        this.memoryOnly = memoryOnly;
        this.view = view;
        this.applied = applied;
        this.bytesLeft = budgetBytes;
    }

    public Matches select(Selection selection) {
        long after = selection.after().value();
        long through = Math.min(view.head(), selection.before().value() - 1);
        if (after >= through) return Matches.counted(0);
        if (selection.mode() == Selection.Mode.COUNT)
            return Matches.counted(view.count(selection.query(), after, through));

        if (selection.mode() == Selection.Mode.NEWEST)
            return Matches.ofNewest(newest(selection.query(), after, through));
        boolean backwards = selection.mode() == Selection.Mode.BACKWARDS;
        var events = new EventPack.Builder();
        while (true) {
            // One more than is wanted, since that one tells whether the answer is cut short.
            int asked = (int) Math.min(POSITIONS_AT_ONCE, selection.limit() - events.size()) + 1;
            long[] positions = view.find(selection.query(), after, through, backwards, asked);
            if (positions.length == 0 && events.size() == 0) return Matches.counted(0);
            int wanted = (int) Math.min(positions.length, selection.limit() - events.size());
            boolean truncated = read(positions, wanted, events) < positions.length;
            if (truncated || positions.length < asked) return Matches.of(events.build(), truncated);
            if (backwards) through = positions[asked - 1] - 1;
            else after = positions[asked - 1];
        }
    }

    private @Nullable Newest newest(Query query, long after, long through) {
        Newest newest = view.newest(query, after, through);
        if (newest == null || !newest.type().isEmpty()) return newest;
        // Only its type is kept, so the event is not held to the budget.
        if (memoryOnly) throw new OutOfTimeException();
        if (fetched == null || !fetched.position().equals(newest.position())) {
            var events = new EventPack.Builder();
            add(new long[] {newest.position().value()}, 0, events);
            fetched = Newest.of(events.build().getFirst());
        }
        return fetched;
    }

    /** @param lastIsBeyond the last position only shows that more events match */
    Matches page(long[] positions, boolean lastIsBeyond) {
        int wanted = lastIsBeyond ? positions.length - 1 : positions.length;
        var events = new EventPack.Builder();
        boolean truncated = read(positions, wanted, events) < positions.length;
        return Matches.of(events.build(), truncated);
    }

    /** Returns how many of the first {@code wanted} the budget had room for. */
    private int read(long[] positions, int wanted, EventPack.Builder events) {
        events.expect(wanted, bytesLeft);
        int done = 0;
        for (; done < wanted && bytesLeft > 0; done++) {
            int before = events.sizeBytes();
            add(positions, done, events);
            bytesLeft -= FRAMING_BYTES + events.sizeBytes() - before;
        }
        if (memoryOnly && bytesLeft <= 0) throw new OutOfTimeException();
        return done;
    }

    private void add(long[] positions, int i, EventPack.Builder events) {
        if (batchFor(positions, i) instanceof Batch whole) events.add(whole, positions[i]);
        else if (!memoryOnly) applied.addStoredEvent(events, positions[i]);
        else if (!applied.addCachedEvent(events, positions[i])) throw new OutOfTimeException();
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

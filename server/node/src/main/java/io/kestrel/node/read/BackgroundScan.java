package io.kestrel.node.read;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import io.kestrel.node.work.FairPool;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Searches for the matches of a streamed read that are too costly to find in one go. A stream has no deadline, so the
 * search cannot be given up. It goes through the log in short stretches instead, each of which queues with those of all other
 * streams, and holds nothing in between.
 */
final class BackgroundScan {
    private static final long STRETCH_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int PAGE_EVENTS = 1024;

    /** A stretch this short is always finished, so that the walk gets on however slow the disk is. */
    private static final long LEAST_SPAN = 4096;

    private final IndexView view;
    private final Selection selection;
    private final FairPool pool;
    private final Runnable requireWanted;
    private final boolean backwards;
    private final int mostPositions;

    // What is left to search, and what has been found.
    private long after;
    private long through;
    private long span = LEAST_SPAN;
    private long count;
    private long[] positions = {};

    /** @param requireWanted throws once the reader has gone */
    BackgroundScan(IndexView view, Selection selection, FairPool pool, Runnable requireWanted) {
        check(selection.times().isAlways(), "a walk goes by positions");
        this.view = view;
        this.selection = selection;
        this.pool = pool;
        this.requireWanted = requireWanted;
        this.backwards = selection.mode() == Selection.Mode.BACKWARDS;
        this.mostPositions = (int) Math.min(PAGE_EVENTS, selection.limit()) + 1;
        this.after = selection.after().value();
        this.through = Math.min(view.head(), selection.before().value() - 1);
    }

    long count() {
        while (after < through) goOn();
        return count;
    }

    /** Searches until the time is up or a page is full. It may find nothing, but it always gets further. */
    long[] positionsUntil(long dueNanos) {
        while (after < through && positions.length < mostPositions) {
            goOn();
            if (System.nanoTime() - dueNanos >= 0) break;
        }
        return positions;
    }

    /** No match through here is missing from {@link #positionsUntil}. */
    long searchedThrough() {
        return positions.length == mostPositions ? positions[mostPositions - 1] : after;
    }

    /** If so, the last position is only the proof that more match, and belongs to the next page. */
    boolean isFull() {
        return positions.length == mostPositions;
    }

    /** The last position that has been searched, in either direction, or null if there is no more to search. */
    @Nullable
    Position pausedAt() {
        return after >= through ? null : Position.of(backwards ? through + 1 : after);
    }

    private void goOn() {
        requireWanted.run();
        span = pool.submitStretch(this::tryStretch).join();
    }

    /** Returns the span for the next try. */
    private long tryStretch() {
        long beganNanos = System.nanoTime();
        Supplier<Long> stretch = this::searchStretch;
        try {
            long searched = span == LEAST_SPAN ? stretch.get() : TimeLimit.until(beganNanos + STRETCH_NANOS, stretch);
            boolean quick = System.nanoTime() - beganNanos < STRETCH_NANOS / 4;
            return Math.max(LEAST_SPAN, quick ? 2 * searched : searched);
        } catch (OutOfTimeException _) {
            return Math.max(LEAST_SPAN, span / 4);
        }
    }

    /** Changes nothing unless it finishes. Returns how many positions it covered. */
    private long searchStretch() {
        long length = Math.min(span, through - after);
        long from = backwards ? through - length : after;
        if (selection.mode() == Selection.Mode.COUNT) count += view.count(selection.query(), from, from + length);
        else keep(view.find(selection.query(), from, from + length, backwards, mostPositions - positions.length));
        if (backwards) through -= length;
        else after += length;
        return length;
    }

    private void keep(long[] found) {
        int before = positions.length;
        positions = Arrays.copyOf(positions, before + found.length);
        System.arraycopy(found, 0, positions, before, found.length);
    }
}

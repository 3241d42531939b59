package io.kestrel.index.query;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;

/**
 * Like {@link UnionCursor}, for more cursors than memory could hold open, since each keeps its decoded blocks. It marks the
 * matches within a window of steps, and opens one cursor at a time to do so.
 */
final class WideUnionCursor implements Cursor {
    /** The window begins small, for a reader who wants few matches, and doubles for as long as the walk goes on. */
    private static final int LEAST_WINDOW = 64;

    private static final int MOST_WINDOW = 1 << 19;

    private final IntFunction<Cursor> open;
    /** Each member's first match beyond the window, so that one with none in the next window is not opened for it. */
    private final long[] nextMatches;

    private final BitSet matches = new BitSet();
    private long windowStart;
    private long windowEnd = Long.MIN_VALUE;
    private int windowSteps = LEAST_WINDOW;

    /** @param open makes a new cursor for the member with that number */
    WideUnionCursor(int members, IntFunction<Cursor> open) {
        this.open = open;
        nextMatches = new long[members];
        Arrays.fill(nextMatches, Long.MIN_VALUE);
    }

    @Override
    public long seek(long target) {
        while (true) {
            if (target < windowEnd) {
                int found = matches.nextSetBit((int) (Math.max(target, windowStart) - windowStart));
                if (found >= 0) return windowStart + found;
            }
            long start = Math.max(target, Arrays.stream(nextMatches).min().orElse(END));
            if (start == END) return END;
            // A caller who leaps, as an intersection does, would leave most of a large window unread.
            windowSteps = target > windowEnd + windowSteps ? LEAST_WINDOW : Math.min(2 * windowSteps, MOST_WINDOW);
            fill(start);
        }
    }

    private void fill(long start) {
        windowStart = start;
        windowEnd = start + windowSteps;
        matches.clear();
        for (int member = 0; member < nextMatches.length; member++) {
            if (nextMatches[member] >= windowEnd) continue;
            Cursor cursor = open.apply(member);
            long step = cursor.seek(Math.max(start, nextMatches[member]));
            for (; step < windowEnd; step = cursor.seek(step + 1)) matches.set((int) (step - start));
            nextMatches[member] = step;
        }
    }
}

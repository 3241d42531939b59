package io.kestrel.index.query;

import java.util.List;

/**
 * Walks the matches in a range lazily, in either direction. It speaks in <em>steps</em>: a step is the position when
 * walking forwards, and its negative when walking backwards. Steps always rise, so combining cursors needs no direction.
 */
interface Cursor {
    long END = Long.MAX_VALUE;

    /** The first match at or after this step, or {@link #END}. Targets must not fall from one call to the next. */
    long seek(long target);

    /** The range {@code (after, through]} and the direction in which to walk it. */
    record Walk(long after, long through, boolean backwards) {
        long firstStep() {
            return backwards ? -through : after + 1;
        }

        long lastStep() {
            return backwards ? -(after + 1) : through;
        }
    }

    static Cursor everything(Walk walk) {
        return target -> target <= walk.lastStep() ? target : END;
    }

    /** Each cursor leaps to where the one before it landed, until all agree. The rarest sets the pace. */
    static Cursor allOf(List<Cursor> cursors) {
        if (cursors.size() == 1) return cursors.getFirst();
        return target -> {
            long candidate = target;
            for (int i = 0, agreeing = 0; agreeing < cursors.size() && candidate != END; i = (i + 1) % cursors.size()) {
                long found = cursors.get(i).seek(candidate);
                agreeing = found == candidate ? agreeing + 1 : 1;
                candidate = found;
            }
            return candidate;
        };
    }

    static Cursor anyOf(List<Cursor> cursors) {
        return cursors.size() == 1 ? cursors.getFirst() : new UnionCursor(cursors);
    }
}

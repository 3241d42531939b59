package io.kestrel.sequencer;

import java.nio.ByteBuffer;

/**
 * Something that is counted over the committed log, through a position that only moves on. The index is asked about all that is
 * new at once. If an attempt runs out of time over that, its resends ask about shorter stretches, so that each gets further.
 */
abstract class RunningCount {
    /** A value, and the position that decided it or the upper half of a sum. */
    static final int BYTES = 2 * Long.BYTES;

    private static final long WHOLE_LOG = Long.MAX_VALUE;

    /** Doubling alone would bring each attempt back to the stretch that the last one failed at. */
    private static final int SHORTER_AFTER_A_FAILURE = 4;

    /**
     * What committed events have shown. It stays true, whoever leads.
     *
     * @param question equal for counts of the same thing
     * @param stretch how many positions to ask about next
     */
    record State(Object question, long through, long value, long second, long stretch) {
        /** This one, unless the other has come further with the same question. */
        State orFurther(State other) {
            return other.through > through && other.question.equals(question) ? other : this;
        }
    }

    long value;

    /** A position that makes counting on pointless, or 0. */
    long decidedAt;

    private long through;
    private long stretch = WHOLE_LOG;
    /** The length of the stretch that is being asked about, or was when the index threw. */
    private long unfinished;
    /** Whether this attempt has finished a stretch. */
    private boolean gotFurther;

    RunningCount(long after) {
        this.through = after;
    }

    /** Counts only what is new since the last call. */
    final void advance(History history) {
        while (decidedAt == 0 && through < history.head()) {
            long left = history.head() - through;
            unfinished = Math.min(stretch, left);
            add(unfinished == left ? history : history.through(through + unfinished), through);
            through += unfinished;
            gotFurther = true;
            if (unfinished == stretch) stretch *= 2;
            unfinished = 0;
        }
    }

    /** The same from a slice, unless something lies between. */
    final void takeIn(SliceHistory slice) {
        if (decidedAt != 0 || through < slice.start() || through >= slice.head()) return;
        add(slice, through);
        through = slice.head();
    }

    final long through() {
        return through;
    }

    /** The other number that it has found, beside the value. */
    long second() {
        return decidedAt;
    }

    void setSecond(long second) {
        decidedAt = second;
    }

    /** Goes on from what was counted elsewhere, through this position. */
    final void adopt(long position, long itsValue, long itsSecond) {
        through = Math.max(through, position);
        value = itsValue;
        setSecond(itsSecond);
    }

    /** The same from the next {@link #BYTES}, if there are so many. */
    final boolean tryToAdopt(ByteBuffer counts, long position) {
        if (counts.remaining() < BYTES) return false;
        adopt(position, counts.getLong(), counts.getLong());
        return true;
    }

    final State state() {
        // A stretch that followed another had only the rest of the attempt's time, so it gets a try with all of it.
        long next = unfinished == 0 || gotFurther ? stretch : Math.ceilDiv(unfinished, SHORTER_AFTER_A_FAILURE);
        return new State(question(), through, value, second(), next);
    }

    /** Does nothing if the other has counted something else, or has not come as far. */
    final void continueFrom(State other) {
        if (other.through < through || !other.question.equals(question())) return;
        if (other.through > through) unfinished = 0;
        through = other.through;
        value = other.value;
        setSecond(other.second);
        stretch = other.stretch;
    }

    /** Takes in the events from {@code after} to the head. If it throws, it has changed nothing. */
    abstract void add(History history, long after);

    abstract Object question();

    /** What the names in the question take of the heap. */
    abstract long questionBytes();
}

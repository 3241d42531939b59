package io.kestrel.sequencer;

import io.kestrel.model.Int128;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link Balance} of amounts sums, and what the append's own events add to it. */
final class SummedTag {
    private final String tag;
    private final List<String> taken;
    private final @Nullable List<String> returned;

    Int128 change = Int128.ZERO;

    /** The upper 64 bits of the balance's value. */
    long high;

    /** With the append's own events, as the nearest long. */
    long afterAppend;

    /** Whether one of the append's events should have given the tag an amount, and has not. */
    boolean lacksAnAmount;

    /** An empty list stands for every type, and null for none. */
    SummedTag(String tag, List<String> taken, @Nullable List<String> returned) {
        this.tag = tag;
        this.taken = taken;
        this.returned = returned;
    }

    /** @param sign 1 if the event takes, and -1 if it returns */
    void addOwn(int sign, long amount) {
        if (amount < 0) lacksAnAmount = true;
        else change = change.plus(Int128.of(sign * amount));
    }

    Int128 in(EventCounts events, long after) {
        Int128 sum = events.sum(tag, taken, after);
        return returned == null ? sum : sum.minus(events.sum(tag, returned, after));
    }
}

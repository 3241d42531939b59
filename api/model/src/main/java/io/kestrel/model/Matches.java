package io.kestrel.model;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link Selection} found.
 *
 * @param count the number of matches if only that was asked for, and otherwise the number of {@code events}
 * @param truncated more events match than were returned. The read's head is then a safe {@code after} only for a decision
 *     that the rest cannot change, such as one on the latest event.
 * @param newest the answer to {@link Selection#newest}, if anything matches
 * @param sum the answer to {@link Selection#sum}
 */
public record Matches(
        List<StoredEvent> events,
        long count,
        boolean truncated,
        @Nullable Newest newest,
        BigInteger sum) {
    public Matches {
        events = PackedEvents.orCopyOf(events);
    }

    public Matches(List<StoredEvent> events, long count, boolean truncated) {
        this(events, count, truncated, null, BigInteger.ZERO);
    }

    public static Matches ofNewest(@Nullable Newest newest) {
        return new Matches(List.of(), 0, false, newest, BigInteger.ZERO);
    }

    public static Matches summed(BigInteger sum) {
        return new Matches(List.of(), 0, false, null, sum);
    }

    public static Matches of(List<StoredEvent> events, boolean truncated) {
        return new Matches(events, events.size(), truncated);
    }

    public static Matches counted(long count) {
        return new Matches(List.of(), count, false);
    }
}

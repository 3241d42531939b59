package io.kestrel.model;

import java.util.List;

/**
 * What one {@link Selection} found.
 *
 * @param count the number of matches if only that was asked for, and otherwise the number of {@code events}
 * @param truncated more events match than were returned, so the read's head is no safe {@code after}
 */
public record Matches(List<StoredEvent> events, long count, boolean truncated) {
    public Matches {
        events = PackedEvents.orCopyOf(events);
    }

    public static Matches of(List<StoredEvent> events, boolean truncated) {
        return new Matches(events, events.size(), truncated);
    }

    public static Matches counted(long count) {
        return new Matches(List.of(), count, false);
    }
}

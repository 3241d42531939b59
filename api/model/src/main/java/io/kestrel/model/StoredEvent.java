package io.kestrel.model;

import java.time.Instant;
import java.util.NoSuchElementException;

/** A committed event. Timestamps never decrease along the log. */
public record StoredEvent(Position position, long timestampMillis, Event event) {
    public Instant timestamp() {
        return Instant.ofEpochMilli(timestampMillis);
    }

    /**
     * What follows {@code prefix} in the first tag that begins with it: {@code "A1"} for {@code "seat:"} and {@code seat:A1}.
     *
     * @throws NoSuchElementException if the event has no such tag
     */
    public String tagValue(String prefix) {
        for (String tag : event.tags()) {
            if (tag.startsWith(prefix)) return tag.substring(prefix.length());
        }
        throw new NoSuchElementException(
                "the event at position " + position + " has no tag that begins with " + prefix);
    }
}

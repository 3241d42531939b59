package io.kestrel.model;

import java.time.Instant;

/** A committed event. Timestamps never decrease along the log. */
public record StoredEvent(Position position, long timestampMillis, Event event) {
    public Instant timestamp() {
        return Instant.ofEpochMilli(timestampMillis);
    }
}

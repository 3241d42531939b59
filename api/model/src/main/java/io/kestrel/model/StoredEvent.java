package io.kestrel.model;

import java.time.Instant;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A committed event. Timestamps never decrease along the log.
 *
 * @param lastOfAppend no later event of its append matches the query that found it, whatever the read's range, limit and
 *     direction. It depends on that query, so it is no part of equality.
 * @param writer the name of the token that appended it, or empty. It is no part of equality either.
 */
public record StoredEvent(Position position, long timestampMillis, Event event, boolean lastOfAppend, String writer) {
    /** What a token may be called. */
    public static final Pattern WRITER = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,62}");

    public StoredEvent(Position position, long timestampMillis, Event event) {
        this(position, timestampMillis, event, true, "");
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StoredEvent stored
                && position.equals(stored.position)
                && timestampMillis == stored.timestampMillis
                && event.equals(stored.event);
    }

    @Override
    public int hashCode() {
        return Objects.hash(position, timestampMillis, event);
    }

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

package io.kestrel.gateway.umadb;

import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * UmaDB commits a processor's position in some other log together with an append. Our log holds only events, so the
 * position rides on them as a reserved tag and metadata entry. An append of no events writes a marker to carry it.
 * UmaDB's clients are shown none of this.
 */
record Tracking(String source, long position) {
    /** The marker's type, the metadata entry's name, and the start of the tag. */
    static final String RESERVED = "umadb:tracking";

    static Query ofSource(String source) {
        return Query.tagged(tag(source));
    }

    static boolean isMarker(StoredEvent stored) {
        return stored.event().type().equals(RESERVED);
    }

    /** Null also if an entry written through another protocol only looks like ours. */
    static @Nullable Tracking on(Event event) {
        String entry = event.metadata().getOrDefault(RESERVED, "");
        int colon = entry.indexOf(':');
        if (colon < 0) return null;
        try {
            return new Tracking(entry.substring(colon + 1), Long.parseUnsignedLong(entry, 0, colon, 10));
        } catch (NumberFormatException _) {
            return null;
        }
    }

    boolean isAfter(Tracking other) {
        return Long.compareUnsigned(position, other.position) > 0;
    }

    List<Event> stamp(List<Event> events) {
        // Made once, since the request has paid for only one copy of its source.
        String tag = tag(source);
        String entry = Long.toUnsignedString(position) + ":" + source;
        return (events.isEmpty() ? List.of(Event.of(RESERVED)) : events)
                .stream().map(event -> stamp(event, tag, entry)).toList();
    }

    private static Event stamp(Event event, String tag, String entry) {
        List<String> tags = new ArrayList<>(event.tags());
        tags.add(tag);
        Map<String, String> metadata = new HashMap<>(event.metadata());
        metadata.put(RESERVED, entry);
        return new Event(event.type(), tags, event.data(), event.id(), metadata);
    }

    private static String tag(String source) {
        return RESERVED + ":" + source;
    }
}

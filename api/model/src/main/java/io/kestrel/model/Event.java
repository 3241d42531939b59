package io.kestrel.model;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Something that happened. Its type and tags are what queries see; they are compared byte for byte. */
public record Event(
        String type, List<String> tags, Data data, @Nullable UUID id, Map<String, String> metadata) {
    /** The W3C's names. They describe an attempt and not what happened, so each retry may have new values. */
    private static final Set<String> TRACE_CONTEXT = Set.of("traceparent", "tracestate", "baggage");

    /** Tags are a set, but they keep the order in which they were given. */
    public Event {
        Objects.requireNonNull(type, "type");
        Objects.requireNonNull(data, "data");
        tags = Names.distinct(tags);
        metadata = Map.copyOf(metadata);
    }

    public static Event of(String type, String... tags) {
        return new Event(type, List.of(tags), Data.EMPTY, null, Map.of());
    }

    public static Event of(String type, List<String> tags, Data data) {
        return new Event(type, tags, data, null, Map.of());
    }

    public Event withData(Data newData) {
        return new Event(type, tags, newData, id, metadata);
    }

    public Event withData(String text) {
        return withData(Data.of(text));
    }

    public Event withId(UUID newId) {
        return new Event(type, tags, data, newId, metadata);
    }

    public Event withMetadata(Map<String, String> newMetadata) {
        return new Event(type, tags, data, id, newMetadata);
    }

    /**
     * Equal but for the order of the tags, and for trace context. This decides whether a reused key is a resend or a
     * mistake.
     */
    public boolean sameAs(Event other) {
        return type.equals(other.type)
                && tags.size() == other.tags.size()
                && tags.containsAll(other.tags)
                && data.equals(other.data)
                && Objects.equals(id, other.id)
                && hasMetadataOf(other)
                && other.hasMetadataOf(this);
    }

    private boolean hasMetadataOf(Event other) {
        return other.metadata.entrySet().stream()
                .allMatch(entry ->
                        entry.getValue().equals(metadata.get(entry.getKey())) || isTraceContext(entry.getKey()));
    }

    public boolean hasTraceContext() {
        return metadata.keySet().stream().anyMatch(Event::isTraceContext);
    }

    private static boolean isTraceContext(String name) {
        return TRACE_CONTEXT.contains(name.toLowerCase(Locale.ROOT));
    }
}

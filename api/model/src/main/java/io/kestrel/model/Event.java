package io.kestrel.model;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Something that happened. Its type and tags are what queries see; they are compared byte for byte.
 *
 * @param amounts for some of its tags, a whole number that limits, rules and reads can sum
 * @param perPicked whether the store repeats it for each tag of its append's {@link Pick}, with that tag added. No stored event is.
 */
public record Event(
        String type,
        List<String> tags,
        Data data,
        @Nullable UUID id,
        Map<String, String> metadata,
        Map<String, Long> amounts,
        boolean perPicked) {
    /** The W3C's names. They describe an attempt and not what happened, so each retry may have new values. */
    private static final Set<String> TRACE_CONTEXT = Set.of("traceparent", "tracestate", "baggage");

    /** Tags are a set, but they keep the order in which they were given. */
    public Event {
        Objects.requireNonNull(type, "type");
        Objects.requireNonNull(data, "data");
        tags = Names.distinct(tags);
        metadata = Map.copyOf(metadata);
        amounts = Map.copyOf(amounts);
    }

    public Event(
            String type,
            List<String> tags,
            Data data,
            @Nullable UUID id,
            Map<String, String> metadata,
            Map<String, Long> amounts) {
        this(type, tags, data, id, metadata, amounts, false);
    }

    public Event(String type, List<String> tags, Data data, @Nullable UUID id, Map<String, String> metadata) {
        this(type, tags, data, id, metadata, Map.of());
    }

    public static Event of(String type, String... tags) {
        return new Event(type, List.of(tags), Data.EMPTY, null, Map.of());
    }

    public static Event of(String type, List<String> tags, Data data) {
        return new Event(type, tags, data, null, Map.of());
    }

    public Event withData(Data newData) {
        return new Event(type, tags, newData, id, metadata, amounts, perPicked);
    }

    public Event withData(String text) {
        return withData(Data.of(text));
    }

    public Event withId(UUID newId) {
        return new Event(type, tags, data, newId, metadata, amounts, perPicked);
    }

    public Event withMetadata(Map<String, String> newMetadata) {
        return new Event(type, tags, data, id, newMetadata, amounts, perPicked);
    }

    /** Gives one of its own tags an amount, from 0 to {@link Amounts#MOST}. */
    public Event withAmount(String tag, long amount) {
        if (amounts.isEmpty()) return withAmounts(Map.of(tag, amount));
        Map<String, Long> all = new HashMap<>(amounts);
        all.put(tag, amount);
        return withAmounts(all);
    }

    public Event withAmounts(Map<String, Long> newAmounts) {
        return new Event(type, tags, data, id, metadata, newAmounts, perPicked);
    }

    /** Marks it as {@link #perPicked}. */
    public Event forEachPicked() {
        return new Event(type, tags, data, id, metadata, amounts, true);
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
                && amounts.equals(other.amounts)
                && perPicked == other.perPicked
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

    public static boolean isTraceContext(String name) {
        return TRACE_CONTEXT.contains(name.toLowerCase(Locale.ROOT));
    }
}

package io.kestrel.gateway.call;

import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Whether a query matches any of an append's events. Trying each item on each event takes billions of comparisons within the
 * limits, so this takes 64 events at a time, as the bits of a word.
 */
final class AnyMatch {
    private final Map<String, Long> eventsByType = new HashMap<>();
    private final Map<String, Long> eventsByTag = new HashMap<>();

    private AnyMatch(List<Event> block) {
        for (int i = 0; i < block.size(); i++) {
            eventsByType.merge(block.get(i).type(), 1L << i, (a, b) -> a | b);
            for (String tag : block.get(i).tags()) eventsByTag.merge(tag, 1L << i, (a, b) -> a | b);
        }
    }

    static boolean among(List<Event> events, Query query) {
        if (query.matchesEverything()) return !events.isEmpty();
        for (int from = 0; from < events.size(); from += Long.SIZE) {
            var block = new AnyMatch(events.subList(from, Math.min(events.size(), from + Long.SIZE)));
            if (query.items().stream().anyMatch(block::matches)) return true;
        }
        return false;
    }

    private boolean matches(Query.Item item) {
        long events = item.types().isEmpty() ? -1 : 0;
        for (String type : item.types()) events |= eventsByType.getOrDefault(type, 0L);
        for (String tag : item.tags()) events &= eventsByTag.getOrDefault(tag, 0L);
        return events != 0;
    }
}

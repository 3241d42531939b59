package io.kestrel.gateway.call;

import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.node.api.HeapLimits;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates the size of the events of a request that is too large for this node to decode, to learn whether any node would take it.
 * Invalid is final, and a copy of a legal request may have committed through a larger node. So it never overestimates.
 */
public final class SizeEstimator {
    private static final int MOST_PARTS = 2 + Limits.TAGS_PER_EVENT + 2 * Limits.METADATA_ENTRIES;

    public enum Part {
        TYPE,
        DATA,
        TAG,
        METADATA
    }

    private record Place(Part part, int nameHash) {}

    private final Map<Place, Long> event = new HashMap<>();
    private long events;
    private long bytes;
    private long largestDataBytes;

    /** It replaces an earlier part of this event with the same name, as a repeated tag or field does when decoded. */
    public void add(Part part, int nameHash, long partBytes) {
        var place = new Place(part, nameHash);
        if (event.size() < MOST_PARTS || event.containsKey(place)) event.put(place, partBytes);
    }

    public void endEvent() {
        events++;
        for (long partBytes : event.values()) bytes += partBytes;
        largestDataBytes = Math.max(largestDataBytes, event.getOrDefault(new Place(Part.DATA, 0), 0L));
        event.clear();
    }

    /** Invalid if the request is over a limit of every node, and otherwise Refused by this one. */
    public RuntimeException verdict() {
        if (largestDataBytes > Limits.DATA_BYTES) return over("hold data of", largestDataBytes, Limits.DATA_BYTES);
        if (bytes > Limits.APPEND_BYTES) return over("hold", bytes, Limits.APPEND_BYTES);
        if (events <= Limits.EVENTS_PER_APPEND) return HeapLimits.tooSmall();
        return InvalidRequestException.tooLarge(
                "events", "a request may hold " + Limits.EVENTS_PER_APPEND + " events; split it");
    }

    private static InvalidRequestException over(String what, long bytes, int limit) {
        return InvalidRequestException.tooLarge(
                "events", "%s %d bytes, over the limit of %d; split it".formatted(what, bytes, limit));
    }
}

package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.model.Event;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** An append's key and events as a {@link BatchWriter} takes them, for callers that have objects. */
public final class EncodedAppend {
    private final byte[] key;
    private final byte[] events;
    private final int eventCount;

    private EncodedAppend(byte[] key, byte[] events, int eventCount) {
        this.key = key;
        this.events = events;
        this.eventCount = eventCount;
    }

    public static EncodedAppend of(String key, List<Event> events) {
        check(!events.isEmpty(), "an append has at least one event");
        return new EncodedAppend(key.getBytes(StandardCharsets.UTF_8), EventMessage.encode(events), events.size());
    }

    public int eventCount() {
        return eventCount;
    }

    /** About what this append adds to a batch, before compression. */
    public int sizeBytes() {
        return key.length + events.length;
    }

    public void addTo(BatchWriter writer) {
        writer.beginAppend(key, 0, key.length, eventCount);
        writer.addEvents(events, 0, events.length, eventCount);
    }
}

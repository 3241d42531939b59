package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.model.Event;
import java.util.List;

/** An append's key and events as log bytes. Any thread makes one, which leaves the serial thread only a copy. */
public final class EncodedAppend {
    private static final int TYPICAL_FIELD_BYTES = 128;

    private final byte[] bytes;
    private final int sizeBytes;
    private final int eventCount;

    private EncodedAppend(byte[] bytes, int sizeBytes, int eventCount) {
        this.bytes = bytes;
        this.sizeBytes = sizeBytes;
        this.eventCount = eventCount;
    }

    public static EncodedAppend of(String key, List<Event> events) {
        check(!events.isEmpty(), "an append has at least one event");
        int expectedBytes = key.length();
        for (Event event : events)
            expectedBytes += TYPICAL_FIELD_BYTES + event.data().size();

        var out = new FieldWriter(expectedBytes);
        for (int i = 0; i < events.size(); i++)
            EventRecord.write(out, events.get(i), i == 0 ? key : null, events.size());
        return new EncodedAppend(out.array(), out.size(), events.size());
    }

    public int eventCount() {
        return eventCount;
    }

    /** What this append adds to a batch. */
    public int sizeBytes() {
        return sizeBytes;
    }

    void copyTo(byte[] target, int at) {
        System.arraycopy(bytes, 0, target, at, sizeBytes);
    }
}

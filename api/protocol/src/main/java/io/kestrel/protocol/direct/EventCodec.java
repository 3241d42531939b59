package io.kestrel.protocol.direct;

import io.kestrel.model.Event;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.Wire;
import java.util.List;

/** Writes {@code Event} and {@code StoredEvent}. */
final class EventCodec {
    private static final int ENTRY_KEY = 1;
    private static final int ENTRY_VALUE = 2;
    private static final int TYPICAL_NAME_BYTES = 160;

    private static final int PACKED_GROWTH_BYTES = 16;

    private EventCodec() {}

    static int expectedBytes(Event event) {
        return TYPICAL_NAME_BYTES + event.data().size();
    }

    static void write(ProtoWriter out, int field, Event event) {
        int mark = out.begin(field);
        out.text(Wire.Event.TYPE_FIELD_NUMBER, event.type());
        out.texts(Wire.Event.TAGS_FIELD_NUMBER, event.tags());
        out.bytes(Wire.Event.DATA_FIELD_NUMBER, event.data().sharedArray());
        if (event.id() != null) out.text(Wire.Event.ID_FIELD_NUMBER, event.id().toString());
        if (!event.metadata().isEmpty()) event.metadata().forEach((name, value) -> writeMetadata(out, name, value));
        if (!event.amounts().isEmpty()) event.amounts().forEach((tag, amount) -> writeAmount(out, tag, amount));
        out.flag(Wire.Event.PER_PICKED_FIELD_NUMBER, event.perPicked());
        out.end(mark);
    }

    private static void writeAmount(ProtoWriter out, String tag, long amount) {
        int mark = out.begin(Wire.Event.AMOUNTS_FIELD_NUMBER);
        out.presentText(ENTRY_KEY, tag);
        out.presentNumber(ENTRY_VALUE, amount);
        out.end(mark);
    }

    static int expectedBytes(List<StoredEvent> events) {
        if (events instanceof PackedEvents packed) return packed.sizeBytes() + PACKED_GROWTH_BYTES * packed.size();
        int bytes = 0;
        for (StoredEvent stored : events) bytes += expectedBytes(stored.event());
        return bytes;
    }

    static void write(ProtoWriter out, int field, int blocksField, List<StoredEvent> events) {
        if (events instanceof PackedEvents packed) packed.copyTo(new PackedWriter(out, field, blocksField));
        else for (StoredEvent stored : events) write(out, field, stored);
    }

    private static void write(ProtoWriter out, int field, StoredEvent stored) {
        int mark = out.begin(field);
        out.number(Wire.StoredEvent.POSITION_FIELD_NUMBER, stored.position().value());
        out.number(Wire.StoredEvent.TIMESTAMP_MILLIS_FIELD_NUMBER, stored.timestampMillis());
        write(out, Wire.StoredEvent.EVENT_FIELD_NUMBER, stored.event());
        out.flag(Wire.StoredEvent.APPEND_CONTINUES_FIELD_NUMBER, !stored.lastOfAppend());
        out.text(Wire.StoredEvent.WRITER_FIELD_NUMBER, stored.writer());
        out.end(mark);
    }

    static void writeMetadata(ProtoWriter out, String name, String value) {
        int mark = out.begin(Wire.Event.METADATA_FIELD_NUMBER);
        out.presentText(ENTRY_KEY, name);
        out.presentText(ENTRY_VALUE, value);
        out.end(mark);
    }
}

package io.kestrel.protocol.direct;

import io.kestrel.model.PackedEvents;
import io.kestrel.protocol.Wire;
import java.util.UUID;

/** Copies events as the log keeps them into a repeated {@code StoredEvent} field. */
final class PackedWriter implements PackedEvents.Fields {
    private final ProtoWriter out;
    private final int field;
    private int storedMark;
    private int eventMark;

    PackedWriter(ProtoWriter out, int field) {
        this.out = out;
        this.field = field;
    }

    @Override
    public void begin(long position, long timestampMillis) {
        storedMark = out.begin(field);
        out.number(Wire.StoredEvent.POSITION_FIELD_NUMBER, position);
        out.number(Wire.StoredEvent.TIMESTAMP_MILLIS_FIELD_NUMBER, timestampMillis);
        eventMark = out.begin(Wire.StoredEvent.EVENT_FIELD_NUMBER);
    }

    @Override
    public void type(byte[] bytes, int offset, int length) {
        out.presentBytes(Wire.Event.TYPE_FIELD_NUMBER, bytes, offset, length);
    }

    @Override
    public void tag(byte[] bytes, int offset, int length) {
        out.presentBytes(Wire.Event.TAGS_FIELD_NUMBER, bytes, offset, length);
    }

    @Override
    public void data(byte[] bytes, int offset, int length) {
        if (length > 0) out.presentBytes(Wire.Event.DATA_FIELD_NUMBER, bytes, offset, length);
    }

    @Override
    public void id(UUID id) {
        out.text(Wire.Event.ID_FIELD_NUMBER, id.toString());
    }

    @Override
    public void metadata(String name, String value) {
        EventCodec.writeMetadata(out, name, value);
    }

    @Override
    public void end() {
        out.end(eventMark);
        out.end(storedMark);
    }
}

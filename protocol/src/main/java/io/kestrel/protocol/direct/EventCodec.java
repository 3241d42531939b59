package io.kestrel.protocol.direct;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** {@code Event} and {@code StoredEvent}. */
final class EventCodec {
    private static final int ENTRY_KEY = 1;
    private static final int ENTRY_VALUE = 2;
    private static final int TYPICAL_NAME_BYTES = 160;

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
        out.end(mark);
    }

    static void write(ProtoWriter out, int field, StoredEvent stored) {
        int mark = out.begin(field);
        out.number(Wire.StoredEvent.POSITION_FIELD_NUMBER, stored.position().value());
        out.number(Wire.StoredEvent.TIMESTAMP_MILLIS_FIELD_NUMBER, stored.timestampMillis());
        write(out, Wire.StoredEvent.EVENT_FIELD_NUMBER, stored.event());
        out.end(mark);
    }

    static StoredEvent readStored(CodedInputStream in) throws IOException {
        long position = 0;
        long timestampMillis = 0;
        Event event = null;
        int outer = in.pushLimit(in.readRawVarint32());
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Wire.StoredEvent.POSITION_FIELD_NUMBER -> position = in.readUInt64();
                case Wire.StoredEvent.TIMESTAMP_MILLIS_FIELD_NUMBER -> timestampMillis = in.readInt64();
                case Wire.StoredEvent.EVENT_FIELD_NUMBER -> event = readEvent(in);
                default -> in.skipField(tag);
            }
        }
        in.popLimit(outer);
        if (event == null) throw new IOException("position " + position + " came without its event");
        return new StoredEvent(Position.of(position), timestampMillis, event);
    }

    private static Event readEvent(CodedInputStream in) throws IOException {
        String type = "";
        List<String> tags = new ArrayList<>(4);
        Data data = Data.EMPTY;
        UUID id = null;
        Map<String, String> metadata = null;
        int outer = in.pushLimit(in.readRawVarint32());
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Wire.Event.TYPE_FIELD_NUMBER -> type = in.readString();
                case Wire.Event.TAGS_FIELD_NUMBER -> tags.add(in.readString());
                case Wire.Event.DATA_FIELD_NUMBER -> data = Data.wrap(in.readByteArray());
                case Wire.Event.ID_FIELD_NUMBER -> id = FromWire.uuid("id", in.readString());
                case Wire.Event.METADATA_FIELD_NUMBER -> {
                    if (metadata == null) metadata = new HashMap<>();
                    readMetadata(in, metadata);
                }
                default -> in.skipField(tag);
            }
        }
        in.popLimit(outer);
        return new Event(type, tags, data, id, metadata == null ? Map.of() : metadata);
    }

    private static void writeMetadata(ProtoWriter out, String name, String value) {
        int mark = out.begin(Wire.Event.METADATA_FIELD_NUMBER);
        out.presentText(ENTRY_KEY, name);
        out.presentText(ENTRY_VALUE, value);
        out.end(mark);
    }

    private static void readMetadata(CodedInputStream in, Map<String, String> metadata) throws IOException {
        String name = "";
        String value = "";
        int outer = in.pushLimit(in.readRawVarint32());
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case ENTRY_KEY -> name = in.readString();
                case ENTRY_VALUE -> value = in.readString();
                default -> in.skipField(tag);
            }
        }
        in.popLimit(outer);
        metadata.put(name, value);
    }
}

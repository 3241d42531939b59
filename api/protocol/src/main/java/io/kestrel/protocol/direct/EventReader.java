package io.kestrel.protocol.direct;

import static io.kestrel.protocol.direct.ProtoReader.SIZED;
import static io.kestrel.protocol.direct.ProtoReader.VARINT;

import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.PackedEvents;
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
import java.util.function.BiConsumer;

/** Reads the events that a node sends: {@code Delivery}, {@code Page} and {@code Matches}. */
public final class EventReader {
    private static final int ENTRY_KEY = 1;
    private static final int ENTRY_VALUE = 2;
    private static final Matches NOTHING = Matches.counted(0);

    private EventReader() {}

    public static EventPage delivery(byte[] message, int length) throws IOException {
        return delivery(message, length, true);
    }

    /** With its events left out, to be {@linkplain #visit visited}. */
    public static EventPage bareDelivery(byte[] message, int length) throws IOException {
        return delivery(message, length, false);
    }

    /** Shows the events of a delivery where they lie, and makes no objects for them. */
    public static void visit(byte[] message, int length, PackedEvents.Fields visitor) throws IOException {
        ProtoReader in = new ProtoReader(message, length);
        while (in.hasMore()) {
            int tag = in.tag();
            if (tag == (Wire.Delivery.EVENTS_FIELD_NUMBER << 3 | SIZED)) visitStored(in, message, visitor);
            else in.skip(tag);
        }
    }

    private static EventPage delivery(byte[] message, int length, boolean withEvents) throws IOException {
        ProtoReader in = new ProtoReader(message, length);
        List<StoredEvent> events = new ArrayList<>();
        long through = 0;
        String history = "";
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Delivery.EVENTS_FIELD_NUMBER << 3 | SIZED -> {
                    if (withEvents) events.add(stored(in));
                    else in.skip(tag);
                }
                case Wire.Delivery.THROUGH_FIELD_NUMBER << 3 | VARINT -> through = in.number();
                case Wire.Delivery.HISTORY_FIELD_NUMBER << 3 | SIZED -> history = in.text();
                default -> in.skip(tag);
            }
        }
        return new EventPage(Matches.of(events, false), Position.of(through), history);
    }

    public static EventPage page(byte[] message, int length) throws IOException {
        ProtoReader in = new ProtoReader(message, length);
        Matches matches = NOTHING;
        long head = 0;
        long searchedTo = 0;
        String history = "";
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Page.HEAD_FIELD_NUMBER << 3 | VARINT -> head = in.number();
                case Wire.Page.MATCHES_FIELD_NUMBER << 3 | SIZED -> matches = matches(in);
                case Wire.Page.SEARCHED_TO_FIELD_NUMBER << 3 | VARINT -> searchedTo = in.number();
                case Wire.Page.HISTORY_FIELD_NUMBER << 3 | SIZED -> history = in.text();
                default -> in.skip(tag);
            }
        }
        return new EventPage(matches, Position.of(head), history, searchedTo);
    }

    static Matches matches(ProtoReader in) throws IOException {
        List<StoredEvent> events = null;
        long count = 0;
        boolean truncated = false;
        Newest newest = null;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Matches.EVENTS_FIELD_NUMBER << 3 | SIZED -> {
                    if (events == null) events = new ArrayList<>(1);
                    events.add(stored(in));
                }
                case Wire.Matches.COUNT_FIELD_NUMBER << 3 | VARINT -> count = in.number();
                case Wire.Matches.TRUNCATED_FIELD_NUMBER << 3 | VARINT -> truncated = in.number() != 0;
                case Wire.Matches.NEWEST_FIELD_NUMBER << 3 | SIZED -> newest = newest(in);
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        if (newest != null) return Matches.ofNewest(newest);
        if (events == null && count == 0 && !truncated) return NOTHING;
        return new Matches(events == null ? List.of() : events, count, truncated);
    }

    private static Newest newest(ProtoReader in) throws IOException {
        long position = 0;
        String type = "";
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Newest.POSITION_FIELD_NUMBER << 3 | VARINT -> position = in.number();
                case Wire.Newest.TYPE_FIELD_NUMBER << 3 | SIZED -> type = in.text();
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        return new Newest(Position.of(position), type);
    }

    static StoredEvent stored(ProtoReader in) throws IOException {
        long position = 0;
        long timestampMillis = 0;
        Event event = null;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.StoredEvent.POSITION_FIELD_NUMBER << 3 | VARINT -> position = in.number();
                case Wire.StoredEvent.TIMESTAMP_MILLIS_FIELD_NUMBER << 3 | VARINT -> timestampMillis = in.number();
                case Wire.StoredEvent.EVENT_FIELD_NUMBER << 3 | SIZED -> event = event(in);
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        if (event == null) throw new IOException("position " + position + " came without its event");
        return new StoredEvent(Position.of(position), timestampMillis, event);
    }

    private static Event event(ProtoReader in) throws IOException {
        String type = "";
        List<String> tags = new ArrayList<>(4);
        Data data = Data.EMPTY;
        UUID id = null;
        Map<String, String> metadata = null;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Event.TYPE_FIELD_NUMBER << 3 | SIZED -> type = in.text();
                case Wire.Event.TAGS_FIELD_NUMBER << 3 | SIZED -> tags.add(in.text());
                case Wire.Event.DATA_FIELD_NUMBER << 3 | SIZED -> data = Data.wrap(in.bytes());
                case Wire.Event.ID_FIELD_NUMBER << 3 | SIZED -> id = FromWire.uuid("id", in.text());
                case Wire.Event.METADATA_FIELD_NUMBER << 3 | SIZED -> {
                    if (metadata == null) metadata = new HashMap<>();
                    entry(in, metadata::put);
                }
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        return new Event(type, frozen(tags), data, id, metadata == null ? Map.of() : metadata);
    }

    /** It relies on the fields coming in the order of their numbers, as every protobuf encoder writes them. */
    private static void visitStored(ProtoReader in, byte[] message, PackedEvents.Fields visitor) throws IOException {
        long position = 0;
        long timestampMillis = 0;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.StoredEvent.POSITION_FIELD_NUMBER << 3 | VARINT -> position = in.number();
                case Wire.StoredEvent.TIMESTAMP_MILLIS_FIELD_NUMBER << 3 | VARINT -> timestampMillis = in.number();
                case Wire.StoredEvent.EVENT_FIELD_NUMBER << 3 | SIZED -> {
                    visitor.begin(position, timestampMillis);
                    visitEvent(in, message, visitor);
                    visitor.end();
                }
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
    }

    private static void visitEvent(ProtoReader in, byte[] message, PackedEvents.Fields visitor) throws IOException {
        boolean dataIsDue = true;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            if (dataIsDue && tag >>> 3 >= Wire.Event.DATA_FIELD_NUMBER) {
                dataIsDue = false;
                // Empty data is left off the wire.
                if (tag >>> 3 > Wire.Event.DATA_FIELD_NUMBER) visitor.data(message, 0, 0);
            }
            switch (tag) {
                case Wire.Event.TYPE_FIELD_NUMBER << 3 | SIZED -> {
                    int length = in.passOver();
                    visitor.type(message, in.offset() - length, length);
                }
                case Wire.Event.TAGS_FIELD_NUMBER << 3 | SIZED -> {
                    int length = in.passOver();
                    visitor.tag(message, in.offset() - length, length);
                }
                case Wire.Event.DATA_FIELD_NUMBER << 3 | SIZED -> {
                    int length = in.passOver();
                    visitor.data(message, in.offset() - length, length);
                }
                case Wire.Event.ID_FIELD_NUMBER << 3 | SIZED -> {
                    UUID id = FromWire.uuid("id", in.text());
                    if (id != null) visitor.id(id);
                }
                case Wire.Event.METADATA_FIELD_NUMBER << 3 | SIZED -> entry(in, visitor::metadata);
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        if (dataIsDue) visitor.data(message, 0, 0);
    }

    /** The event would make a copy of its own, by way of two more arrays. */
    private static List<String> frozen(List<String> tags) {
        return switch (tags.size()) {
            case 1 -> List.of(tags.get(0));
            case 2 -> List.of(tags.get(0), tags.get(1));
            case 3 -> List.of(tags.get(0), tags.get(1), tags.get(2));
            case 4 -> List.of(tags.get(0), tags.get(1), tags.get(2), tags.get(3));
            default -> tags;
        };
    }

    private static void entry(ProtoReader in, BiConsumer<String, String> metadata) throws IOException {
        String name = "";
        String value = "";
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case ENTRY_KEY << 3 | SIZED -> name = in.text();
                case ENTRY_VALUE << 3 | SIZED -> value = in.text();
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        metadata.accept(name, value);
    }
}

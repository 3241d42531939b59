package io.kestrel.protocol.direct;

import static io.kestrel.protocol.direct.ProtoReader.SIZED;
import static io.kestrel.protocol.direct.ProtoReader.VARINT;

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
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;

/** Makes the events of one message into objects. Neighbours mostly share some tags, and so share those strings. */
final class EventDecoder implements BlockReader.Handler {
    private static final int ENTRY_KEY = 1;
    private static final int ENTRY_VALUE = 2;

    private final List<StoredEvent> events = new ArrayList<>();
    private final List<String> tags = new ArrayList<>();
    private String lastWriter = "";
    private List<String> lastTags = List.of();
    private long unpackedBytes;

    void addStored(ProtoReader in) throws IOException {
        events.add(stored(in));
    }

    void addBlock(ProtoReader in) throws IOException {
        unpackedBytes += BlockReader.read(in, this);
    }

    @Override
    public void onEvent(long position, long timestampMillis, boolean lastOfAppend, String writer, ProtoReader in)
            throws IOException {
        events.add(new StoredEvent(Position.of(position), timestampMillis, event(in), lastOfAppend, writer));
    }

    List<StoredEvent> events() {
        return events;
    }

    long unpackedBytes() {
        return unpackedBytes;
    }

    StoredEvent stored(ProtoReader in) throws IOException {
        long position = 0;
        long timestampMillis = 0;
        Event event = null;
        boolean lastOfAppend = true;
        String writer = "";
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.StoredEvent.POSITION_FIELD_NUMBER << 3 | VARINT -> position = in.number();
                case Wire.StoredEvent.TIMESTAMP_MILLIS_FIELD_NUMBER << 3 | VARINT -> timestampMillis = in.number();
                case Wire.StoredEvent.EVENT_FIELD_NUMBER << 3 | SIZED -> event = event(in);
                case Wire.StoredEvent.APPEND_CONTINUES_FIELD_NUMBER << 3 | VARINT -> lastOfAppend = in.number() == 0;
                case Wire.StoredEvent.WRITER_FIELD_NUMBER << 3 | SIZED -> writer = in.text(lastWriter);
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        if (event == null) throw new IOException("position " + position + " came without its event");
        lastWriter = writer;
        return new StoredEvent(Position.of(position), timestampMillis, event, lastOfAppend, writer);
    }

    private Event event(ProtoReader in) throws IOException {
        String type = "";
        tags.clear();
        Data data = Data.EMPTY;
        UUID id = null;
        Map<String, String> metadata = null;
        Map<String, Long> amounts = null;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Event.TYPE_FIELD_NUMBER << 3 | SIZED -> type = KnownType.read(in);
                case Wire.Event.TAGS_FIELD_NUMBER << 3 | SIZED ->
                    tags.add(in.text(tags.size() < lastTags.size() ? lastTags.get(tags.size()) : ""));
                case Wire.Event.DATA_FIELD_NUMBER << 3 | SIZED -> data = Data.wrap(in.bytes());
                case Wire.Event.ID_FIELD_NUMBER << 3 | SIZED -> id = FromWire.uuid("id", in.text());
                case Wire.Event.METADATA_FIELD_NUMBER << 3 | SIZED -> {
                    if (metadata == null) metadata = new HashMap<>();
                    entry(in, metadata::put);
                }
                case Wire.Event.AMOUNTS_FIELD_NUMBER << 3 | SIZED -> {
                    if (amounts == null) amounts = new HashMap<>();
                    amount(in, amounts::put);
                }
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        lastTags = frozen(tags);
        return new Event(
                type, lastTags, data, id, metadata == null ? Map.of() : metadata, amounts == null ? Map.of() : amounts);
    }

    /** The event would make a copy of its own, by way of two more arrays. */
    private static List<String> frozen(List<String> tags) {
        return switch (tags.size()) {
            case 1 -> List.of(tags.get(0));
            case 2 -> List.of(tags.get(0), tags.get(1));
            case 3 -> List.of(tags.get(0), tags.get(1), tags.get(2));
            case 4 -> List.of(tags.get(0), tags.get(1), tags.get(2), tags.get(3));
            default -> List.copyOf(tags);
        };
    }

    static void amount(ProtoReader in, ObjLongConsumer<String> amounts) throws IOException {
        String ofTag = "";
        long amount = 0;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            if (tag == (ENTRY_KEY << 3 | SIZED)) ofTag = in.text();
            else if (tag == (ENTRY_VALUE << 3 | VARINT)) amount = in.number();
            else in.skip(tag);
        }
        in.leave(outer);
        amounts.accept(ofTag, amount);
    }

    static void entry(ProtoReader in, BiConsumer<String, String> metadata) throws IOException {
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

package io.kestrel.log.batch;

import io.kestrel.log.batch.previous.RecordLayout;
import io.kestrel.log.field.FieldWriter;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An event as the protobuf message {@code kestrel.v1.Event}, which is how the log keeps it. The <i>canonical</i> form has its
 * fields in the order of their numbers, no tag twice, and no other field twice but for the metadata and the amounts.
 *
 * <p>Metadata may come in any order, so equal events need not have equal bytes: compare them with {@link Event#sameAs}.
 */
public final class EventMessage {
    /** Field 1 of {@code kestrel.v1.Append}, and of a block. */
    static final int EVENT = 0x0a;

    static final int TYPE = 0x0a;
    static final int TAG = 0x12;
    private static final int DATA = 0x1a;
    private static final int ID = 0x22;
    private static final int METADATA = 0x2a;
    private static final int NAME = 0x0a;
    private static final int VALUE = 0x12;
    private static final int AMOUNT = 0x32;
    private static final int NUMBER = 0x10;
    private static final int TYPICAL_FIELD_BYTES = 192;

    private EventMessage() {}

    /** {@code (0x0A length Event)*}, as {@link BatchWriter} takes them. */
    public static byte[] encode(List<Event> events) {
        int expectedBytes = 0;
        for (Event event : events)
            expectedBytes += TYPICAL_FIELD_BYTES + event.data().size();
        var out = new FieldWriter(expectedBytes);
        for (Event event : events) write(out, event);
        return out.toArray();
    }

    /** The inverse of {@link #encode}, for any canonical bytes. */
    public static List<Event> decodeAll(byte[] bytes, int at, int length) {
        List<Event> events = new ArrayList<>();
        var in = new FieldReader(bytes, at, at + length);
        while (in.skipIf(EVENT)) {
            int eventBytes = in.varint();
            events.add(decode(bytes, in.take(eventBytes), eventBytes));
        }
        in.requireEnd();
        return events;
    }

    private static void write(FieldWriter out, Event event) {
        int start = out.beginMessage(EVENT);
        out.text(TYPE, event.type());
        for (String tag : event.tags()) out.text(TAG, tag);
        byte[] data = event.data().sharedArray();
        writeAfterTags(out, data, 0, data.length, event.id(), event.metadata());
        if (!event.amounts().isEmpty())
            new TreeMap<>(event.amounts()).forEach((tag, amount) -> {
                int entry = out.beginMessage(AMOUNT);
                out.text(NAME, tag);
                out.varint(NUMBER);
                out.varlong(amount);
                out.endMessage(entry);
            });
        out.endMessage(start);
    }

    static void writeAfterTags(
            FieldWriter out, byte[] data, int dataAt, int dataBytes, @Nullable UUID id, Map<String, String> metadata) {
        if (dataBytes > 0) out.field(DATA, data, dataAt, dataBytes);
        if (id != null) out.text(ID, id.toString());
        if (metadata.isEmpty()) return;
        new TreeMap<>(metadata).forEach((name, value) -> {
            int entry = out.beginMessage(METADATA);
            out.text(NAME, name);
            out.text(VALUE, value);
            out.endMessage(entry);
        });
    }

    public static Event decode(byte[] bytes, int at, int length) {
        var in = new FieldReader(bytes, at, at + length);
        String type = in.skipIf(TYPE) ? in.text() : "";
        List<String> tags = new ArrayList<>();
        while (in.skipIf(TAG)) tags.add(in.text());
        int dataBytes = in.lengthOf(DATA);
        int dataAt = in.take(dataBytes);
        String id = in.skipIf(ID) ? in.text() : "";
        Map<String, String> metadata = Map.of();
        if (in.hasMore()) {
            metadata = new HashMap<>();
            readMetadata(bytes, in, metadata::put);
        }
        Map<String, Long> amounts = in.hasMore() ? new HashMap<>() : Map.of();
        while (in.lengthOf(AMOUNT) > 0) {
            in.require(NAME);
            amounts.put(in.text(), amountAfterItsTag(in));
        }
        Data data = Data.wrap(Arrays.copyOfRange(bytes, dataAt, dataAt + dataBytes));
        return new Event(type, tags, data, id.isEmpty() ? null : parseId(id), metadata, amounts);
    }

    /** Gives the fields that come between {@code begin} and {@code end}. */
    static void copyTo(RecordLayout record, byte[] bytes, int at, int length) {
        var in = new FieldReader(bytes, at, at + length);
        int typeBytes = in.lengthOf(TYPE);
        record.type(bytes, in.take(typeBytes), typeBytes);
        while (in.skipIf(TAG)) {
            int tagBytes = in.varint();
            record.tag(bytes, in.take(tagBytes), tagBytes);
        }
        int dataBytes = in.lengthOf(DATA);
        record.data(bytes, in.take(dataBytes), dataBytes);
        String id = in.skipIf(ID) ? in.text() : "";
        if (!id.isEmpty()) record.id(parseId(id));
        if (in.hasMore()) readMetadata(bytes, in, record::metadata);
        // A record has no place for amounts.
        in.requireEnd();
    }

    /** @param in over one message */
    static void scan(byte[] bytes, FieldReader in, long position, Batch.Visitor visitor) {
        int typeBytes = in.lengthOf(TYPE);
        visitor.type(position, bytes, in.take(typeBytes), typeBytes);
        while (in.skipIf(TAG)) {
            int tagBytes = in.varint();
            visitor.tag(position, bytes, in.take(tagBytes), tagBytes);
        }
        in.take(in.lengthOf(DATA));
        in.take(in.lengthOf(ID));
        while (in.skipIf(METADATA)) in.take(in.varint());
        while (in.lengthOf(AMOUNT) > 0) {
            int tagBytes = in.lengthOf(NAME);
            visitor.amount(position, bytes, in.take(tagBytes), tagBytes, amountAfterItsTag(in));
        }
    }

    /** Some encoders leave a zero out. */
    private static long amountAfterItsTag(FieldReader in) {
        return in.skipIf(NUMBER) ? in.varlong() : 0;
    }

    private static UUID parseId(String text) {
        try {
            return UUID.fromString(text);
        } catch (IllegalArgumentException e) {
            throw new MalformedBatchException("an event's id is no UUID");
        }
    }

    private static void readMetadata(byte[] bytes, FieldReader in, BiConsumer<String, String> action) {
        while (in.skipIf(METADATA)) {
            int length = in.varint();
            int at = in.take(length);
            var entry = new FieldReader(bytes, at, at + length);
            String name = "";
            String value = "";
            while (entry.hasMore()) {
                if (entry.skipIf(NAME)) name = entry.text();
                else if (entry.skipIf(VALUE)) value = entry.text();
                else entry.requireEnd();
            }
            action.accept(name, value);
        }
    }
}

package io.kestrel.protocol.direct;

import static io.kestrel.protocol.direct.ProtoReader.SIZED;
import static io.kestrel.protocol.direct.ProtoReader.VARINT;

import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads the events that a node sends: {@code Delivery}, {@code Page} and {@code Matches}. */
public final class EventReader {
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
        String lastWriter = "";
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Delivery.EVENTS_FIELD_NUMBER << 3 | SIZED ->
                    lastWriter = visitStored(in, lastWriter, visitor);
                case Wire.Delivery.BLOCKS_FIELD_NUMBER << 3 | SIZED ->
                    BlockReader.read(in, (position, millis, lastOfAppend, writer, content) -> {
                        visitEvent(position, millis, content, visitor);
                        if (!lastOfAppend) visitor.appendContinues();
                        if (!writer.isEmpty()) visitor.writer(writer);
                        visitor.end();
                    });
                default -> in.skip(tag);
            }
        }
    }

    private static EventPage delivery(byte[] message, int length, boolean withEvents) throws IOException {
        ProtoReader in = new ProtoReader(message, length);
        EventDecoder events = new EventDecoder();
        long through = 0;
        String history = "";
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Delivery.EVENTS_FIELD_NUMBER << 3 | SIZED -> {
                    if (withEvents) events.addStored(in);
                    else in.skip(tag);
                }
                case Wire.Delivery.BLOCKS_FIELD_NUMBER << 3 | SIZED -> {
                    if (withEvents) events.addBlock(in);
                    else in.skip(tag);
                }
                case Wire.Delivery.THROUGH_FIELD_NUMBER << 3 | VARINT -> through = in.number();
                case Wire.Delivery.HISTORY_FIELD_NUMBER << 3 | SIZED -> history = in.text();
                default -> in.skip(tag);
            }
        }
        return new EventPage(
                Matches.of(events.events(), false), Position.of(through), history, 0, events.unpackedBytes());
    }

    public static EventPage page(byte[] message, int length) throws IOException {
        ProtoReader in = new ProtoReader(message, length);
        EventDecoder events = new EventDecoder();
        Matches matches = NOTHING;
        long head = 0;
        long searchedTo = 0;
        String history = "";
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Page.HEAD_FIELD_NUMBER << 3 | VARINT -> head = in.number();
                case Wire.Page.MATCHES_FIELD_NUMBER << 3 | SIZED -> matches = matches(in, events);
                case Wire.Page.SEARCHED_TO_FIELD_NUMBER << 3 | VARINT -> searchedTo = in.number();
                case Wire.Page.HISTORY_FIELD_NUMBER << 3 | SIZED -> history = in.text();
                default -> in.skip(tag);
            }
        }
        return new EventPage(matches, Position.of(head), history, searchedTo, events.unpackedBytes());
    }

    static Matches matches(ProtoReader in) throws IOException {
        return matches(in, null);
    }

    /** @param decoder if null, one is made only if there are events */
    private static Matches matches(ProtoReader in, @Nullable EventDecoder decoder) throws IOException {
        EventDecoder events = decoder;
        long count = 0;
        boolean truncated = false;
        Newest newest = null;
        String sum = "";
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Matches.EVENTS_FIELD_NUMBER << 3 | SIZED -> {
                    if (events == null) events = new EventDecoder();
                    events.addStored(in);
                }
                case Wire.Matches.BLOCKS_FIELD_NUMBER << 3 | SIZED -> {
                    if (events == null) events = new EventDecoder();
                    events.addBlock(in);
                }
                case Wire.Matches.COUNT_FIELD_NUMBER << 3 | VARINT -> count = in.number();
                case Wire.Matches.TRUNCATED_FIELD_NUMBER << 3 | VARINT -> truncated = in.number() != 0;
                case Wire.Matches.NEWEST_FIELD_NUMBER << 3 | SIZED -> newest = newest(in);
                case Wire.Matches.SUM_FIELD_NUMBER << 3 | SIZED -> sum = in.text();
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        if (newest != null) return Matches.ofNewest(newest);
        if (!sum.isEmpty()) return Matches.summed(new BigInteger(sum));
        if (events == null && count == 0 && !truncated) return NOTHING;
        return new Matches(events == null ? List.of() : events.events(), count, truncated);
    }

    private static Newest newest(ProtoReader in) throws IOException {
        long position = 0;
        String type = "";
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.Newest.POSITION_FIELD_NUMBER << 3 | VARINT -> position = in.number();
                case Wire.Newest.TYPE_FIELD_NUMBER << 3 | SIZED -> type = KnownType.read(in);
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        return new Newest(Position.of(position), type);
    }

    static StoredEvent stored(ProtoReader in) throws IOException {
        return new EventDecoder().stored(in);
    }

    /** Returns its writer. It relies on the fields coming in the order of their numbers, as every protobuf encoder writes them. */
    private static String visitStored(ProtoReader in, String lastWriter, PackedEvents.Fields visitor)
            throws IOException {
        String writer = "";
        long position = 0;
        long timestampMillis = 0;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.StoredEvent.POSITION_FIELD_NUMBER << 3 | VARINT -> position = in.number();
                case Wire.StoredEvent.TIMESTAMP_MILLIS_FIELD_NUMBER << 3 | VARINT -> timestampMillis = in.number();
                case Wire.StoredEvent.EVENT_FIELD_NUMBER << 3 | SIZED ->
                    visitEvent(position, timestampMillis, in, visitor);
                case Wire.StoredEvent.APPEND_CONTINUES_FIELD_NUMBER << 3 | VARINT -> {
                    if (in.number() != 0) visitor.appendContinues();
                }
                case Wire.StoredEvent.WRITER_FIELD_NUMBER << 3 | SIZED -> {
                    writer = in.text(lastWriter);
                    visitor.writer(writer);
                }
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        visitor.end();
        return writer;
    }

    private static void visitEvent(long position, long timestampMillis, ProtoReader in, PackedEvents.Fields visitor)
            throws IOException {
        visitor.begin(position, timestampMillis);
        byte[] message = in.array();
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
                case Wire.Event.METADATA_FIELD_NUMBER << 3 | SIZED -> EventDecoder.entry(in, visitor::metadata);
                case Wire.Event.AMOUNTS_FIELD_NUMBER << 3 | SIZED -> EventDecoder.amount(in, visitor::amount);
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        if (dataIsDue) visitor.data(message, 0, 0);
    }
}

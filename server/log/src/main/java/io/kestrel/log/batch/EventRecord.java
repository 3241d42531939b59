package io.kestrel.log.batch;

import io.kestrel.log.io.Bytes;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One event's bytes, which can be verified without the batch around them.
 *
 * <pre>
 * length:4 checksum:4 timestamp:8 flags [key appendSize] type tagCount tag* [uuid:16] [pairCount (name value)*] data
 * </pre>
 *
 * The checksum is the body's CRC32C mixed with the position and the timestamp. So the costly part is done before
 * those are known, and an intact event read from the wrong place still fails.
 */
public final class EventRecord {
    public static final int HEADER_BYTES = 16;
    private static final int CHECKSUM = 4;
    static final int TIMESTAMP = 8;

    private static final int STARTS_APPEND = 1;
    private static final int HAS_ID = 2;
    private static final int HAS_METADATA = 4;

    private EventRecord() {}

    /** Writes a record that still needs its {@link #stamp}. Only an append's first event has the key. */
    static void write(FieldWriter out, Event event, @Nullable String key, int appendSize) {
        int start = out.skip(HEADER_BYTES);
        UUID id = event.id();
        boolean hasMetadata = !event.metadata().isEmpty();
        out.varint((key != null ? STARTS_APPEND : 0) | (id != null ? HAS_ID : 0) | (hasMetadata ? HAS_METADATA : 0));
        if (key != null) {
            out.text(key);
            out.varint(appendSize);
        }
        out.text(event.type());
        out.varint(event.tags().size());
        for (String tag : event.tags()) out.text(tag);
        if (id != null) {
            out.fixedLong(id.getMostSignificantBits());
            out.fixedLong(id.getLeastSignificantBits());
        }
        if (hasMetadata) writeMetadata(out, event.metadata());
        out.raw(event.data().sharedArray());

        Bytes.putInt(out.array(), start, out.size() - start);
        Bytes.putInt(out.array(), start + CHECKSUM, Bytes.checksum(out.array(), start + HEADER_BYTES, out.size()));
    }

    static void stamp(byte[] bytes, int at, long position, long timestampMillis) {
        Bytes.putInt(bytes, at + CHECKSUM, Bytes.getInt(bytes, at + CHECKSUM) ^ mix(position, timestampMillis));
        Bytes.putLong(bytes, at + TIMESTAMP, timestampMillis);
    }

    public static int length(byte[] bytes, int at) {
        return Bytes.getInt(bytes, at);
    }

    public static int checksum(byte[] bytes, int at) {
        return Bytes.getInt(bytes, at + CHECKSUM);
    }

    /** Whether a whole record starts at {@code at} and ends by {@code limit}. */
    static boolean fits(byte[] bytes, int at, int limit) {
        return limit - at > HEADER_BYTES && length(bytes, at) > HEADER_BYTES && length(bytes, at) <= limit - at;
    }

    public static boolean isIntact(byte[] bytes, int at, long position) {
        if (!fits(bytes, at, bytes.length)) return false;
        int body = Bytes.checksum(bytes, at + HEADER_BYTES, at + length(bytes, at));
        return Bytes.getInt(bytes, at + CHECKSUM) == (body ^ mix(position, Bytes.getLong(bytes, at + TIMESTAMP)));
    }

    public static StoredEvent decode(byte[] bytes, int at, long position) {
        var in = new FieldReader(bytes);
        in.moveTo(at + HEADER_BYTES, at + length(bytes, at));
        int flags = skipKey(in);
        String type = in.text();
        List<String> tags = new ArrayList<>();
        for (int left = in.varint(); left > 0; left--) tags.add(in.text());
        UUID id = (flags & HAS_ID) != 0 ? new UUID(in.fixedLong(), in.fixedLong()) : null;
        Map<String, String> metadata = (flags & HAS_METADATA) != 0 ? readMetadata(in) : Map.of();
        var event = new Event(type, tags, Data.wrap(in.rest()), id, metadata);
        return new StoredEvent(new Position(position), Bytes.getLong(bytes, at + TIMESTAMP), event);
    }

    public static void visit(byte[] bytes, int at, long position, FieldReader in, PackedEvents.Fields fields) {
        int end = at + length(bytes, at);
        in.moveTo(at + HEADER_BYTES, end);
        int flags = skipKey(in);
        fields.begin(position, Bytes.getLong(bytes, at + TIMESTAMP));
        int typeLength = in.varint();
        fields.type(bytes, in.take(typeLength), typeLength);
        for (int left = in.varint(); left > 0; left--) {
            int tagLength = in.varint();
            fields.tag(bytes, in.take(tagLength), tagLength);
        }
        // The data is stored last, but the wire has it before the id and the metadata.
        int extrasAt = in.take((flags & HAS_ID) != 0 ? 2 * Long.BYTES : 0);
        for (int texts = (flags & HAS_METADATA) != 0 ? 2 * in.varint() : 0; texts > 0; texts--) in.take(in.varint());
        int dataAt = in.take(0);
        fields.data(bytes, dataAt, end - dataAt);
        in.moveTo(extrasAt, dataAt);
        if ((flags & HAS_ID) != 0) fields.id(new UUID(in.fixedLong(), in.fixedLong()));
        if ((flags & HAS_METADATA) != 0) {
            for (int left = in.varint(); left > 0; left--) fields.metadata(in.text(), in.text());
        }
        fields.end();
    }

    static void scan(byte[] bytes, int at, long position, FieldReader in, Batch.Visitor visitor) {
        in.moveTo(at + HEADER_BYTES, at + length(bytes, at));
        if ((in.varint() & STARTS_APPEND) != 0) {
            int keyLength = in.varint();
            int keyAt = in.take(keyLength);
            visitor.key(position, position + in.varint() - 1, bytes, keyAt, keyLength);
        }
        int typeLength = in.varint();
        visitor.type(position, bytes, in.take(typeLength), typeLength);
        for (int left = in.varint(); left > 0; left--) {
            int tagLength = in.varint();
            visitor.tag(position, bytes, in.take(tagLength), tagLength);
        }
    }

    /** Returns the flags. */
    private static int skipKey(FieldReader in) {
        int flags = in.varint();
        if ((flags & STARTS_APPEND) != 0) {
            in.take(in.varint());
            in.varint();
        }
        return flags;
    }

    /** Sorted, so that equal events have equal bytes. */
    private static void writeMetadata(FieldWriter out, Map<String, String> metadata) {
        out.varint(metadata.size());
        new TreeMap<>(metadata).forEach((name, value) -> {
            out.text(name);
            out.text(value);
        });
    }

    private static Map<String, String> readMetadata(FieldReader in) {
        Map<String, String> metadata = new HashMap<>();
        for (int left = in.varint(); left > 0; left--) metadata.put(in.text(), in.text());
        return metadata;
    }

    /** Any one flipped bit of the timestamp changes the result, and so does any nearby position. */
    private static int mix(long position, long timestampMillis) {
        return Long.hashCode(position) * 0x9e3779b1 ^ Long.hashCode(timestampMillis);
    }
}

package io.kestrel.log.batch;

import io.kestrel.log.field.EventHeader;
import io.kestrel.log.field.FieldWriter;
import io.kestrel.log.io.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * One event's bytes in formats 1 to 3, which can be verified without the batch around them.
 *
 * <pre>
 * {@link EventHeader} [key appendSize] type tagCount tag* [uuid:16] [pairCount (name value)*] data
 * </pre>
 */
final class EventRecord {
    private EventRecord() {}

    /** Whether a whole record starts there. */
    static boolean fits(byte[] bytes, int at) {
        int room = bytes.length - at;
        return room > EventHeader.BYTES && length(bytes, at) > EventHeader.BYTES && length(bytes, at) <= room;
    }

    static boolean isIntact(byte[] bytes, int at, long position) {
        return fits(bytes, at) && StoredUnit.checksum(bytes, at) == EventHeader.computeChecksum(bytes, at, position);
    }

    /** Turns it into the form that every reader takes. */
    static EventBlock toBlock(byte[] bytes, int at, long position) {
        int size = appendSize(bytes, at);
        return toBlock(bytes, at, position, size == 0 ? 0 : position + size - 1);
    }

    static EventBlock toBlock(byte[] bytes, int at, long position, long appendEnd) {
        int end = at + length(bytes, at);
        var in = new FieldReader(bytes, at + EventHeader.BYTES, end);
        int flags = skipKey(in);
        var out = new FieldWriter(end - at + EventHeader.BYTES);
        int start = out.beginMessage(EventMessage.EVENT);
        int typeLength = in.varint();
        out.field(EventMessage.TYPE, bytes, in.take(typeLength), typeLength);
        for (int left = in.varint(); left > 0; left--) {
            int tagLength = in.varint();
            out.field(EventMessage.TAG, bytes, in.take(tagLength), tagLength);
        }
        UUID id = (flags & EventHeader.HAS_ID) != 0 ? new UUID(in.fixedLong(), in.fixedLong()) : null;
        Map<String, String> metadata = (flags & EventHeader.HAS_METADATA) != 0 ? readMetadata(in) : Map.of();
        EventMessage.writeAfterTags(out, bytes, in.take(0), end - in.take(0), id, metadata);
        out.endMessage(start);
        return new EventBlock(
                new ByteRange(out.array(), 0, out.size()),
                position,
                Bytes.getLong(bytes, at + EventHeader.TIMESTAMP),
                appendEnd);
    }

    /** How many events the append has that begins with this one. 0 if none does. */
    static int appendSize(byte[] bytes, int at) {
        var in = new FieldReader(bytes, at + EventHeader.BYTES, at + length(bytes, at));
        if ((in.varint() & EventHeader.STARTS_APPEND) == 0) return 0;
        in.take(in.varint());
        return in.varint();
    }

    static void scan(byte[] bytes, int at, long position, FieldReader in, Batch.Visitor visitor) {
        in.moveTo(at + EventHeader.BYTES, at + length(bytes, at));
        if ((in.varint() & EventHeader.STARTS_APPEND) != 0) {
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
        if ((flags & EventHeader.STARTS_APPEND) != 0) {
            in.take(in.varint());
            in.varint();
        }
        return flags;
    }

    private static int length(byte[] bytes, int at) {
        return Bytes.getInt(bytes, at);
    }

    private static Map<String, String> readMetadata(FieldReader in) {
        Map<String, String> metadata = new HashMap<>();
        for (int left = in.varint(); left > 0; left--) metadata.put(in.text(), in.text());
        return metadata;
    }
}

package io.kestrel.log.batch.previous;

import io.kestrel.log.field.EventHeader;
import io.kestrel.log.field.FieldWriter;
import io.kestrel.log.io.Bytes;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Writes events as the records of formats 1 to 3, for a cluster in which some voter may not read format 4 yet. An append's key
 * comes between {@link #begin} and {@link #type} of its first event.
 */
public final class RecordLayout {
    private final FieldWriter out;
    private final SortedMap<String, String> metadata = new TreeMap<>();
    private long position;
    private int recordAt;
    private int tagsAt;
    private int tagCount;
    private byte[] data = {};
    private int dataAt;
    private int dataBytes;

    public RecordLayout(FieldWriter out) {
        this.out = out;
    }

    public void begin(long position, long timestampMillis) {
        this.position = position;
        recordAt = out.skip(EventHeader.BYTES);
        Bytes.putLong(out.array(), recordAt + EventHeader.TIMESTAMP, timestampMillis);
        out.varint(0);
    }

    public void key(long firstPosition, long lastPosition, byte[] bytes, int offset, int length) {
        setFlag(EventHeader.STARTS_APPEND);
        out.sized(bytes, offset, length);
        out.varint((int) (lastPosition - firstPosition + 1));
    }

    public void type(byte[] bytes, int offset, int length) {
        out.sized(bytes, offset, length);
        tagsAt = out.size();
        tagCount = 0;
    }

    public void tag(byte[] bytes, int offset, int length) {
        out.sized(bytes, offset, length);
        tagCount++;
    }

    /** It comes after the tags, but a record has it last. */
    public void data(byte[] bytes, int offset, int length) {
        out.insertVarint(tagsAt, tagCount);
        data = bytes;
        dataAt = offset;
        dataBytes = length;
    }

    public void id(UUID id) {
        setFlag(EventHeader.HAS_ID);
        out.fixedLong(id.getMostSignificantBits());
        out.fixedLong(id.getLeastSignificantBits());
    }

    public void metadata(String name, String value) {
        metadata.put(name, value);
    }

    public void end() {
        if (!metadata.isEmpty()) {
            setFlag(EventHeader.HAS_METADATA);
            out.varint(metadata.size());
            metadata.forEach((name, value) -> {
                out.text(name);
                out.text(value);
            });
            metadata.clear();
        }
        out.raw(data, dataAt, dataBytes);
        byte[] bytes = out.array();
        Bytes.putInt(bytes, recordAt, out.size() - recordAt);
        Bytes.putInt(bytes, recordAt + Integer.BYTES, EventHeader.computeChecksum(bytes, recordAt, position));
    }

    private void setFlag(int flag) {
        out.array()[recordAt + EventHeader.BYTES] |= (byte) flag;
    }
}

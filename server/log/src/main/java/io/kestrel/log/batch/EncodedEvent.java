package io.kestrel.log.batch;

import io.kestrel.log.io.Bytes;
import io.kestrel.model.Event;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One event of an existing history as log bytes, for a {@link BatchBuilder}. Any thread makes one. */
public final class EncodedEvent {
    private static final int TYPICAL_FIELD_BYTES = 160;

    private final byte[] bytes;
    private final int sizeBytes;

    private EncodedEvent(byte[] bytes, int sizeBytes) {
        this.bytes = bytes;
        this.sizeBytes = sizeBytes;
    }

    /** @param key only for the first of an append's {@code appendSize} events. An event that is in no append has none. */
    public static EncodedEvent of(Event event, @Nullable String key, int appendSize) {
        var out = new FieldWriter(TYPICAL_FIELD_BYTES + event.data().size());
        EventRecord.write(out, event, key, appendSize);
        return new EncodedEvent(out.array(), out.size());
    }

    /** Whether the batch has this very event at that position, with the same key and timestamp. */
    public boolean isAt(Batch batch, long position, long timestampMillis) {
        byte[] stored = batch.bytes();
        int at = batch.offsetOf(position);
        int body = EventRecord.HEADER_BYTES;
        return Bytes.getLong(stored, at + EventRecord.TIMESTAMP) == timestampMillis
                && Arrays.equals(bytes, body, sizeBytes, stored, at + body, at + EventRecord.length(stored, at));
    }

    void writeTo(FieldWriter out, long position, long timestampMillis) {
        int at = out.skip(sizeBytes);
        System.arraycopy(bytes, 0, out.array(), at, sizeBytes);
        EventRecord.stamp(out.array(), at, position, timestampMillis);
    }
}

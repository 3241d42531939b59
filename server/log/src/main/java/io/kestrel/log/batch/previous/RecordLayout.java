package io.kestrel.log.batch.previous;

import io.kestrel.log.batch.AppendKey;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlCodec;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.EventRecord;
import io.kestrel.log.batch.FieldWriter;
import io.kestrel.log.io.Bytes;
import io.kestrel.model.Event;
import io.kestrel.model.StoredEvent;
import java.util.ArrayDeque;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes batches of {@link EventRecord}s, for a cluster in which some voter may not read format 4 yet. */
public final class RecordLayout {
    private RecordLayout() {}

    /** A batch with the same content, term and time. Its hash differs. */
    public static Batch of(Batch batch, ChainHead previous) {
        var out = new FieldWriter(batch.plainBytes() + batch.eventCount() * EventRecord.HEADER_BYTES);
        out.skip(Batch.HEADER_BYTES);
        var keys = new ArrayDeque<>(AppendKey.allIn(batch));
        for (long position = batch.firstPosition(); position <= batch.lastPosition(); position++) {
            boolean startsAppend = keys.peek() instanceof AppendKey next && next.firstPosition() == position;
            write(out, batch.event(position), startsAppend ? keys.remove() : null);
        }
        byte[] records = ControlCodec.encode(batch.controlRecords());
        out.raw(records);
        byte[] bytes = out.toArray();
        int format = records.length == 0 ? EntryFormat.EVENTS_ONLY : EntryFormat.CONTROL_RECORDS;
        Batch.writeHeader(bytes, format, batch.eventCount(), previous, batch.term(), batch.timestampMillis());
        return Batch.parseChecksummed(bytes);
    }

    private static void write(FieldWriter out, StoredEvent stored, @Nullable AppendKey key) {
        int start = out.skip(EventRecord.HEADER_BYTES);
        Event event = stored.event();
        UUID id = event.id();
        boolean hasMetadata = !event.metadata().isEmpty();
        out.varint((key != null ? EventRecord.STARTS_APPEND : 0)
                | (id != null ? EventRecord.HAS_ID : 0)
                | (hasMetadata ? EventRecord.HAS_METADATA : 0));
        if (key != null) {
            out.text(key.key());
            out.varint(key.eventCount());
        }
        out.text(event.type());
        out.varint(event.tags().size());
        for (String tag : event.tags()) out.text(tag);
        if (id != null) {
            out.fixedLong(id.getMostSignificantBits());
            out.fixedLong(id.getLeastSignificantBits());
        }
        if (hasMetadata) {
            out.varint(event.metadata().size());
            new TreeMap<>(event.metadata()).forEach((name, value) -> {
                out.text(name);
                out.text(value);
            });
        }
        out.raw(event.data().sharedArray());

        byte[] bytes = out.array();
        Bytes.putInt(bytes, start, out.size() - start);
        Bytes.putLong(bytes, start + EventRecord.TIMESTAMP, stored.timestampMillis());
        Bytes.putInt(
                bytes,
                start + Integer.BYTES,
                EventRecord.computeChecksum(bytes, start, stored.position().value()));
    }
}

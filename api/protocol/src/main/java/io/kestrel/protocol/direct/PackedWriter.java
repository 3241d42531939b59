package io.kestrel.protocol.direct;

import io.kestrel.model.PackedEvents;
import io.kestrel.protocol.Wire;

/** Copies events as the log keeps them into a repeated {@code StoredEvent} field, or into one of {@code EventBlock}. */
record PackedWriter(ProtoWriter out, int eventsField, int blocksField) implements PackedEvents.Sink {
    @Override
    public void event(
            long position,
            long timestampMillis,
            boolean lastOfAppend,
            String writer,
            byte[] bytes,
            int offset,
            int length) {
        int mark = out.begin(eventsField);
        out.number(Wire.StoredEvent.POSITION_FIELD_NUMBER, position);
        out.number(Wire.StoredEvent.TIMESTAMP_MILLIS_FIELD_NUMBER, timestampMillis);
        out.presentBytes(Wire.StoredEvent.EVENT_FIELD_NUMBER, bytes, offset, length);
        out.flag(Wire.StoredEvent.APPEND_CONTINUES_FIELD_NUMBER, !lastOfAppend);
        out.text(Wire.StoredEvent.WRITER_FIELD_NUMBER, writer);
        out.end(mark);
    }

    @Override
    public void block(PackedEvents.Block block, byte[] bytes, int offset, int length) {
        int mark = out.begin(blocksField);
        out.number(Wire.EventBlock.FIRST_POSITION_FIELD_NUMBER, block.firstPosition());
        out.number(Wire.EventBlock.COUNT_FIELD_NUMBER, block.count());
        out.number(Wire.EventBlock.SKIPPED_FIELD_NUMBER, block.skipped());
        out.number(Wire.EventBlock.TIMESTAMP_MILLIS_FIELD_NUMBER, block.timestampMillis());
        out.number(Wire.EventBlock.PLAIN_BYTES_FIELD_NUMBER, block.plainBytes());
        out.presentBytes(Wire.EventBlock.CONTENT_FIELD_NUMBER, bytes, offset, length);
        out.end(mark);
    }
}

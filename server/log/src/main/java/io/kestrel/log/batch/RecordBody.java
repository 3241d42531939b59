package io.kestrel.log.batch;

import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The body of formats 1 to 3: {@link EventRecord}* {@link ControlRecord}*. The hash covers every byte after itself. */
final class RecordBody implements BatchBody {
    private final byte[] bytes;
    private final long firstPosition;
    private final int[] eventOffsets;
    private final int endOfEvents;

    /** The events, by number, that do not end their appends. Null until one is read. */
    private volatile @Nullable BitSet continued;

    RecordBody(byte[] bytes, long firstPosition, int eventCount) {
        if (eventCount > bytes.length / StoredUnit.START_BYTES)
            throw new MalformedBatchException("impossible event count " + eventCount);
        this.bytes = bytes;
        this.firstPosition = firstPosition;
        eventOffsets = new int[eventCount];
        int at = Batch.HEADER_BYTES;
        for (int i = 0; i < eventCount; i++) {
            if (!EventRecord.fits(bytes, at)) throw new MalformedBatchException("event " + i + " is cut off");
            eventOffsets[i] = at;
            at += StoredUnit.length(bytes, at);
        }
        endOfEvents = at;
        boolean hasRecords = at < bytes.length;
        if (hasRecords && EntryFormat.ofBatch(bytes) < EntryFormat.CONTROL_RECORDS)
            throw new MalformedBatchException("bytes follow the last event");
        if (!hasRecords && eventCount == 0) throw new MalformedBatchException("it holds nothing");
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }

    @Override
    public int plainBytes() {
        return bytes.length;
    }

    @Override
    public int heapBytes() {
        return bytes.length;
    }

    @Override
    public ChainHash computeHash() {
        return ChainHash.of(bytes, ChainHash.BYTES);
    }

    @Override
    public EventBlock blockAt(long position) {
        int number = (int) (position - firstPosition);
        return EventRecord.toBlock(
                bytes,
                eventOffsets[number],
                position,
                firstPosition + continued().nextClearBit(number));
    }

    private BitSet continued() {
        if (continued instanceof BitSet known) return known;
        var found = new BitSet();
        for (int number = 0; number < eventOffsets.length; number++) {
            int size = EventRecord.appendSize(bytes, eventOffsets[number]);
            if (size > 1) found.set(number, Math.min(number + size, eventOffsets.length) - 1);
        }
        continued = found;
        return found;
    }

    @Override
    public List<StoredBlock> storedBlocks() {
        return List.of();
    }

    @Override
    public void locate(StoredUnit.Locations locations) {
        long position = firstPosition;
        for (int offset : eventOffsets) locations.add(position++, 1, offset, StoredUnit.checksum(bytes, offset));
    }

    @Override
    public long scan(Batch.Visitor visitor, long after, BooleanSupplier goOn) {
        var reader = new FieldReader(bytes);
        int next = (int) (after + 1 - firstPosition);
        for (boolean wanted = true; wanted && next < eventOffsets.length; wanted = goOn.getAsBoolean()) {
            EventRecord.scan(bytes, eventOffsets[next], firstPosition + next, reader, visitor);
            next++;
        }
        return firstPosition + next - 1;
    }

    @Override
    public void forEachPart(AppendPart part, AppendPart.Visitor visitor) {
        // These formats have none.
    }

    @Override
    public void forEachControlRecord(Consumer<ControlRecord> action) {
        ControlCodec.forEach(bytes, endOfEvents, action);
    }
}

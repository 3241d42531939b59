package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.batch.previous.RecordLayout;
import io.kestrel.log.field.EventHeader;
import io.kestrel.log.field.FieldWriter;

/** Gathers appends and control records into batches, one after another. One thread uses it, and makes no object for an append. */
public final class BatchWriter {
    private final FieldWriter events;
    private final PrivateSection.Writer privateSection = new PrivateSection.Writer();
    private int eventCount;

    /** Of the append that was begun last, how many events have not been added yet. */
    private int eventsToCome;

    private boolean hasParts;

    public BatchWriter() {
        this(0);
    }

    BatchWriter(int expectedBytes) {
        events = new FieldWriter(expectedBytes);
    }

    /** The key is UTF-8. The events are {@code (0x0A length Event)*}, valid and {@linkplain EventMessage canonical}. */
    public void add(byte[] source, int keyAt, int keyLength, int eventsAt, int eventsLength, int eventCount) {
        check(eventCount > 0, "an append has at least one event");
        beginAppend(source, keyAt, keyLength, eventCount);
        addEvents(source, eventsAt, eventsLength, eventCount);
    }

    /** Gives the append that was added last a further part. The batch then needs format 4. */
    public void addPart(AppendPart part, byte[] source, int at, int length) {
        privateSection.addPart(part, source, at, length);
        hasParts = true;
    }

    public void add(ControlRecord record) {
        privateSection.add(record);
    }

    /** Gives the next so many events a key. */
    void beginAppend(byte[] source, int keyAt, int keyLength, int appendSize) {
        eventsToCome = appendSize;
        privateSection.addKey(eventCount, appendSize, source, keyAt, keyLength);
    }

    void addEvents(byte[] source, int at, int length, int count) {
        var in = new FieldReader(source, at, at + length);
        for (int left = count; left > 0; left--) {
            if (eventsToCome > 0 && --eventsToCome > 0) {
                events.varint(EventBlock.EVENTS_TO_COME);
                events.varint(eventsToCome);
            }
            int from = in.take(0);
            in.take(left == 1 ? at + length - from : in.lengthOf(EventMessage.EVENT));
            events.raw(source, from, in.take(0) - from);
        }
        eventCount += count;
    }

    /** Either all of a batch's events have a timestamp of their own, or none has. */
    void stampNextEvent(long timestampMillis) {
        events.varint(EventBlock.TIMESTAMP);
        events.varlong(timestampMillis);
    }

    /** What {@link Batch#plainBytes} would be if it were sealed now. */
    public int sizeBytes() {
        return Batch.HEADER_BYTES + events.size() + privateSection.sizeBytes();
    }

    public int eventCount() {
        return eventCount;
    }

    public boolean isEmpty() {
        return eventCount == 0 && privateSection.isEmpty();
    }

    /**
     * Gives the events their positions, and leaves this writer empty. It only hashes: {@link Batch#bytes} compresses. If the clock
     * went back, the batch takes the time of {@code previous}.
     *
     * @param format the newest that the cluster may write
     */
    public Batch seal(ChainHead previous, long term, long timestampMillis, int format) {
        check(!isEmpty(), "a batch holds something");
        check(!hasParts || format >= EntryFormat.COMPRESSED_BATCHES, "that format would drop a part of an append");
        hasParts = false;
        // See ChainHead.isBefore for why a batch with no events must be later.
        long timestamp = Math.max(timestampMillis, previous.timestampMillis() + (eventCount == 0 ? 1 : 0));
        int count = eventCount;
        byte[] plain = events.take();
        byte[] section = privateSection.take();
        eventCount = 0;

        if (format < EntryFormat.COMPRESSED_BATCHES) {
            var all = new EventBlock(ByteRange.of(plain), previous.position() + 1, count, timestamp);
            return sealAsRecords(all, ByteRange.of(section), previous, term, timestamp);
        }
        byte[] header = new byte[Batch.HEADER_BYTES];
        Batch.writeHeader(header, EntryFormat.COMPRESSED_BATCHES, count, previous, term, timestamp, plain, section);
        return new Batch(header, () -> {
            byte[] packed = BlockPacker.pack(header, plain, count, section, timestamp);
            return new BlockBody(packed, previous.position() + 1, count, timestamp).madeFrom(plain, section);
        });
    }

    private static Batch sealAsRecords(
            EventBlock events, ByteRange section, ChainHead previous, long term, long timestamp) {
        int count = (int) (events.lastPosition() - previous.position());
        var out = new FieldWriter(Batch.HEADER_BYTES + events.plain().to() + section.to() + count * EventHeader.BYTES);
        out.skip(Batch.HEADER_BYTES);
        var layout = new RecordLayout(out);
        var keys = new PrivateSection.Keys(section, events.firstPosition());
        for (long position = events.firstPosition(); events.holds(position); position++) {
            layout.begin(position, timestamp);
            keys.visitAt(position, layout::key);
            EventMessage.copyTo(layout, events.array(), events.offset(position), events.length(position));
            layout.end();
        }
        ByteRange records = PrivateSection.controlRecords(section);
        out.raw(records.array(), records.from(), records.to() - records.from());
        byte[] bytes = out.toArray();
        int format = records.from() == records.to() ? EntryFormat.EVENTS_ONLY : EntryFormat.CONTROL_RECORDS;
        Batch.writeHeader(bytes, format, count, previous, term, timestamp);
        return Batch.parseChecksummed(bytes);
    }
}

package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.batch.previous.RecordLayout;
import io.kestrel.log.field.EventHeader;
import io.kestrel.log.field.FieldWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Gathers appends and control records into batches, one after another. One thread uses it, and makes no object for an append. */
public final class BatchWriter {
    /**
     * A smaller batch is stored plain. A frame costs 5 µs however short it is, and such batches end up smaller if their segment is
     * compressed later, as a whole.
     */
    private static final int LEAST_COMPRESSED_BYTES = 2 << 10;

    private static final byte[] NO_SALT = {};

    /** The events before those in {@link #events}. */
    private final List<BlockPacker> packers = new ArrayList<>();

    private int packersBytes;
    private int packersEvents;

    /** Whether the last batch was of a format that has blocks. */
    private boolean packsAhead;

    private final boolean isImport;
    private final @Nullable RandomGenerator salts;
    private final FieldWriter events;
    private final PrivateSection.Writer privateSection = new PrivateSection.Writer();
    private int eventCount;

    /** Of the append that was begun last, how many events have not been added yet. */
    private int eventsToCome;

    private boolean hasParts;

    private String writer = "";

    /** Its batches have no salt, so whoever writes the same comes to the same hashes. */
    public BatchWriter() {
        this(0, false, null);
    }

    /** Salts each batch that has events, if its format allows. Nobody must be able to foresee the generator's bytes. */
    public BatchWriter(RandomGenerator salts) {
        this(0, false, salts);
    }

    /** @param isImport if so, each voter makes these batches by itself, and all must come to the same bytes */
    BatchWriter(int expectedBytes, boolean isImport, @Nullable RandomGenerator salts) {
        this.salts = salts;
        this.isImport = isImport;
        events = new FieldWriter(Math.min(expectedBytes, BlockPacker.PART_BYTES));
    }

    /** Names the writer of the events that are added from now on. It may be empty. Formats before 4 leave it out. */
    public void setWriter(String name) {
        check(name.length() <= WriterName.MOST_BYTES, "a writer's name is too long");
        writer = name;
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
            if (!writer.isEmpty()) addWriter();
            if (eventsToCome > 0 && --eventsToCome > 0) {
                events.varint(EventBlock.EVENTS_TO_COME);
                events.varint(eventsToCome);
            }
            int from = in.take(0);
            in.take(left == 1 ? at + length - from : in.lengthOf(EventMessage.EVENT));
            events.raw(source, from, in.take(0) - from);
            eventCount++;
            if (events.size() >= BlockPacker.PART_BYTES) cut(true);
        }
    }

    /** Has other threads compress what has gathered. Waking one can cost this thread its core, so it is for when there is nothing to add. */
    public void packAhead() {
        if (packsAhead) BlockPacker.offer(packers);
    }

    private void addWriter() {
        events.varint(EventBlock.WRITER);
        events.varint(writer.length());
        int at = events.skip(writer.length());
        WriterName.write(writer, events.array(), at);
    }

    private void cut(boolean compresses) {
        packersBytes += events.size();
        packers.add(new BlockPacker(events.take(), eventCount - packersEvents, compresses, isImport));
        packersEvents = eventCount;
    }

    /** Either all of a batch's events have a timestamp of their own, or none has. */
    void stampNextEvent(long timestampMillis) {
        events.varint(EventBlock.TIMESTAMP);
        events.varlong(timestampMillis);
    }

    /** What {@link Batch#plainBytes} would be if it were sealed now, but for a salt. */
    public int sizeBytes() {
        return Batch.HEADER_BYTES + packersBytes + events.size() + privateSection.sizeBytes();
    }

    public int eventCount() {
        return eventCount;
    }

    public boolean isEmpty() {
        return eventCount == 0 && privateSection.isEmpty();
    }

    /**
     * Gives the events their positions, and leaves this writer empty. It only hashes: other threads and {@link Batch#bytes} compress. If the clock
     * went back, the batch takes the time of {@code previous}.
     *
     * @param format the newest that the cluster may write
     */
    public Batch seal(ChainHead previous, long term, long timestampMillis, int format) {
        return finish(previous, timestampMillis, format).seal(previous, term);
    }

    /** All of {@link #seal} that has to happen on this writer's thread. The hash of {@code previous} need not be known yet. */
    public Unsealed finish(ChainHead previous, long timestampMillis, int format) {
        check(!isEmpty(), "a batch holds something");
        check(!hasParts || format >= EntryFormat.COMPRESSED_BATCHES, "that format would drop a part of an append");
        hasParts = false;
        // See ChainHead.isBefore for why a batch with no events must be later.
        long timestamp = Math.max(timestampMillis, previous.timestampMillis() + (eventCount == 0 ? 1 : 0));
        int count = eventCount;
        byte[] salt = drawSalt(format);
        int plainBytes = sizeBytes() + salt.length;
        boolean compresses = plainBytes - Batch.HEADER_BYTES >= LEAST_COMPRESSED_BYTES;
        if (eventCount > packersEvents) cut(compresses);
        packers.add(new BlockPacker(privateSection.take(salt), 0, compresses, isImport));
        List<BlockPacker> parts = List.copyOf(packers);
        packers.clear();
        eventCount = packersEvents = packersBytes = 0;

        packsAhead = format >= EntryFormat.COMPRESSED_BATCHES;
        // It may wait behind other batches.
        if (packsAhead && !isImport) BlockPacker.offerMostOf(parts);
        return new Unsealed(
                parts,
                count,
                plainBytes,
                new ChainHead(previous.position() + count, ChainHash.ZERO, timestamp),
                salt.length > 0 ? EntryFormat.SALTED_BATCHES : Math.min(format, EntryFormat.COMPRESSED_BATCHES));
    }

    private byte[] drawSalt(int format) {
        if (salts == null || eventCount == 0 || format < EntryFormat.SALTED_BATCHES) return NO_SALT;
        byte[] salt = new byte[PrivateSection.SALT_BYTES];
        salts.nextBytes(salt);
        return salt;
    }

    /** A batch that lacks only its hash, which any thread may give it. */
    public static final class Unsealed {
        private final List<BlockPacker> parts;
        private final int count;
        private final int plainBytes;
        private final ChainHead end;
        private final int format;

        private Unsealed(List<BlockPacker> parts, int count, int plainBytes, ChainHead end, int format) {
            this.parts = parts;
            this.count = count;
            this.plainBytes = plainBytes;
            this.end = end;
            this.format = format;
        }

        /** The head that it will have, but with no hash. */
        public ChainHead end() {
            return end;
        }

        public int plainBytes() {
            return plainBytes;
        }

        public Batch seal(ChainHead previous, long term) {
            check(previous.position() + count == end.position(), "a batch is sealed onto another than it was made for");
            long timestamp = end.timestampMillis();
            if (format < EntryFormat.COMPRESSED_BATCHES)
                return sealAsRecords(parts, count, plainBytes, previous, term, timestamp);

            byte[] header = new byte[Batch.HEADER_BYTES];
            byte[][] plain = new byte[parts.size()][];
            Arrays.setAll(plain, part -> parts.get(part).plain);
            Batch.writeHeader(header, format, count, previous, term, timestamp, plain);
            return new Batch(
                    header,
                    () -> new BlockBody(
                                    BlockPacker.join(header, parts, timestamp),
                                    previous.position() + 1,
                                    count,
                                    timestamp)
                            .madeFrom(parts));
        }
    }

    private static Batch sealAsRecords(
            List<BlockPacker> parts, int count, int plainBytes, ChainHead previous, long term, long timestamp) {
        ByteRange section = ByteRange.of(parts.getLast().plain);
        var out = new FieldWriter(plainBytes + count * EventHeader.BYTES);
        out.skip(Batch.HEADER_BYTES);

        var layout = new RecordLayout(out);
        long position = previous.position() + 1;
        var keys = new PrivateSection.Keys(section, position);
        for (BlockPacker part : parts.subList(0, parts.size() - 1)) {
            var events = new EventBlock(ByteRange.of(part.plain), position, part.eventCount, timestamp);
            for (; events.holds(position); position++) {
                layout.begin(position, timestamp);
                keys.visitAt(position, layout::key);
                EventMessage.copyTo(layout, events.array(), events.offset(position), events.length(position));
                layout.end();
            }
        }
        ByteRange records = PrivateSection.controlRecords(section);
        out.raw(records.array(), records.from(), records.to() - records.from());
        byte[] bytes = out.toArray();
        int format = records.from() == records.to() ? EntryFormat.EVENTS_ONLY : EntryFormat.CONTROL_RECORDS;
        Batch.writeHeader(bytes, format, count, previous, term, timestamp);
        return Batch.parseChecksummed(bytes);
    }
}

package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.io.Bytes;
import io.kestrel.model.StoredEvent;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Appends that commit together: the payload of one Raft entry. Immutable.
 *
 * <pre>
 * hash:16 version:4 eventCount:4 previousHash:16 firstPosition:8 term:8 timestamp:8 {@link EventRecord}* {@link ControlRecord}*
 * </pre>
 *
 * The hash covers everything after itself. A batch may hold control records alone. Its first position is then the one
 * that the next event will take, and its last is the one before.
 */
public final class Batch {
    public static final int HEADER_BYTES = 64;

    private static final int HASH = 0;
    private static final int VERSION = 16;
    private static final int EVENT_COUNT = 20;
    private static final int PREVIOUS_HASH = 24;
    private static final int FIRST_POSITION = 40;
    private static final int TERM = 48;
    private static final int TIMESTAMP = 56;

    /** Sees names as UTF-8 slices, in log order: an append's key, then each of its events' type and tags. */
    public interface Visitor {
        void key(long firstPosition, long lastPosition, byte[] bytes, int offset, int length);

        /** Called once for each event, before its tags. */
        void type(long position, byte[] bytes, int offset, int length);

        void tag(long position, byte[] bytes, int offset, int length);
    }

    private final byte[] bytes;
    private final int[] eventOffsets;

    private Batch(byte[] bytes, int[] eventOffsets) {
        this.bytes = bytes;
        this.eventOffsets = eventOffsets;
    }

    public static Batch seal(ChainHead previous, long term, long timestampMillis, List<EncodedAppend> appends) {
        return seal(previous, term, timestampMillis, appends, List.of());
    }

    /** Gives the appends their positions. If the clock went back, the batch takes the time of {@code previous}. */
    public static Batch seal(
            ChainHead previous,
            long term,
            long timestampMillis,
            List<EncodedAppend> appends,
            List<ControlRecord> records) {
        check(!appends.isEmpty() || !records.isEmpty(), "a batch holds something");
        byte[] control = ControlCodec.encode(records);
        int size = HEADER_BYTES + control.length;
        int eventCount = 0;
        for (EncodedAppend append : appends) {
            size = Math.addExact(size, append.sizeBytes());
            eventCount += append.eventCount();
        }
        byte[] bytes = new byte[size];
        int at = HEADER_BYTES;
        for (EncodedAppend append : appends) {
            append.copyTo(bytes, at);
            at += append.sizeBytes();
        }

        System.arraycopy(control, 0, bytes, at, control.length);

        long first = previous.position() + 1;
        // See ChainHead.isBefore for why a batch with no events must be later.
        long timestamp = Math.max(timestampMillis, previous.timestampMillis() + (eventCount == 0 ? 1 : 0));
        int[] offsets = locateEvents(bytes, eventCount);
        for (int i = 0; i < eventCount; i++) EventRecord.stamp(bytes, offsets[i], first + i, timestamp);

        int format = records.isEmpty() ? EntryFormat.EVENTS_ONLY : EntryFormat.CONTROL_RECORDS;
        return withHeader(bytes, offsets, format, previous, term, timestamp);
    }

    /** For events that have their positions and timestamps, behind room for the header. */
    static Batch sealStamped(byte[] bytes, int eventCount, ChainHead previous, long term, long timestamp) {
        return withHeader(bytes, locateEvents(bytes, eventCount), EntryFormat.EVENTS_ONLY, previous, term, timestamp);
    }

    private static Batch withHeader(
            byte[] bytes, int[] offsets, int format, ChainHead previous, long term, long timestamp) {
        Bytes.putInt(bytes, VERSION, format);
        Bytes.putInt(bytes, EVENT_COUNT, offsets.length);
        putHash(bytes, PREVIOUS_HASH, previous.hash());
        Bytes.putLong(bytes, FIRST_POSITION, previous.position() + 1);
        Bytes.putLong(bytes, TERM, term);
        Bytes.putLong(bytes, TIMESTAMP, timestamp);
        putHash(bytes, HASH, digest(bytes));
        return new Batch(bytes, offsets);
    }

    /**
     * Takes the array over, and checks its layout and its hash.
     *
     * @throws MalformedBatchException if either is wrong
     */
    public static Batch parse(byte[] bytes) {
        Batch batch = parseChecksummed(bytes);
        if (!digest(bytes).equals(batch.hash())) throw new MalformedBatchException("the hash does not match");
        return batch;
    }

    /** Like {@link #parse} but for the hash, for bytes that a checksum has just vouched for. */
    public static Batch parseChecksummed(byte[] bytes) {
        if (bytes.length < HEADER_BYTES) throw new MalformedBatchException("shorter than a header");
        int version = Bytes.getInt(bytes, VERSION);
        if (version > EntryFormat.NEWEST && digest(bytes).equals(getHash(bytes, HASH)))
            throw new NewerFormatException("a batch of events", version, EntryFormat.NEWEST);
        if (version < EntryFormat.OLDEST || version > EntryFormat.NEWEST)
            throw new MalformedBatchException("unknown format version " + version);
        int eventCount = Bytes.getInt(bytes, EVENT_COUNT);
        long first = Bytes.getLong(bytes, FIRST_POSITION);
        if (eventCount < 0 || eventCount > bytes.length / EventRecord.HEADER_BYTES) {
            throw new MalformedBatchException("impossible event count " + eventCount);
        }
        if (first < 1 || first > Long.MAX_VALUE - eventCount) {
            throw new MalformedBatchException("impossible position " + first);
        }
        var batch = new Batch(bytes, locateEvents(bytes, eventCount));
        boolean hasRecords = batch.endOfEvents() < bytes.length;
        if (hasRecords && version < EntryFormat.CONTROL_RECORDS)
            throw new MalformedBatchException("bytes follow the last event");
        if (!hasRecords && eventCount == 0) throw new MalformedBatchException("it holds nothing");
        return batch;
    }

    /** The bytes themselves. They must not be changed. */
    public byte[] bytes() {
        return bytes;
    }

    public long firstPosition() {
        return firstPositionIn(bytes);
    }

    /** What a batch's header says, unchecked. */
    public static long firstPositionIn(byte[] header) {
        return Bytes.getLong(header, FIRST_POSITION);
    }

    /** Whether a batch's header says that so many events are all that follows it, unchecked. */
    public static boolean endsAfter(long events, byte[] header) {
        return Bytes.getInt(header, VERSION) == EntryFormat.EVENTS_ONLY && Bytes.getInt(header, EVENT_COUNT) == events;
    }

    public long lastPosition() {
        return firstPosition() + eventOffsets.length - 1;
    }

    public int eventCount() {
        return eventOffsets.length;
    }

    public long term() {
        return Bytes.getLong(bytes, TERM);
    }

    public long timestampMillis() {
        return Bytes.getLong(bytes, TIMESTAMP);
    }

    public ChainHash hash() {
        return getHash(bytes, HASH);
    }

    public ChainHash previousHash() {
        return previousHashIn(bytes);
    }

    /** What a batch's header says, unchecked. */
    public static ChainHash previousHashIn(byte[] header) {
        return getHash(header, PREVIOUS_HASH);
    }

    /** The head of a history that ends with this batch. */
    public ChainHead head() {
        return new ChainHead(lastPosition(), hash(), timestampMillis());
    }

    public StoredEvent event(long position) {
        return EventRecord.decode(bytes, offsetOf(position), position);
    }

    public int offsetOf(long position) {
        long first = firstPosition();
        check(
                position >= first && position <= lastPosition(),
                "position %d is not in the batch at %d",
                position,
                first);
        return eventOffsets[(int) (position - first)];
    }

    /** In the order in which they were decided. Each call decodes them. */
    public List<ControlRecord> controlRecords() {
        int from = endOfEvents();
        return from == bytes.length ? List.of() : ControlCodec.decode(bytes, from);
    }

    /** Decodes one at a time, since small records take many times their size as objects. */
    public void forEachControlRecord(Consumer<ControlRecord> action) {
        int from = endOfEvents();
        if (from < bytes.length) ControlCodec.forEach(bytes, from, action);
    }

    /** Allocates nothing for each event. */
    public void scan(Visitor visitor) {
        var reader = new FieldReader(bytes);
        long position = firstPosition();
        for (int offset : eventOffsets) EventRecord.scan(bytes, offset, position++, reader, visitor);
    }

    /** Scans the events after a position: one, and then for as long as {@code goOn} says. Returns the last one's position. */
    public long scan(Visitor visitor, long after, BooleanSupplier goOn) {
        var reader = new FieldReader(bytes);
        long position = after;
        for (boolean wanted = true; wanted && position < lastPosition(); wanted = goOn.getAsBoolean()) {
            position++;
            EventRecord.scan(bytes, offsetOf(position), position, reader, visitor);
        }
        return position;
    }

    public int offsetOfEvent(int number) {
        return eventOffsets[number];
    }

    @Override
    public String toString() {
        return "batch " + firstPosition() + ".." + lastPosition() + " of term " + term();
    }

    private static int[] locateEvents(byte[] bytes, int eventCount) {
        int[] offsets = new int[eventCount];
        int at = HEADER_BYTES;
        for (int i = 0; i < eventCount; i++) {
            if (!EventRecord.fits(bytes, at, bytes.length))
                throw new MalformedBatchException("event " + i + " is cut off");
            offsets[i] = at;
            at += EventRecord.length(bytes, at);
        }
        return offsets;
    }

    private int endOfEvents() {
        if (eventOffsets.length == 0) return HEADER_BYTES;
        int last = eventOffsets[eventOffsets.length - 1];
        return last + EventRecord.length(bytes, last);
    }

    private static ChainHash digest(byte[] bytes) {
        return ChainHash.of(bytes, VERSION);
    }

    private static ChainHash getHash(byte[] bytes, int at) {
        return new ChainHash(Bytes.getLong(bytes, at), Bytes.getLong(bytes, at + Long.BYTES));
    }

    private static void putHash(byte[] bytes, int at, ChainHash hash) {
        Bytes.putLong(bytes, at, hash.high());
        Bytes.putLong(bytes, at + Long.BYTES, hash.low());
    }
}

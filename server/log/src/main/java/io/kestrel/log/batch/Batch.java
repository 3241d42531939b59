package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.io.Bytes;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends that commit together: the payload of one Raft entry. Immutable.
 *
 * <pre>
 * hash:16 version:4 eventCount:4 previousHash:16 firstPosition:8 term:8 timestamp:8 body
 * </pre>
 *
 * The body is a {@link BlockBody}, or a {@link RecordBody} in formats 1 to 3. A batch may hold control records alone. Its first
 * position is then the one that the next event will take, and its last is the one before.
 */
public final class Batch {
    public static final int HEADER_BYTES = 64;
    /** Far more than the limits on a request allow. It bounds the work that a few stored bytes can cause. */
    static final int MOST_PLAIN_BYTES = 128 << 20;

    private static final int HASH = 0;
    private static final int VERSION = 16;
    private static final int EVENT_COUNT = 20;
    private static final int PREVIOUS_HASH = 24;
    private static final int FIRST_POSITION = 40;
    private static final int TERM = 48;
    private static final int TIMESTAMP = 56;

    /** Sees names as UTF-8 slices, in log order: an append's key, then each of its events' type and tags. */
    public interface Visitor extends PrivateSection.KeyVisitor {
        /** Called once for each event, before its tags. */
        void type(long position, byte[] bytes, int offset, int length);

        void tag(long position, byte[] bytes, int offset, int length);

        /** Called after an event's tags, for each of them that has an amount. */
        default void amount(long position, byte[] bytes, int offset, int length, long amount) {}
    }

    /** Begins with the header. */
    private final byte[] header;
    /** Null from sealing until something beyond the header is wanted. Until then there is a packer. */
    private volatile @Nullable BatchBody body;

    private @Nullable Supplier<BatchBody> packer;

    Batch(byte[] header, Supplier<BatchBody> packer) {
        this.header = header;
        this.packer = packer;
    }

    private Batch(byte[] bytes) {
        header = bytes;
        body = bodyOf(bytes);
    }

    public static Batch seal(ChainHead previous, long term, long timestampMillis, List<EncodedAppend> appends) {
        return seal(previous, term, timestampMillis, appends, List.of());
    }

    public static Batch seal(
            ChainHead previous,
            long term,
            long timestampMillis,
            List<EncodedAppend> appends,
            List<ControlRecord> records) {
        return seal(previous, term, timestampMillis, appends, records, EntryFormat.NEWEST);
    }

    /** As a {@link BatchWriter} would. */
    public static Batch seal(
            ChainHead previous,
            long term,
            long timestampMillis,
            List<EncodedAppend> appends,
            List<ControlRecord> records,
            int format) {
        var writer = new BatchWriter();
        for (EncodedAppend append : appends) append.addTo(writer);
        records.forEach(writer::add);
        return writer.seal(previous, term, timestampMillis, format);
    }

    /** Fills in the start of the array. The hash covers the rest of that, and then {@code alsoHashed}. */
    static void writeHeader(
            byte[] bytes,
            int format,
            int eventCount,
            ChainHead previous,
            long term,
            long timestamp,
            byte[]... alsoHashed) {
        Bytes.putInt(bytes, VERSION, format);
        Bytes.putInt(bytes, EVENT_COUNT, eventCount);
        putHash(bytes, PREVIOUS_HASH, previous.hash());
        Bytes.putLong(bytes, FIRST_POSITION, previous.position() + 1);
        Bytes.putLong(bytes, TERM, term);
        Bytes.putLong(bytes, TIMESTAMP, timestamp);
        var hasher = new ChainHash.Hasher().add(bytes, VERSION, bytes.length);
        for (byte[] part : alsoHashed) hasher.add(part, 0, part.length);
        putHash(bytes, HASH, hasher.finish());
    }

    /**
     * Takes the array over, and checks its layout and its hash.
     *
     * @throws MalformedBatchException if either is wrong
     */
    public static Batch parse(byte[] bytes) {
        Batch batch = parseChecksummed(bytes);
        if (!batch.body().computeHash().equals(batch.hash()))
            throw new MalformedBatchException("the hash does not match");
        return batch;
    }

    /** Like {@link #parse} but for the hash, for bytes that a checksum has just vouched for. It decompresses nothing. */
    public static Batch parseChecksummed(byte[] bytes) {
        if (bytes.length < HEADER_BYTES) throw new MalformedBatchException("shorter than a header");
        int version = Bytes.getInt(bytes, VERSION);
        if (version > EntryFormat.NEWEST && hasAKnownKindOfHash(bytes))
            throw new NewerFormatException("a batch of events", version, EntryFormat.NEWEST);
        if (version < EntryFormat.OLDEST || version > EntryFormat.NEWEST)
            throw new MalformedBatchException("unknown format version " + version);
        return new Batch(bytes);
    }

    /** Tells a newer batch from one whose version is damaged. */
    private static boolean hasAKnownKindOfHash(byte[] bytes) {
        ChainHash hash = getHash(bytes, HASH);
        try {
            return ChainHash.of(bytes, VERSION).equals(hash)
                    || bodyOf(bytes).computeHash().equals(hash);
        } catch (MalformedBatchException e) {
            return false;
        }
    }

    private static BatchBody bodyOf(byte[] bytes) {
        int eventCount = Bytes.getInt(bytes, EVENT_COUNT);
        long first = firstPositionIn(bytes);
        if (eventCount < 0) throw new MalformedBatchException("impossible event count " + eventCount);
        if (first < 1 || first > Long.MAX_VALUE - eventCount)
            throw new MalformedBatchException("impossible position " + first);
        return EntryFormat.ofBatch(bytes) < EntryFormat.COMPRESSED_BATCHES
                ? new RecordBody(bytes, first, eventCount)
                : new BlockBody(bytes, first, eventCount, Bytes.getLong(bytes, TIMESTAMP));
    }

    private BatchBody body() {
        return body instanceof BatchBody packed ? packed : pack();
    }

    private synchronized BatchBody pack() {
        if (packer != null) body = packer.get();
        packer = null;
        return Objects.requireNonNull(body);
    }

    /** The entry's payload, which must not be changed. For a batch that was just sealed, the first call compresses it. */
    public byte[] bytes() {
        return body().bytes();
    }

    /** Its size before compression, which is what work on its events goes by. It may be thousands of times the payload's. */
    public int plainBytes() {
        return body().plainBytes();
    }

    /** The most that it holds in memory, once its events have been read. */
    public int heapBytes() {
        return body().heapBytes();
    }

    /** From now on it holds little more than its payload, and each reader unpacks for itself. */
    public void stayPacked() {
        if (body() instanceof BlockBody blocks) blocks.stayPacked();
    }

    public long firstPosition() {
        return firstPositionIn(header);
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
        return firstPosition() + eventCount() - 1;
    }

    public int eventCount() {
        return Bytes.getInt(header, EVENT_COUNT);
    }

    public long term() {
        return Bytes.getLong(header, TERM);
    }

    public long timestampMillis() {
        return Bytes.getLong(header, TIMESTAMP);
    }

    public ChainHash hash() {
        return getHash(header, HASH);
    }

    /** Empty if it has none. No reader of events may see it: see {@link PrivateSection}. */
    public byte[] salt() {
        return body() instanceof BlockBody blocks ? blocks.salt() : new byte[0];
    }

    public ChainHash previousHash() {
        return previousHashIn(header);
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
        return blockAt(position).event(position);
    }

    /** The last position of that event's append. An imported event that is in none stands alone. */
    public long appendEnd(long position) {
        return blockAt(position).appendEnd(position);
    }

    /** The plain block that holds that event. Whoever reads in order keeps it for as long as it holds the next. */
    public EventBlock blockAt(long position) {
        requireHeld(position);
        return body().blockAt(position);
    }

    /** Its events as they are stored, which holds nothing that a reader of them all may not see. Empty in formats 1 to 3. */
    public List<StoredBlock> storedBlocks() {
        return body().storedBlocks();
    }

    /** Says where in the payload each event can be read. It decompresses nothing. */
    public void locate(StoredUnit.Locations locations) {
        body().locate(locations);
    }

    /** Shows that part of each append that has it, in log order. It unpacks no events. */
    public void forEachPart(AppendPart part, AppendPart.Visitor visitor) {
        body().forEachPart(part, visitor);
    }

    /** In the order in which they were decided. Each call decodes them. */
    public List<ControlRecord> controlRecords() {
        List<ControlRecord> records = new ArrayList<>();
        forEachControlRecord(records::add);
        return records;
    }

    /** Decodes one at a time, since small records take many times their size as objects. */
    public void forEachControlRecord(Consumer<ControlRecord> action) {
        body().forEachControlRecord(action);
    }

    /** Allocates nothing for each event. The slices lie in several arrays. */
    public void scan(Visitor visitor) {
        scan(visitor, firstPosition() - 1, () -> true);
    }

    /** Scans the events after a position: one, and then for as long as {@code goOn} says. Returns the last one's position. */
    public long scan(Visitor visitor, long after, BooleanSupplier goOn) {
        if (after >= lastPosition()) return after;
        requireHeld(after + 1);
        return body().scan(visitor, after, goOn);
    }

    @Override
    public String toString() {
        return "batch " + firstPosition() + ".." + lastPosition() + " of term " + term();
    }

    private void requireHeld(long position) {
        long first = firstPosition();
        check(
                position >= first && position <= lastPosition(),
                "position %d is not in the batch at %d",
                position,
                first);
    }

    private static ChainHash getHash(byte[] bytes, int at) {
        return new ChainHash(Bytes.getLong(bytes, at), Bytes.getLong(bytes, at + Long.BYTES));
    }

    private static void putHash(byte[] bytes, int at, ChainHash hash) {
        Bytes.putLong(bytes, at, hash.high());
        Bytes.putLong(bytes, at + Long.BYTES, hash.low());
    }
}

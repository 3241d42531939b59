package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The plain events of one {@link StoredBlock}, or one event of an earlier format. Immutable.
 *
 * <pre>
 * ([0x10 timestamp] [0x22 length {@link WriterName}] [0x18 eventsToCome] 0x0A length {@link EventMessage})*
 * </pre>
 *
 * That is the protobuf message {@code kestrel.v1.BlockContent}. An event that does not end its append says how many more that has,
 * since they may lie in the next block. Only imported events have
 * timestamps of their own. Others have the block's.
 */
public final class EventBlock {
    private static final int CACHE_LINE_BYTES = 64;

    static final int TIMESTAMP = 0x10;
    static final int EVENTS_TO_COME = 0x18;
    static final int WRITER = 0x22;

    private static final int BEGINS = 0;
    private static final int ENDS = 1;
    private static final int TO_COME = 2;
    private static final int WRITER_AT = 3;
    static final int ROW = 4;
    private static final int UNKNOWN = -1;

    private final byte[] array;
    private final ByteRange plain;
    private final long firstPosition;
    private final long timestampMillis;
    /** For each event: where its message begins and ends, how many more events its append has, and where its writer is, or 0. */
    private final int[] rows;

    private final long @Nullable [] ownMillis;

    /** @throws MalformedBatchException unless so many events fill the range */
    EventBlock(ByteRange plain, long firstPosition, int eventCount, long timestampMillis) {
        this.plain = plain;
        array = plain.array();
        this.firstPosition = firstPosition;
        this.timestampMillis = timestampMillis;
        rows = new int[ROW * eventCount];
        ownMillis = plain.reader().skipIf(TIMESTAMP) ? new long[eventCount] : null;
        var in = plain.reader();
        for (int i = 0; i < eventCount; i++) {
            if (ownMillis != null) {
                in.require(TIMESTAMP);
                ownMillis[i] = in.varlong();
            }
            if (in.skipIf(WRITER)) {
                int length = array[in.take(1)];
                if (length <= 0) throw new MalformedBatchException("a writer's name has an impossible length");
                rows[ROW * i + WRITER_AT] = in.take(length);
            }
            if (in.skipIf(EVENTS_TO_COME)) rows[ROW * i + TO_COME] = in.varint();
            in.require(EventMessage.EVENT);
            rows[ROW * i + BEGINS] = in.take(in.varint());
            rows[ROW * i + ENDS] = in.take(0);
        }
        in.requireEnd();
    }

    /** One event of an earlier format. Its append's end is 0 if that is not known. */
    EventBlock(ByteRange event, long position, long timestampMillis, long appendEnd) {
        this(event, position, 1, timestampMillis);
        rows[TO_COME] = appendEnd == 0 ? UNKNOWN : (int) (appendEnd - position);
    }

    public long firstPosition() {
        return firstPosition;
    }

    public long lastPosition() {
        return firstPosition + rows.length / ROW - 1;
    }

    public boolean holds(long position) {
        return position >= firstPosition && position <= lastPosition();
    }

    /** It must not be changed, and may hold much else. */
    public byte[] array() {
        return array;
    }

    /** Where that event's {@code kestrel.v1.Event} begins in the array, after its length. */
    public int offset(long position) {
        return rows[ROW * numberOf(position) + BEGINS];
    }

    public int length(long position) {
        int row = ROW * numberOf(position);
        return rows[row + ENDS] - rows[row + BEGINS];
    }

    /** Where that event's {@link WriterName} begins in the array. */
    public int writerOffset(long position) {
        return rows[ROW * numberOf(position) + WRITER_AT];
    }

    public int writerLength(long position) {
        int at = writerOffset(position);
        return at == 0 ? 0 : array[at - 1];
    }

    /** Empty if it has none. */
    public String writer(long position) {
        return writer(position, "");
    }

    /** See {@link WriterName#read}. */
    public String writer(long position, String likely) {
        int at = writerOffset(position);
        return WriterName.read(array, at, at + writerLength(position), likely);
    }

    /** False only for an event of formats 1 to 3 that was read without its batch, and does not begin an append. */
    public boolean knowsAppendEnd(long position) {
        return rows[ROW * numberOf(position) + TO_COME] != UNKNOWN;
    }

    /** The last position of that event's append. An imported event that is in none stands alone. */
    public long appendEnd(long position) {
        check(knowsAppendEnd(position), "only its batch knows where this event's append ends");
        return position + rows[ROW * numberOf(position) + TO_COME];
    }

    public long timestampMillis(long position) {
        return ownMillis == null ? timestampMillis : ownMillis[numberOf(position)];
    }

    public StoredEvent event(long position) {
        return event(position, true);
    }

    public StoredEvent event(long position, boolean lastOfAppend) {
        return new StoredEvent(
                new Position(position),
                timestampMillis(position),
                EventMessage.decode(array, offset(position), length(position)),
                lastOfAppend,
                writer(position));
    }

    /** @param in over this block's array */
    void scan(long position, FieldReader in, Batch.Visitor visitor) {
        int row = ROW * numberOf(position);
        in.moveTo(rows[row + BEGINS], rows[row + ENDS]);
        EventMessage.scan(array, in, position, visitor);
    }

    /** Loads the events' first bytes into the processor's cache, so that those misses overlap. The caller must use the result. */
    int touchNames() {
        int sum = 0;
        for (int row = 0; row < rows.length; row += ROW) {
            int begins = rows[row + BEGINS];
            sum += array[begins - 1] + array[Math.min(begins + CACHE_LINE_BYTES, rows[row + ENDS]) - 1];
        }
        return sum;
    }

    ByteRange plain() {
        return plain;
    }

    private int numberOf(long position) {
        return (int) Objects.checkIndex(position - firstPosition, rows.length / ROW);
    }
}

package io.kestrel.log.batch;

import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The plain events of one {@link StoredBlock}, or one event of an earlier format. Immutable.
 *
 * <pre>
 * (0x0A length {@link EventMessage})*  |  (0x10 timestamp 0x0A length {@link EventMessage})*
 * </pre>
 *
 * That is the protobuf message {@code {repeated Event events = 1; repeated int64 timestamps = 2;}}. Only imported events have
 * timestamps of their own. Others have the block's.
 */
public final class EventBlock {
    private static final int CACHE_LINE_BYTES = 64;

    static final int TIMESTAMP = 0x10;

    private final byte[] array;
    private final ByteRange plain;
    private final long firstPosition;
    private final long timestampMillis;
    /** Where each message begins, and where it ends. */
    private final int[] bounds;

    private final long @Nullable [] ownMillis;

    /** @throws MalformedBatchException unless so many events fill the range */
    EventBlock(ByteRange plain, long firstPosition, int eventCount, long timestampMillis) {
        this.plain = plain;
        array = plain.array();
        this.firstPosition = firstPosition;
        this.timestampMillis = timestampMillis;
        bounds = new int[2 * eventCount];
        ownMillis = plain.reader().skipIf(TIMESTAMP) ? new long[eventCount] : null;
        var in = plain.reader();
        for (int i = 0; i < eventCount; i++) {
            if (ownMillis != null) {
                in.require(TIMESTAMP);
                ownMillis[i] = in.varlong();
            }
            in.require(EventMessage.EVENT);
            bounds[2 * i] = in.take(in.varint());
            bounds[2 * i + 1] = in.take(0);
        }
        in.requireEnd();
    }

    public long firstPosition() {
        return firstPosition;
    }

    public long lastPosition() {
        return firstPosition + bounds.length / 2 - 1;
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
        return bounds[2 * numberOf(position)];
    }

    public int length(long position) {
        int number = numberOf(position);
        return bounds[2 * number + 1] - bounds[2 * number];
    }

    public long timestampMillis(long position) {
        return ownMillis == null ? timestampMillis : ownMillis[numberOf(position)];
    }

    public StoredEvent event(long position) {
        return new StoredEvent(
                new Position(position),
                timestampMillis(position),
                EventMessage.decode(array, offset(position), length(position)));
    }

    /** @param in over this block's array */
    void scan(long position, FieldReader in, Batch.Visitor visitor) {
        int number = numberOf(position);
        in.moveTo(bounds[2 * number], bounds[2 * number + 1]);
        EventMessage.scan(array, in, position, visitor);
    }

    /** Loads the events' first bytes into the processor's cache, so that those misses overlap. The caller must use the result. */
    int touchNames() {
        int sum = 0;
        for (int i = 0; i < bounds.length; i += 2)
            sum += array[bounds[i] - 1] + array[Math.min(bounds[i] + CACHE_LINE_BYTES, bounds[i + 1]) - 1];
        return sum;
    }

    ByteRange plain() {
        return plain;
    }

    private int numberOf(long position) {
        return (int) Objects.checkIndex(position - firstPosition, bounds.length / 2);
    }
}

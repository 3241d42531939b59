package io.kestrel.log.batch;

import io.kestrel.log.field.EventHeader;
import io.kestrel.log.io.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The least that must be read to verify an event: its {@link StoredBlock}, or its {@link EventRecord} in formats 1 to 3. Both
 * begin with {@code length:4 checksum:4}.
 */
public final class StoredUnit {
    /** Every unit is longer. */
    public static final int START_BYTES = EventHeader.BYTES;

    /** Is told where each unit lies in its batch, in order. */
    public interface Locations {
        void add(long firstPosition, int eventCount, int offset, int checksum);
    }

    private StoredUnit() {}

    /** Unchecked, but never negative. */
    public static int length(byte[] bytes, int at) {
        return Bytes.getInt(bytes, at) & Integer.MAX_VALUE;
    }

    public static int checksum(byte[] bytes, int at) {
        return Bytes.getInt(bytes, at + Integer.BYTES);
    }

    /** No log stores so many events in less. */
    public static long leastBytesOf(long events) {
        return Math.ceilDiv(events, StoredBlock.MOST_EVENTS / StoredBlock.HEADER_BYTES);
    }

    /** How many events the intact unit holds that begins the array and has that first position. Negative if there is none. */
    public static int countIfIntact(byte[] bytes, long firstPosition) {
        if (!StoredBlock.fits(bytes, 0)) return EventRecord.isIntact(bytes, 0, firstPosition) ? 1 : -1;
        var block = new StoredBlock(bytes, 0);
        return block.firstPosition() == firstPosition && block.hasItsChecksum() ? block.eventCount() : -1;
    }

    /** Null unless the array begins with an intact unit that holds that position. */
    public static @Nullable EventBlock read(byte[] bytes, long position) {
        try {
            if (!StoredBlock.fits(bytes, 0))
                return EventRecord.isIntact(bytes, 0, position) ? EventRecord.toBlock(bytes, 0, position) : null;
            var block = new StoredBlock(bytes, 0);
            boolean holds = block.firstPosition() <= position && position <= block.lastPosition();
            return holds && block.hasItsChecksum() ? block.unpack() : null;
        } catch (MalformedBatchException e) {
            return null;
        }
    }
}

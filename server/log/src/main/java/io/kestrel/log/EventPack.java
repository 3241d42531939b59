package io.kestrel.log;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EventBlock;
import io.kestrel.log.batch.EventMessage;
import io.kestrel.log.batch.WriterName;
import io.kestrel.log.io.Bytes;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.util.Arrays;
import java.util.Objects;

/** Events, each a timestamp, a writer and an {@link EventMessage}, copied end to end into one array. A view of their batches would keep all of those in memory. */
public final class EventPack extends PackedEvents {
    /** In an event, its writer follows the timestamp and one byte of length. */
    private static final int WRITER = Long.BYTES + 1;

    private final byte[] bytes;
    private final int[] offsets;

    /** Negated for an event that is not the last of its append to match. */
    private final long[] positions;

    private final int first;
    private final int size;

    private EventPack(byte[] bytes, int[] offsets, long[] positions, int first, int size) {
        this.bytes = bytes;
        this.offsets = offsets;
        this.positions = positions;
        this.first = first;
        this.size = size;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public StoredEvent get(int index) {
        int at = first + Objects.checkIndex(index, size);
        int from = messageAt(at);
        return new StoredEvent(
                new Position(Math.abs(positions[at])),
                Bytes.getLong(bytes, offsets[at]),
                EventMessage.decode(bytes, from, offsets[at + 1] - from),
                positions[at] > 0,
                writer(at, ""));
    }

    private int messageAt(int at) {
        return offsets[at] + WRITER + bytes[offsets[at] + WRITER - 1];
    }

    private String writer(int at, String likely) {
        return WriterName.read(bytes, offsets[at] + WRITER, messageAt(at), likely);
    }

    @Override
    public int sizeBytes() {
        return offsets[first + size] - offsets[first];
    }

    @Override
    public int sizeBytes(int index) {
        int at = first + Objects.checkIndex(index, size);
        return offsets[at + 1] - offsets[at];
    }

    @Override
    public void copyTo(Sink sink) {
        String writer = "";
        for (int at = first; at < first + size; at++) {
            int from = messageAt(at);
            writer = writer(at, writer);
            sink.event(
                    Math.abs(positions[at]),
                    Bytes.getLong(bytes, offsets[at]),
                    positions[at] > 0,
                    writer,
                    bytes,
                    from,
                    offsets[at + 1] - from);
        }
    }

    @Override
    public EventPack subList(int from, int to) {
        Objects.checkFromToIndex(from, to, size);
        return new EventPack(bytes, offsets, positions, first + from, to - from);
    }

    public static final class Builder {
        private byte[] bytes = {};
        private int[] offsets = new int[2];
        private long[] positions = new long[1];
        private int size;
        private long mostBytes;

        /** Says what is to come, so that a long page is not copied again and again as it grows. */
        public void expect(int moreEvents, long mostMoreBytes) {
            if (size + moreEvents > positions.length) {
                positions = Arrays.copyOf(positions, size + moreEvents);
                offsets = Arrays.copyOf(offsets, positions.length + 1);
            }
            mostBytes = sizeBytes() + mostMoreBytes;
        }

        public void add(Batch batch, long position) {
            add(batch.blockAt(position), position, batch.appendEnd(position) == position);
        }

        public void add(EventBlock block, long position, boolean lastOfAppend) {
            int writerBytes = block.writerLength(position);
            int length = WRITER + writerBytes + block.length(position);
            if (size == positions.length) expect(size + 1, mostBytes - sizeBytes());
            if (sizeBytes() + length > bytes.length) grow(sizeBytes() + length);
            Bytes.putLong(bytes, offsets[size], block.timestampMillis(position));
            int writerAt = offsets[size] + WRITER;
            bytes[writerAt - 1] = (byte) writerBytes;
            System.arraycopy(block.array(), block.writerOffset(position), bytes, writerAt, writerBytes);
            System.arraycopy(
                    block.array(), block.offset(position), bytes, writerAt + writerBytes, block.length(position));
            positions[size] = lastOfAppend ? position : -position;
            offsets[size + 1] = offsets[size] + length;
            size++;
        }

        private void grow(int needed) {
            long rest = (long) needed / (size + 1) * (positions.length - size - 1);
            long likely = Math.min(mostBytes, needed + rest + rest / 4);
            bytes = Arrays.copyOf(bytes, (int) Math.max(needed, Math.max(likely, sizeBytes() * 5L / 4)));
        }

        public int size() {
            return size;
        }

        public int sizeBytes() {
            return offsets[size];
        }

        /** An answer is charged for what it uses, so it keeps little more than that, however wrong the guesses were. */
        public EventPack build() {
            if (bytes.length - sizeBytes() > sizeBytes() / 3) bytes = Arrays.copyOf(bytes, sizeBytes());
            if (positions.length > 2 * size + 1) {
                positions = Arrays.copyOf(positions, size);
                offsets = Arrays.copyOf(offsets, size + 1);
            }
            return new EventPack(bytes, offsets, positions, 0, size);
        }
    }
}

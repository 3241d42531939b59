package io.kestrel.log;

import java.io.IOException;
import java.nio.channels.FileChannel;

/**
 * A finished segment's offsets on disk: {@code eventOffset:4} for each event, then {@code offset:4 eventsThrough:4}
 * for each entry. It needs no checksum, version or sync, because one that misleads is rebuilt from its segment.
 */
record Sidecar(FileChannel file, Segment segment, Segment next) implements Offsets {
    static final int EVENT_BYTES = 4;
    static final int ENTRY_BYTES = 8;

    @Override
    public int entry(long index) throws IOException {
        return Bytes.getInt(pairAt(entryAt(index)), 0);
    }

    @Override
    public Extent event(long position) throws IOException {
        byte[] pair = pairAt((position - segment.firstPosition()) * EVENT_BYTES);
        return new Extent(Bytes.getInt(pair, 0), Bytes.getInt(pair, Integer.BYTES));
    }

    @Override
    public long indexReaching(long position) throws IOException {
        long low = segment.firstIndex();
        long high = next.firstIndex() - 1;
        while (low < high) {
            long middle = (low + high) >>> 1;
            int eventsThrough = Bytes.getInt(pairAt(entryAt(middle)), Integer.BYTES);
            if (eventsThrough > position - segment.firstPosition()) high = middle;
            else low = middle + 1;
        }
        return low;
    }

    private long entryAt(long index) {
        long events = Math.max(0, next.firstPosition() - segment.firstPosition());
        return events * EVENT_BYTES + (index - segment.firstIndex()) * ENTRY_BYTES;
    }

    private byte[] pairAt(long offset) throws IOException {
        byte[] pair = new byte[2 * Integer.BYTES];
        if (Disk.read(file, offset, pair, 0) < pair.length) Bytes.putInt(pair, 0, UNKNOWN);
        return pair;
    }
}

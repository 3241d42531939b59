package io.kestrel.log;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Arrays;

/**
 * A finished segment's offsets on disk: {@code eventOffset:4} for each event, then {@code offset:4 eventsThrough:4}
 * for each entry. It needs no checksum or version, because one that misleads is rebuilt from its segment.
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
        return new Extent(
                unscramble(Bytes.getInt(pair, 0), position),
                unscramble(Bytes.getInt(pair, Integer.BYTES), position + 1));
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

    /**
     * A batch that did not chain holds intact events with the same positions as the real ones, often close by. Stored
     * plainly, one flipped bit of an offset could lead to such an event. Scrambled, any damage gives a random offset, which
     * protects as well as a checksum and takes no room. This is the inverse of MurmurHash3's final mix.
     */
    static int scramble(int offset, long position) {
        int mixed = offset ^ Long.hashCode(position);
        mixed = (mixed ^ (mixed >>> 16)) * 0x7ed1b41d;
        mixed = (mixed ^ (mixed >>> 13) ^ (mixed >>> 26)) * 0xa5cb9243;
        return mixed ^ (mixed >>> 16);
    }

    private static int unscramble(int stored, long position) {
        int mixed = (stored ^ (stored >>> 16)) * 0x85ebca6b;
        mixed = (mixed ^ (mixed >>> 13)) * 0xc2b2ae35;
        return mixed ^ (mixed >>> 16) ^ Long.hashCode(position);
    }

    private long entryAt(long index) {
        long events = Math.max(0, next.firstPosition() - segment.firstPosition());
        return events * EVENT_BYTES + (index - segment.firstIndex()) * ENTRY_BYTES;
    }

    private byte[] pairAt(long offset) throws IOException {
        byte[] pair = new byte[2 * Integer.BYTES];
        Arrays.fill(pair, (byte) UNKNOWN);
        Disk.read(file, offset, pair, 0);
        return pair;
    }
}

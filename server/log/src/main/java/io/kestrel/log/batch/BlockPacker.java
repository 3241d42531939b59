package io.kestrel.log.batch;

import io.kestrel.log.compress.ZstdFrames;
import io.kestrel.log.field.FieldWriter;

/** Cuts a sealed batch's plain bytes into blocks, and compresses each. */
final class BlockPacker {
    /** One old event costs this much decompression. See journal/format-4.md for the sizes that were tried. */
    private static final int BLOCK_BYTES = 12 << 10;
    /**
     * A smaller batch is stored plain. A frame costs 5 µs however short it is, and such batches end up smaller if their segment is
     * compressed later, as a whole.
     */
    private static final int LEAST_COMPRESSED_BYTES = 2 << 10;
    /** Beyond this, room is made at once for bytes that do not shrink, since growing would hold them twice. */
    private static final int LARGE_BYTES = 1 << 20;
    /** What typical events shrink by at least. */
    private static final int LIKELY_RATIO = 3;

    private final FieldWriter out;
    private final boolean compresses;
    private final long timestampMillis;
    private long position;

    private BlockPacker(byte[] header, int plainBytes, int eventCount, long timestampMillis) {
        out = new FieldWriter(expectedBytes(plainBytes, eventCount));
        out.raw(header);
        compresses = plainBytes >= LEAST_COMPRESSED_BYTES;
        position = Batch.firstPositionIn(header);
        this.timestampMillis = timestampMillis;
    }

    /** @param events as an {@link EventBlock} has them */
    static byte[] pack(byte[] header, byte[] events, int eventCount, byte[] privateSection, long timestampMillis) {
        var packer = new BlockPacker(header, events.length + privateSection.length, eventCount, timestampMillis);
        if (eventCount > 0) packer.addEvents(events, eventCount);
        packer.addBlock(privateSection, 0, privateSection.length, 0);
        return packer.out.toArray();
    }

    private void addEvents(byte[] events, int eventCount) {
        // Blocks of even size: a short last one would compress badly.
        int blocks =
                Math.max(Math.ceilDiv(eventCount, StoredBlock.MOST_EVENTS), Math.ceilDiv(events.length, BLOCK_BYTES));
        int evenBytes = Math.ceilDiv(events.length, blocks);
        var in = new FieldReader(events);
        for (int from = 0, to = 0; from < events.length; from = to) {
            in.moveTo(from, events.length);
            int count = 0;
            for (; in.hasMore() && count < StoredBlock.MOST_EVENTS && to - from < evenBytes; count++) {
                int end = skipEvent(in);
                // A large event has a block to itself, so that its neighbours stay cheap to read.
                if (count > 0 && end - to > BLOCK_BYTES) break;
                to = end;
            }
            addBlock(events, from, to, count);
        }
    }

    private void addBlock(byte[] plain, int from, int to, int eventCount) {
        int at = StoredBlock.begin(out);
        boolean mayCompress = compresses && to - from <= StoredBlock.MOST_COMPRESSED_BYTES;
        if (!mayCompress || !ZstdFrames.compressIfSmaller(plain, from, to - from, out::raw))
            out.raw(plain, from, to - from);
        StoredBlock.finish(out, at, to - from, position, eventCount, timestampMillis);
        position += eventCount;
    }

    private static int expectedBytes(int plainBytes, int eventCount) {
        if (plainBytes > LARGE_BYTES)
            return Batch.HEADER_BYTES + (eventCount + 1) * StoredBlock.HEADER_BYTES + plainBytes;
        return Batch.HEADER_BYTES + 2 * StoredBlock.HEADER_BYTES + plainBytes / LIKELY_RATIO;
    }

    /** Returns where it ends. */
    private static int skipEvent(FieldReader in) {
        if (in.skipIf(EventBlock.TIMESTAMP)) in.varlong();
        in.require(EventMessage.EVENT);
        in.take(in.varint());
        return in.take(0);
    }
}

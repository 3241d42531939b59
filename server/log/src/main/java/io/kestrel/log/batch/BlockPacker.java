package io.kestrel.log.batch;

/** Cuts a sealed batch's plain bytes into blocks, and compresses each. */
final class BlockPacker {
    /** One old event costs this much decompression. See journal/format-4.md for the sizes that were tried. */
    private static final int BLOCK_BYTES = 16 << 10;
    /** Beyond this, room is made at once for bytes that do not shrink, since growing would hold them twice. */
    private static final int LARGE_BYTES = 1 << 20;
    /** What typical events shrink by at least. */
    private static final int LIKELY_RATIO = 3;

    private BlockPacker() {}

    /** @param events as an {@link EventBlock} has them */
    static byte[] pack(byte[] header, byte[] events, int eventCount, byte[] privateSection, long timestampMillis) {
        var out = new FieldWriter(expectedBytes(events.length + privateSection.length, eventCount));
        out.raw(header);
        long position = Batch.firstPositionIn(header);
        // Blocks of even size: a short last one would compress badly.
        int blocks =
                Math.max(Math.ceilDiv(eventCount, StoredBlock.MOST_EVENTS), Math.ceilDiv(events.length, BLOCK_BYTES));
        int evenBytes = Math.ceilDiv(events.length, Math.max(1, blocks));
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
            StoredBlock.write(out, events, from, to, position, count, timestampMillis);
            position += count;
        }
        StoredBlock.write(out, privateSection, 0, privateSection.length, position, 0, timestampMillis);
        return out.toArray();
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

package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.compress.ZstdFrames;
import io.kestrel.log.field.FieldWriter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a part of a batch's plain bytes into blocks, and compresses each. That needs neither positions nor a timestamp, so most of a
 * batch is packed while the rest still gathers.
 */
final class BlockPacker {
    /** One old event costs this much decompression. See journal/format-4.md for the sizes that were tried. */
    private static final int BLOCK_BYTES = 12 << 10;

    /** A part ends with the event that takes it to this size, and so mostly has four blocks. Less would not pay for a hand-over. */
    static final int PART_BYTES = 4 * BLOCK_BYTES - (1 << 10);

    /** What typical events shrink by at least. */
    private static final int LIKELY_RATIO = 3;

    /** Events as an {@link EventBlock} has them, or the private section. */
    final byte[] plain;

    final int eventCount;

    private final boolean compresses;
    private final boolean isPinned;
    private boolean hasStarted;
    private @Nullable FieldWriter blocks;

    BlockPacker(byte[] plain, int eventCount, boolean compresses) {
        this(plain, eventCount, compresses, false);
    }

    /** @param isPinned see {@link ZstdFrames#compressIfSmaller} */
    BlockPacker(byte[] plain, int eventCount, boolean compresses, boolean isPinned) {
        this.plain = plain;
        this.eventCount = eventCount;
        this.compresses = compresses;
        this.isPinned = isPinned;
    }

    /** Has another thread pack it, if one is free in time. */
    void start() {
        if (!hasStarted) ForkJoinPool.commonPool().execute(this::blocks);
        hasStarted = true;
    }

    /** The whole batch. Its last part is the private section. */
    static byte[] join(byte[] header, List<BlockPacker> parts, long timestampMillis) {
        for (int i = 0; i < parts.size() - 2; i++) parts.get(i).start();
        int bytes = header.length;
        // From the back, since other threads have begun at the front.
        for (BlockPacker part : parts.reversed()) bytes += part.blocks().size();

        byte[] packed = Arrays.copyOf(header, bytes);
        int at = header.length;
        for (BlockPacker part : parts) {
            System.arraycopy(part.blocks().array(), 0, packed, at, part.blocks().size());
            at += part.blocks().size();
        }
        StoredBlock.stampAll(packed, header.length, Batch.firstPositionIn(header), timestampMillis);
        return packed;
    }

    synchronized FieldWriter blocks() {
        if (blocks != null) return blocks;

        // Growing would hold a large event twice.
        var out = new FieldWriter(
                plain.length > 2 * PART_BYTES
                        ? plain.length + (1 << 10)
                        : StoredBlock.HEADER_BYTES + plain.length / (compresses ? LIKELY_RATIO : 1));
        if (eventCount == 0) pack(0, plain.length, 0, out);
        else packEvents(out);
        blocks = verified(out);
        return out;
    }

    private void packEvents(FieldWriter out) {
        // Blocks of even size: a short last one would compress badly.
        int blockCount =
                Math.max(Math.ceilDiv(eventCount, StoredBlock.MOST_EVENTS), Math.ceilDiv(plain.length, BLOCK_BYTES));
        int evenBytes = Math.ceilDiv(plain.length, blockCount);

        var in = new FieldReader(plain);
        for (int from = 0, to = 0; from < plain.length; from = to) {
            in.moveTo(from, plain.length);
            int count = 0;
            for (; in.hasMore() && count < StoredBlock.MOST_EVENTS && to - from < evenBytes; count++) {
                int end = skipEvent(in);
                // A large event has a block to itself, so that its neighbours stay cheap to read.
                if (count > 0 && end - to > BLOCK_BYTES) break;
                to = end;
            }
            pack(from, to, count, out);
        }
    }

    private void pack(int from, int to, int count, FieldWriter out) {
        int length = to - from;
        int at = StoredBlock.begin(out);
        boolean mayCompress = compresses && length <= StoredBlock.MOST_COMPRESSED_BYTES;
        if (!mayCompress || !ZstdFrames.compressIfSmaller(plain, from, length, isPinned, out::raw))
            out.raw(plain, from, length);
        StoredBlock.finish(out, at, length, count);
    }

    /** Followers acknowledge an entry before they unpack it, so this is what keeps an unreadable one from being committed. */
    FieldWriter verified(FieldWriter packed) {
        int from = 0;
        for (int at = 0; at < packed.size(); ) {
            var block = new StoredBlock(packed.array(), at);
            check(
                    block.holds(new ByteRange(plain, from, from + block.plainBytes())),
                    "a block does not hold what it was made from");
            from += block.plainBytes();
            at = block.offset() + block.length();
        }
        check(from == plain.length, "a batch lacks some of what it was made from");
        return packed;
    }

    /** Returns where it ends. */
    private static int skipEvent(FieldReader in) {
        if (in.skipIf(EventBlock.TIMESTAMP)) in.varlong();
        in.take(in.lengthOf(EventBlock.WRITER));
        if (in.skipIf(EventBlock.EVENTS_TO_COME)) in.varint();
        in.require(EventMessage.EVENT);
        in.take(in.varint());
        return in.take(0);
    }
}

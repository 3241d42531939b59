package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.compress.ZstdFrames;
import io.kestrel.log.field.FieldWriter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a part of a batch's plain bytes into blocks, and compresses each. That needs neither positions nor a timestamp, so most of a
 * batch is packed while the rest still gathers.
 *
 * <p>Nobody waits for a helper. One that has lost its core in the middle of a part would hold up this batch and all behind it for
 * milliseconds, and packing that part again takes a fraction of one.
 */
final class BlockPacker {
    /** One old event costs this much decompression. See journal/format-4.md for the sizes that were tried. */
    private static final int BLOCK_BYTES = 12 << 10;

    /** A part ends with the event that takes it to this size, and so mostly has four blocks. Less would not pay for a hand-over. */
    static final int PART_BYTES = 4 * BLOCK_BYTES - (1 << 10);

    /** Waking a thread for each would cost a tenth of the work. */
    private static final int PARTS_A_HELPER = 3;

    /** What typical events shrink by at least. */
    private static final int LIKELY_RATIO = 3;

    /** Events as an {@link EventBlock} has them, or the private section. */
    final byte[] plain;

    final int eventCount;

    private final boolean compresses;
    private final boolean isPinned;
    private final AtomicBoolean isClaimed = new AtomicBoolean();
    private boolean isOffered;
    private volatile @Nullable FieldWriter blocks;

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

    /** Has other threads pack them, as far as those are free in time. */
    static void offer(List<BlockPacker> parts) {
        int offered = parts.size();
        while (offered > 0 && !parts.get(offered - 1).isOffered) parts.get(--offered).isOffered = true;
        List<BlockPacker> fresh = List.copyOf(parts.subList(offered, parts.size()));
        for (int left = fresh.size(); left > 0; left -= PARTS_A_HELPER)
            ForkJoinPool.commonPool().execute(() -> packUnclaimed(fresh));
    }

    /** The same for a whole batch, but for the end that {@link #join} begins with. */
    static void offerMostOf(List<BlockPacker> parts) {
        offer(parts.subList(0, Math.max(0, parts.size() - 2)));
    }

    private static void packUnclaimed(List<BlockPacker> parts) {
        for (BlockPacker part : parts) {
            if (part.tryClaim()) part.blocks();
        }
    }

    boolean tryClaim() {
        return isClaimed.compareAndSet(false, true);
    }

    /** The whole batch. Its last part is the private section. */
    static byte[] join(byte[] header, List<BlockPacker> parts, long timestampMillis) {
        offerMostOf(parts);
        // From the back, since other threads have begun at the front.
        packUnclaimed(parts.reversed());
        List<FieldWriter> all = parts.stream().map(BlockPacker::blocks).toList();
        int bytes = header.length;
        for (FieldWriter part : all) bytes += part.size();

        byte[] packed = Arrays.copyOf(header, bytes);
        int at = header.length;
        for (FieldWriter part : all) {
            System.arraycopy(part.array(), 0, packed, at, part.size());
            at += part.size();
        }
        StoredBlock.stampAll(packed, header.length, Batch.firstPositionIn(header), timestampMillis);
        return packed;
    }

    /** Threads that pack it at once come to the same bytes, and the slower one stops. */
    FieldWriter blocks() {
        if (blocks instanceof FieldWriter packed) return packed;

        // Growing would hold a large event twice.
        var out = new FieldWriter(
                plain.length > 2 * PART_BYTES
                        ? plain.length + (1 << 10)
                        : StoredBlock.HEADER_BYTES + plain.length / (compresses ? LIKELY_RATIO : 1));
        if (eventCount == 0) pack(0, plain.length, 0, out);
        else packEvents(out);
        if (blocks instanceof FieldWriter packedMeanwhile) return packedMeanwhile;
        blocks = verified(out);
        return out;
    }

    private void packEvents(FieldWriter out) {
        // Blocks of even size: a short last one would compress badly.
        int blockCount =
                Math.max(Math.ceilDiv(eventCount, StoredBlock.MOST_EVENTS), Math.ceilDiv(plain.length, BLOCK_BYTES));
        int evenBytes = Math.ceilDiv(plain.length, blockCount);

        var in = new FieldReader(plain);
        for (int from = 0, to = 0; from < plain.length && blocks == null; from = to) {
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

package io.kestrel.log.batch;

import io.kestrel.log.compress.ZstdFrames;
import io.kestrel.log.field.FieldWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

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

    /** One thread packs about 250,000 appends a second. Smaller shares wait longer for a thread than they save: see journal/fronts.md. */
    private static final int SHARE_BYTES = 160 << 10;

    private static final int MOST_SHARES = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    private record Cut(byte[] plain, int from, int to, long position, int eventCount) {}

    private final List<Cut> cuts = new ArrayList<>();
    private final int plainBytes;
    private final long timestampMillis;
    private long position;

    private BlockPacker(long firstPosition, int plainBytes, long timestampMillis) {
        this.position = firstPosition;
        this.plainBytes = plainBytes;
        this.timestampMillis = timestampMillis;
    }

    /** @param events as an {@link EventBlock} has them */
    static byte[] pack(byte[] header, byte[] events, int eventCount, byte[] privateSection, long timestampMillis) {
        var packer =
                new BlockPacker(Batch.firstPositionIn(header), events.length + privateSection.length, timestampMillis);
        if (eventCount > 0) packer.cutEvents(events, eventCount);
        packer.cut(privateSection, 0, privateSection.length, 0);

        List<FieldWriter> shares = packer.packInShares();
        byte[] packed = Arrays.copyOf(
                header,
                header.length + shares.stream().mapToInt(FieldWriter::size).sum());
        int at = header.length;
        for (FieldWriter share : shares) {
            System.arraycopy(share.array(), 0, packed, at, share.size());
            at += share.size();
        }
        return packed;
    }

    private void cutEvents(byte[] events, int eventCount) {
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
            cut(events, from, to, count);
        }
    }

    private void cut(byte[] plain, int from, int to, int eventCount) {
        cuts.add(new Cut(plain, from, to, position, eventCount));
        position += eventCount;
    }

    private List<FieldWriter> packInShares() {
        int shares = Math.clamp(plainBytes / SHARE_BYTES, 1, MOST_SHARES);
        if (shares == 1) return List.of(pack(cuts));
        return IntStream.range(0, shares)
                .parallel()
                .mapToObj(share -> pack(cuts.subList(share * cuts.size() / shares, (share + 1) * cuts.size() / shares)))
                .toList();
    }

    private FieldWriter pack(List<Cut> share) {
        int bytes = 0;
        for (Cut cut : share) bytes += cut.to - cut.from;
        var out = new FieldWriter(
                share.size() * StoredBlock.HEADER_BYTES + (plainBytes > LARGE_BYTES ? bytes : bytes / LIKELY_RATIO));

        for (Cut cut : share) {
            int length = cut.to - cut.from;
            int at = StoredBlock.begin(out);
            boolean mayCompress = plainBytes >= LEAST_COMPRESSED_BYTES && length <= StoredBlock.MOST_COMPRESSED_BYTES;
            if (!mayCompress || !ZstdFrames.compressIfSmaller(cut.plain, cut.from, length, out::raw))
                out.raw(cut.plain, cut.from, length);
            StoredBlock.finish(out, at, length, cut.position, cut.eventCount, timestampMillis);
        }
        return out;
    }

    /** Returns where it ends. */
    private static int skipEvent(FieldReader in) {
        if (in.skipIf(EventBlock.TIMESTAMP)) in.varlong();
        if (in.skipIf(EventBlock.EVENTS_TO_COME)) in.varint();
        in.require(EventMessage.EVENT);
        in.take(in.varint());
        return in.take(0);
    }
}

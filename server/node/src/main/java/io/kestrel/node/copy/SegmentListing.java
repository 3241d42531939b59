package io.kestrel.node.copy;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.FinishedSegment;
import io.kestrel.log.batch.Fingerprint;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Consecutive segments that a source offers. Each begins where the one before ends, so the last entry vouches for all. */
record SegmentListing(List<Item> items) {
    /** The source's name for where they lie. */
    static final String FOLDER = "log";

    /** A copy that has to be given up loses no more than this many. */
    static final int MOST_ITEMS = 512;

    /** In place of a length, before the two lengths of a compressed file. Only clusters whose nodes all know it have those. */
    private static final long COMPRESSED = -1;

    /** A file is copied as it is stored, so a compressed one stays compressed. */
    record Item(FinishedSegment segment, long bytes, long plainBytes) {
        Item(FinishedSegment segment, long bytes) {
            this(segment, bytes, bytes);
        }

        /** Two voters' copies of a segment differ in a few bytes that mean nothing, and either will do. */
        ListedFile file() {
            return new ListedFile(segment.segment().file(Path.of("")).toString(), bytes, ListedFile.ANY_END);
        }
    }

    Fingerprint last() {
        return items.getLast().segment().last();
    }

    /** Those that it takes to reach a position, or all if fewer than {@code leastLeft} would be left. */
    SegmentListing through(long position, int leastLeft) {
        int count = 1;
        while (count < items.size()
                && items.get(count - 1).segment().last().chain().position() < position) count++;
        return items.size() - count < leastLeft ? this : new SegmentListing(items.subList(0, count));
    }

    long plainBytes() {
        return items.stream().mapToLong(Item::plainBytes).sum();
    }

    byte[] encode() {
        Encoder out = new Encoder().bytes(encode(items.getFirst().segment().before()));
        for (Item item : items) {
            out.bytes(encode(item.segment().last()));
            if (item.plainBytes() != item.bytes()) out.number(COMPRESSED).number(item.plainBytes());
            out.number(item.bytes());
        }
        return out.toBytes();
    }

    static SegmentListing decode(byte[] bytes) {
        var in = new Decoder(bytes);
        List<Item> items = new ArrayList<>();
        Fingerprint before = decodeFingerprint(in.bytes());
        do {
            Fingerprint last = decodeFingerprint(in.bytes());
            if (last.index() <= before.index()) throw new MalformedException("a segment holds no entry");
            long first = in.number();
            long plainBytes = first == COMPRESSED ? in.number() : first;
            items.add(
                    new Item(new FinishedSegment(before, last), first == COMPRESSED ? in.number() : first, plainBytes));
            before = last;
        } while (in.hasMore());
        return new SegmentListing(items);
    }

    static byte[] encode(Fingerprint entry) {
        return entry.toBytes();
    }

    static Fingerprint decodeFingerprint(byte[] bytes) {
        if (Fingerprint.parse(bytes) instanceof Fingerprint entry) return entry;
        throw new MalformedException("that is no fingerprint");
    }
}

package io.kestrel.index.tags;

import static io.kestrel.index.tags.Sections.CHECKSUM_BYTES;

import io.kestrel.index.tags.RunPartition.Part;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The end of a run's file, which is all that a start reads.
 *
 * <pre>
 * footer = checksum:4 version:4 after:16 through:16 digest:8 fenceBytes:4 fences
 *          (blockBytes:4 fenceBytes:4 filterBytes:4)* footerBytes:4
 * </pre>
 *
 * @param digest a sum over its names and counts, so that of a merged run is the sum of its inputs'
 * @param fences of the partitions, with offsets in pages
 */
@SuppressWarnings("ArrayRecordComponent")
record RunFooter(Span span, long digest, byte[] fences, List<RunPartition> partitions) {
    static final int LEAST_BYTES = CHECKSUM_BYTES + 3 * Integer.BYTES + 5 * Long.BYTES;

    private static final int VERSION = 1;

    /** With room for the checksum. */
    byte[] encode() {
        var out = ByteBuffer.allocate(LEAST_BYTES + fences.length + partitions.size() * 3 * Integer.BYTES);
        out.putInt(0).putInt(VERSION);
        for (Boundary end : List.of(span.after(), span.through()))
            out.putLong(end.position()).putLong(end.fingerprint());
        out.putLong(digest).putInt(fences.length).put(fences);
        for (RunPartition partition : partitions)
            out.putInt(partition.bytes(Part.BLOCKS))
                    .putInt(partition.bytes(Part.FENCES))
                    .putInt(partition.bytes(Part.FILTER));
        return out.putInt(out.capacity()).array();
    }

    /** Null if it has another version. */
    static @Nullable RunFooter decode(byte[] sound) {
        var in = ByteBuffer.wrap(sound).position(CHECKSUM_BYTES);
        if (in.getInt() != VERSION) return null;
        var span = new Span(new Boundary(in.getLong(), in.getLong()), new Boundary(in.getLong(), in.getLong()));
        long digest = in.getLong();
        byte[] fences = new byte[in.getInt()];
        in.get(fences);
        List<RunPartition> partitions = new ArrayList<>();
        for (int i = 0; i < Fences.count(fences, 0); i++) {
            long offset = (long) Fences.offset(fences, 0, i) * Sections.PAGE_BYTES;
            partitions.add(new RunPartition(offset, in.getInt(), in.getInt(), in.getInt()));
        }
        return new RunFooter(span, digest, fences, partitions);
    }
}

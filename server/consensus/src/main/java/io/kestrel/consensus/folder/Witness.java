package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.io.LargeEntryLock;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A committed entry, known by its contents. Its term would not do: voters whose disks went back use their terms again.
 *
 * @param digest part of a batch's hash, which covers every event before it, or a barrier's checksum
 */
public record Witness(long index, long digest) {
    /** Every log holds it. */
    public static final Witness NONE = new Witness(0, 0);

    /** @param payload of a batch, or of a barrier with boot ids. Other entries can be the same in logs that differ. */
    public static Witness of(long index, byte[] payload) {
        if (!Barrier.isOne(payload))
            return new Witness(
                    index, ByteBuffer.wrap(Arrays.copyOf(payload, Long.BYTES)).getLong());
        CRC32C checksum = new CRC32C();
        checksum.update(payload);
        return new Witness(index, checksum.getValue());
    }

    /** Blocks, and fails if that entry is damaged. */
    public boolean isIn(SegmentLog log) {
        return equals(NONE)
                || (index <= log.lastIndex()
                        && equals(LargeEntryLock.holding(
                                () -> of(index, log.entry(index).payload()))));
    }

    public Encoder writeTo(Encoder out) {
        return out.number(index).number(digest);
    }

    public static Witness readFrom(Decoder in) {
        return new Witness(in.number(), in.number());
    }
}

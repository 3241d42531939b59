package io.kestrel.consensus.seal;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The least that a data folder holds, if it has forgotten nothing that left this machine.
 *
 * @param folder its path
 * @param whereabouts names the machine's boot and the folder's own files, which a copy does not share
 * @param sealedAt where the log ended when a process here was last confirmed
 */
record Seal(String folder, String whereabouts, long votedTerm, LogPoint floor, LogPoint lastEntry, LogPoint sealedAt) {
    private static final long FORMAT_VERSION = 1;

    /** Always as many for one folder, so that one write replaces the whole. */
    byte[] toBytes() {
        Encoder out = new Encoder(256).number(FORMAT_VERSION).text(folder).text(whereabouts);
        sealedAt.writeTo(lastEntry.writeTo(floor.writeTo(out.number(votedTerm))));
        return out.number(checksum(out.toBytes())).toBytes();
    }

    /** Null if the bytes are damaged, or of another release's format. */
    static @Nullable Seal parse(byte[] bytes) {
        try {
            Decoder in = new Decoder(bytes);
            if (in.number() != FORMAT_VERSION) return null;
            Seal seal = new Seal(
                    in.text(),
                    in.text(),
                    in.number(),
                    LogPoint.readFrom(in),
                    LogPoint.readFrom(in),
                    LogPoint.readFrom(in));
            return Arrays.equals(seal.toBytes(), bytes) ? seal : null;
        } catch (MalformedException _) {
            return null;
        }
    }

    private static long checksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return checksum.getValue();
    }
}

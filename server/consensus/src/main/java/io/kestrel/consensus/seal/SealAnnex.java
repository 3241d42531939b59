package io.kestrel.consensus.seal;

import io.kestrel.consensus.folder.Witness;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Seal} that the previous release does not know, in a file beside it. That release leaves this one as it
 * is, but every process puts a new file in the seal's place. So the annex names the file that it belongs to.
 *
 * @param file the key of the seal's file
 * @param predecessor the key of the file that it is about to replace, or empty. A process may die between its two renames.
 */
record SealAnnex(String file, String predecessor, LogPoint committed, Witness witness, boolean outweighsMark) {
    private static final long FORMAT_VERSION = 1;

    boolean belongsTo(String fileKey) {
        return file.equals(fileKey) || predecessor.equals(fileKey);
    }

    /** Always as many for one file, so that one write replaces the whole. */
    byte[] toBytes() {
        Encoder out = new Encoder(160).number(FORMAT_VERSION).text(file).text(predecessor);
        return Seal.withChecksum(witness.writeTo(committed.writeTo(out)).flag(outweighsMark));
    }

    /** Null if the bytes are damaged, or of another format. */
    static @Nullable SealAnnex parse(byte[] bytes) {
        try {
            Decoder in = new Decoder(bytes);
            if (in.number() != FORMAT_VERSION) return null;
            var annex = new SealAnnex(in.text(), in.text(), LogPoint.readFrom(in), Witness.readFrom(in), in.flag());
            return Arrays.equals(annex.toBytes(), bytes) ? annex : null;
        } catch (MalformedException _) {
            return null;
        }
    }
}

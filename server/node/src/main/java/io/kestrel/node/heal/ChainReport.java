package io.kestrel.node.heal;

import io.kestrel.log.batch.Fingerprint;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a replica says of one index of its log.
 *
 * @param agreed whether its own chain has been found to be the majority's
 * @param fingerprint of that index, or of its last entry if the log is shorter; null if that entry is damaged
 */
record ChainReport(boolean agreed, @Nullable Fingerprint fingerprint) {
    byte[] encode() {
        var out = ByteBuffer.allocate(1 + (fingerprint == null ? 0 : Fingerprint.BYTES))
                .put((byte) (agreed ? 1 : 0));
        return (fingerprint == null ? out : fingerprint.writeTo(out)).array();
    }

    static ChainReport decode(byte[] bytes) {
        if (bytes.length != 1 && bytes.length != 1 + Fingerprint.BYTES)
            throw new IllegalArgumentException("a testimony of " + bytes.length + " bytes");
        var in = ByteBuffer.wrap(bytes);
        return new ChainReport(in.get() == 1, in.hasRemaining() ? Fingerprint.readFrom(in) : null);
    }

    boolean confirms(Fingerprint own) {
        return own.equals(fingerprint);
    }

    /** Raft takes entries of one index and term to be the same, so it can never mend a difference between them. */
    boolean contradicts(Fingerprint own) {
        return fingerprint != null
                && fingerprint.index() == own.index()
                && fingerprint.term() == own.term()
                && !fingerprint.equals(own);
    }
}

package io.kestrel.log.batch;

import java.nio.ByteBuffer;

/** Names an entry and, through its term and chain, everything before it. Logs that share one agree up to there. */
public record Fingerprint(long index, long term, ChainHead chain) {
    public static final int BYTES = 2 * Long.BYTES + ChainHead.BYTES;

    public ByteBuffer writeTo(ByteBuffer out) {
        return chain.writeTo(out.putLong(index).putLong(term));
    }

    public static Fingerprint readFrom(ByteBuffer in) {
        return new Fingerprint(in.getLong(), in.getLong(), ChainHead.readFrom(in));
    }
}

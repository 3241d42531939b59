package io.kestrel.log.batch;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** The first 128 bits of a SHA-256 that covers a batch or an entry and, through it, every one before it. */
public record ChainHash(long high, long low) {
    public static final ChainHash ZERO = new ChainHash(0, 0);
    public static final int BYTES = 2 * Long.BYTES;

    public ByteBuffer writeTo(ByteBuffer out) {
        return out.putLong(high).putLong(low);
    }

    public static ChainHash readFrom(ByteBuffer in) {
        return new ChainHash(in.getLong(), in.getLong());
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}

package io.kestrel.log.batch;

import java.util.HexFormat;

/** The first 128 bits of a SHA-256 that covers a batch and, through it, every batch before it. */
public record ChainHash(long high, long low) {
    public static final ChainHash ZERO = new ChainHash(0, 0);

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}

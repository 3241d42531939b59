package io.kestrel.log.batch;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The first 128 bits of a SHA-256 that covers a batch or an entry and, through it, every one before it. */
public record ChainHash(long high, long low) {
    public static final ChainHash ZERO = new ChainHash(0, 0);
    public static final int BYTES = 2 * Long.BYTES;

    /** Of the bytes from there to the end. */
    public static ChainHash of(byte[] bytes, int from) {
        return new Hasher().add(bytes, from, bytes.length).finish();
    }

    /** For bytes that lie in several places. */
    static final class Hasher {
        private final MessageDigest sha;

        Hasher() {
            try {
                sha = MessageDigest.getInstance("SHA-256");
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException("every JDK has SHA-256", e);
            }
        }

        Hasher add(ByteRange range) {
            return add(range.array(), range.from(), range.to());
        }

        Hasher add(byte[] bytes, int from, int to) {
            sha.update(bytes, from, to - from);
            return this;
        }

        ChainHash finish() {
            return readFrom(ByteBuffer.wrap(sha.digest()));
        }
    }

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

package io.kestrel.archive;

import io.kestrel.log.batch.Fingerprint;
import java.nio.ByteBuffer;

/**
 * How far an archive shows that its log once reached, whatever is missing on the way there.
 *
 * @param lastListed the end of its last segment
 * @param markedIndex its mark of the end, or 0
 */
public record ArchiveEnd(Fingerprint lastListed, long markedIndex) {
    public int bytes() {
        return lastListed.bytes() + Long.BYTES;
    }

    /** Whether the bytes from {@code from} up to {@code to} are exactly one. */
    public static boolean fills(byte[] bytes, int from, int to) {
        return Fingerprint.parse(bytes, from, to - Long.BYTES) != null;
    }

    public long index() {
        return Math.max(lastListed.index(), markedIndex);
    }

    public ByteBuffer writeTo(ByteBuffer out) {
        return lastListed.writeTo(out).putLong(markedIndex);
    }

    public static ArchiveEnd readFrom(ByteBuffer in) {
        return new ArchiveEnd(Fingerprint.readFrom(in), in.getLong());
    }
}

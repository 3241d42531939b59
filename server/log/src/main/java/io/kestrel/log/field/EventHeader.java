package io.kestrel.log.field;

import io.kestrel.log.io.Bytes;

/**
 * The start of an event in formats 1 to 3: {@code length:4 checksum:4 timestamp:8}, and then its flags.
 *
 * <p>The checksum is the CRC32C of the rest, from the flags on, mixed with the position and the timestamp. So an intact event that
 * is read from the wrong place still fails.
 */
public final class EventHeader {
    public static final int BYTES = 16;
    public static final int TIMESTAMP = 8;

    public static final int STARTS_APPEND = 1;
    public static final int HAS_ID = 2;
    public static final int HAS_METADATA = 4;

    private EventHeader() {}

    public static int computeChecksum(byte[] bytes, int at, long position) {
        int body = Bytes.checksum(bytes, at + BYTES, at + Bytes.getInt(bytes, at));
        // Any one flipped bit of the timestamp changes the result, and so does any nearby position.
        return body ^ (Long.hashCode(position) * 0x9e3779b1) ^ Long.hashCode(Bytes.getLong(bytes, at + TIMESTAMP));
    }
}

package io.kestrel.consensus.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Fields that are followed by their CRC32C, as a number. */
public final class Checksummed {
    private Checksummed() {}

    public static byte[] close(Encoder fields) {
        return fields.number(checksum(fields.toBytes())).toBytes();
    }

    /** @throws MalformedException if the bytes are damaged */
    public static Decoder open(byte[] bytes) {
        if (bytes.length < Long.BYTES) throw new MalformedException("there is no checksum");
        byte[] fields = Arrays.copyOf(bytes, bytes.length - Long.BYTES);
        if (ByteBuffer.wrap(bytes).getLong(fields.length) != checksum(fields))
            throw new MalformedException("the checksum is wrong");
        return new Decoder(fields);
    }

    private static long checksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return checksum.getValue();
    }
}

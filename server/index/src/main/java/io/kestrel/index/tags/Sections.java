package io.kestrel.index.tags;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Every part of a run's file that is read by itself begins with a CRC-32C of its other bytes. The run's span and the part's
 * offset are mixed in, so that sound bytes in the wrong place fail too.
 */
final class Sections {
    static final int CHECKSUM_BYTES = Integer.BYTES;
    /** What one read from the disk fetches anyway. */
    static final int PAGE_BYTES = 4096;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private Sections() {}

    static void seal(byte[] bytes, int at, int length, long salt) {
        putInt(bytes, at, checksum(bytes, at, length, salt));
    }

    static boolean isSound(byte[] bytes, int at, int length, long salt) {
        return intAt(bytes, at) == checksum(bytes, at, length, salt);
    }

    private static int checksum(byte[] bytes, int at, int length, long salt) {
        var crc = new CRC32C();
        crc.update(bytes, at + CHECKSUM_BYTES, length - CHECKSUM_BYTES);
        return (int) crc.getValue() ^ Long.hashCode(salt);
    }

    static int wholePages(int bytes) {
        return Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES;
    }

    static int intAt(byte[] bytes, int at) {
        return (int) INT.get(bytes, at);
    }

    static void putInt(byte[] bytes, int at, int value) {
        INT.set(bytes, at, value);
    }
}

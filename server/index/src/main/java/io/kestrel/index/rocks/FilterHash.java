package io.kestrel.index.rocks;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/**
 * The hash by which RocksDB's Bloom filters know a key. It is part of the files' format: a preview of XXH3 that no Java library
 * has. Only its forms for short keys are here.
 */
final class FilterHash {
    static final int MOST_KEY_BYTES = 128;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LANE_BYTES = 16;

    // The algorithm's constants.
    private static final long PRIME_1 = 0x9E3779B185EBCA87L;
    private static final long PRIME_2 = 0xC2B2AE3D27D4EB4FL;
    private static final long PRIME_3 = 0x165667B19E3779F9L;
    private static final long SHORT_PRIME = 0x9E3779B1L;
    private static final byte[] SALT = HexFormat.of()
            .parseHex("b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"
                    + "cb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c"
                    + "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
                    + "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364");

    private FilterHash() {}

    /** @param length from 1 to {@link #MOST_KEY_BYTES} */
    static long of(byte[] key, int length) {
        long hash = length < Integer.BYTES
                ? ofBytes(key, length)
                : length <= Long.BYTES
                        ? ofInts(key, length)
                        : length <= LANE_BYTES ? ofLongs(key, length) : ofLanes(key, length);
        hash = (hash ^ (hash >>> 37)) * PRIME_3;
        return hash ^ (hash >>> 32);
    }

    private static long ofBytes(byte[] key, int length) {
        long packed = (key[0] & 0xFF)
                | ((key[length / 2] & 0xFF) << 8)
                | ((key[length - 1] & 0xFF) << 16)
                | ((long) length << 24);
        return (packed ^ intAt(SALT, 0)) * PRIME_1;
    }

    private static long ofInts(byte[] key, int length) {
        long salted = (intAt(key, 0) | (intAt(key, length - Integer.BYTES) << 32)) ^ longAt(SALT, 0);
        long mixed = length + (salted ^ (salted >>> 51)) * SHORT_PRIME;
        return (mixed ^ (mixed >>> 47)) * PRIME_2;
    }

    private static long ofLongs(byte[] key, int length) {
        long front = longAt(key, 0) ^ longAt(SALT, 0);
        long back = longAt(key, length - Long.BYTES) ^ longAt(SALT, Long.BYTES);
        return length + front + back + foldedProduct(front, back);
    }

    /** It takes lanes from both ends, until they meet. */
    private static long ofLanes(byte[] key, int length) {
        long sum = length * PRIME_1;
        for (int at = 0; 2 * at < length; at += LANE_BYTES)
            sum += lane(key, at, 2 * at) + lane(key, length - LANE_BYTES - at, 2 * at + LANE_BYTES);
        return sum;
    }

    private static long lane(byte[] key, int at, int saltAt) {
        return foldedProduct(
                longAt(key, at) ^ longAt(SALT, saltAt),
                longAt(key, at + Long.BYTES) ^ longAt(SALT, saltAt + Long.BYTES));
    }

    private static long foldedProduct(long left, long right) {
        return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
    }

    private static long longAt(byte[] bytes, int at) {
        return (long) LONG.get(bytes, at);
    }

    private static long intAt(byte[] bytes, int at) {
        return Integer.toUnsignedLong((int) INT.get(bytes, at));
    }
}

package io.kestrel.index.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Random;

/** A fast hash for tables in memory. It is keyed anew in each process, so that no client can aim names at one slot. */
public final class Hashing {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long SEED = new Random().nextLong();
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private Hashing() {}

    public static long of(byte[] bytes, int offset, int length) {
        return seeded(SEED, bytes, offset, length);
    }

    /** The saved filter of keys depends on this function. If it changes, so must the kinds of that filter's files. */
    public static long seeded(long seed, byte[] bytes, int offset, int length) {
        long hash = seed + length * ODD;
        int end = offset + length;
        long last = 0;
        if (length >= Long.BYTES) {
            for (int at = offset; at + Long.BYTES < end; at += Long.BYTES)
                hash = mix(hash ^ (long) WORD.get(bytes, at));
            last = (long) WORD.get(bytes, end - Long.BYTES);
        } else {
            for (int at = offset; at < end; at++) last = (last << 8) | (bytes[at] & 0xFF);
        }
        return mix(mix(hash ^ last));
    }

    private static long mix(long value) {
        return Math.unsignedMultiplyHigh(value, ODD) ^ (value * ODD);
    }
}

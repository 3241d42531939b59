package io.kestrel.sequencer.flat;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;

/** The hash of a type, a tag or a key. It can only rule a name out, so no verdict depends on it. */
public final class NameHash {
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    // Drawn anew in each process and never sent anywhere, so that no client can aim names at one slot.
    private static final long SEED = new SecureRandom().nextLong();
    private static final long MULTIPLIER = new SecureRandom().nextLong() | 1 | 1L << 62;

    private NameHash() {}

    public static int of(String name) {
        byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
        return of(utf8, 0, utf8.length);
    }

    public static int of(byte[] bytes, int offset, int length) {
        long hash = SEED + length * MULTIPLIER;
        int end = offset + length;
        long last = 0;
        if (length < Long.BYTES) {
            for (int at = offset; at < end; at++) last = last << 8 | (bytes[at] & 0xFF);
        } else {
            for (int at = offset; at < end - Long.BYTES; at += Long.BYTES)
                hash = mix(hash ^ (long) LONGS.get(bytes, at));
            last = (long) LONGS.get(bytes, end - Long.BYTES);
        }
        return Long.hashCode(mix(mix(hash ^ last)));
    }

    private static long mix(long value) {
        return (value * MULTIPLIER) ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
    }
}

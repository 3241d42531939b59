package io.kestrel.lab.check;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** 64-bit digests, which stand for events and keys so that a history of many millions fits in memory. */
public final class Digests {
    private Digests() {}

    public static long of(String text) {
        return of(text.getBytes(StandardCharsets.UTF_8));
    }

    public static long of(byte[] bytes) {
        var buffer = ByteBuffer.wrap(bytes);
        long digest = bytes.length;
        while (buffer.remaining() >= Long.BYTES) digest = mix(digest, buffer.getLong());
        while (buffer.hasRemaining()) digest = mix(digest, buffer.get());
        return digest;
    }

    /** Depends on the order of its arguments. The constants are SplitMix64's. */
    public static long mix(long digest, long value) {
        long mixed = digest * 0x9E3779B97F4A7C15L + value + 1;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}

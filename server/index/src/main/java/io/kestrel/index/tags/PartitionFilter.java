package io.kestrel.index.tags;

import static io.kestrel.index.tags.Sections.CHECKSUM_BYTES;

import io.kestrel.index.encoding.ContentDigest;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.BitSet;

/** A split-block Bloom filter of one partition's names: each sets one bit in each of eight neighbouring words. */
final class PartitionFilter {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LINE_BYTES = 64;
    private static final int BITS_TO_CHOOSE_ONE = 6;

    private PartitionFilter() {}

    /** It is stored, so it must never change. */
    static long hash(byte[] name, int length) {
        return ContentDigest.ofBytes(name, 0, length);
    }

    /** With room for the checksum. */
    static byte[] of(long[] hashes, int count, int bitsPerName) {
        byte[] filter =
                new byte[CHECKSUM_BYTES + LINE_BYTES * Math.ceilDiv(count * bitsPerName, LINE_BYTES * Byte.SIZE)];
        for (int i = 0; i < count; i++) {
            long bits = hashes[i];
            int line = lineOf(filter, bits);
            for (int at = line; at < line + LINE_BYTES; at += Long.BYTES, bits >>>= BITS_TO_CHOOSE_ONE)
                WORD.set(filter, at, (long) WORD.get(filter, at) | (1L << bits));
        }
        return filter;
    }

    static boolean mayHold(byte[] filter, long hash) {
        int line = lineOf(filter, hash);
        long bits = hash;
        for (int at = line; at < line + LINE_BYTES; at += Long.BYTES, bits >>>= BITS_TO_CHOOSE_ONE) {
            if (((long) WORD.get(filter, at) & (1L << bits)) == 0) return false;
        }
        return true;
    }

    /** A bit for each line of a filter that stays in memory. */
    static BitSet paritiesOf(byte[] filter) {
        var parities = new BitSet(filter.length / LINE_BYTES);
        for (int line = CHECKSUM_BYTES; line < filter.length; line += LINE_BYTES)
            parities.set(line / LINE_BYTES, isOdd(filter, line));
        return parities;
    }

    /** Like {@link #mayHold}, but a line with a flipped bit rules out no name. */
    static boolean mayHold(byte[] filter, BitSet parities, long hash) {
        int line = lineOf(filter, hash);
        long bits = hash;
        int missing = 0;
        for (int at = line; at < line + LINE_BYTES; at += Long.BYTES, bits >>>= BITS_TO_CHOOSE_ONE)
            missing += (int) (~(long) WORD.get(filter, at) >>> bits) & 1;
        return missing == 0 || (missing == 1 && isOdd(filter, line) != parities.get(line / LINE_BYTES));
    }

    private static boolean isOdd(byte[] filter, int line) {
        long all = 0;
        for (int at = line; at < line + LINE_BYTES; at += Long.BYTES) all ^= (long) WORD.get(filter, at);
        return (Long.bitCount(all) & 1) != 0;
    }

    /** Loads the name's words into the processor's cache. The caller must use the result. */
    static int touch(byte[] filter, long hash) {
        int line = lineOf(filter, hash);
        return filter[line] + filter[line + LINE_BYTES - 1];
    }

    private static int lineOf(byte[] filter, long hash) {
        return CHECKSUM_BYTES + LINE_BYTES * (int) Math.unsignedMultiplyHigh(hash, filter.length / LINE_BYTES);
    }
}

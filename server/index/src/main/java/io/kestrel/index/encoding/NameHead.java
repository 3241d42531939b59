package io.kestrel.index.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The first two words of a name. They decide most comparisons of a merge or a search, at a fraction of the cost of the bytes. */
public final class NameHead {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private long first;
    private long second;

    public void set(byte[] name, int length) {
        first = word(name, 0, length);
        second = word(name, Long.BYTES, length);
    }

    /** The order of the two names, or 0 if only their other bytes can tell. */
    public int orderTo(NameHead other) {
        return first != other.first ? Long.compare(first, other.first) : Long.compare(second, other.second);
    }

    /** Filled up with zeros, and such that signed order is that of the bytes. */
    public static long word(byte[] name, int from, int length) {
        return Long.MIN_VALUE ^ (from + Long.BYTES <= length ? (long) WORD.get(name, from) : rest(name, from, length));
    }

    private static long rest(byte[] name, int from, int length) {
        if (from < length && length >= Long.BYTES)
            return (long) WORD.get(name, length - Long.BYTES) << (Byte.SIZE * (from + Long.BYTES - length));
        long word = 0;
        for (int at = from; at < length; at++) word |= (name[at] & 0xFFL) << (Byte.SIZE * (Long.BYTES - 1 - at));
        return word;
    }
}

package io.kestrel.index.encoding;

import java.util.Arrays;

/** A key or a value in a buffer that one thread uses again, so that a pass over millions of entries makes no object for each. */
public final class ReusedBytes {
    private byte[] array = new byte[64];
    private int length;

    /** The bytes are the first {@link #length} of these. It may be another array after a change of the length. */
    public byte[] array() {
        return array;
    }

    public int length() {
        return length;
    }

    /** Keeps the bytes that it had, as far as they fit. Returns the {@link #array}. */
    public byte[] resize(int newLength) {
        if (newLength > array.length) array = Arrays.copyOf(array, ArrayGrowth.toHold(newLength));
        length = newLength;
        return array;
    }

    public void set(byte[] bytes, int offset, int count) {
        System.arraycopy(bytes, offset, resize(count), 0, count);
    }

    public byte[] toArray() {
        return Arrays.copyOf(array, length);
    }
}

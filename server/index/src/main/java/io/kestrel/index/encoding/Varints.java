package io.kestrel.index.encoding;

import io.kestrel.index.api.DamagedIndexException;
import java.util.Arrays;

/** Writes and reads the variable-length numbers that the files' values are made of. */
public final class Varints {
    private Varints() {}

    public static final class Writer {
        private byte[] bytes = new byte[64];
        private int size;

        public Writer add(long value) {
            if (size + 10 > bytes.length) bytes = Arrays.copyOf(bytes, 2 * bytes.length);
            long rest = value;
            for (; (rest & ~0x7FL) != 0; rest >>>= 7) bytes[size++] = (byte) (rest | 0x80);
            bytes[size++] = (byte) rest;
            return this;
        }

        /** Returns what was written, and starts again. */
        public byte[] take() {
            byte[] written = Arrays.copyOf(bytes, size);
            size = 0;
            return written;
        }
    }

    public static final class Reader {
        private final byte[] bytes;
        private int at;

        public Reader(byte[] bytes) {
            this.bytes = bytes;
        }

        boolean hasNext() {
            return at < bytes.length;
        }

        public long next() {
            long value = 0;
            for (int shift = 0; shift < Long.SIZE && hasNext(); shift += 7) {
                byte next = bytes[at++];
                value |= (long) (next & 0x7F) << shift;
                if (next >= 0) return value;
            }
            throw new DamagedIndexException("a stored value ends in the middle of a number");
        }
    }
}

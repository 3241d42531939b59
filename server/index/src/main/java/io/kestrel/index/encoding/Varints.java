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
            if (size + 10 > bytes.length) grow();
            byte[] target = bytes;
            int at = size;
            long rest = value;
            for (; (rest & ~0x7FL) != 0; rest >>>= 7) target[at++] = (byte) (rest | 0x80);
            target[at] = (byte) rest;
            size = at + 1;
            return this;
        }

        private void grow() {
            bytes = Arrays.copyOf(bytes, 2 * bytes.length);
        }

        /** Returns what was written, and starts again. */
        public byte[] take() {
            byte[] written = Arrays.copyOf(bytes, size);
            size = 0;
            return written;
        }

        /** Like {@link #take()}. */
        public void takeInto(ReusedBytes target) {
            target.set(bytes, 0, size);
            size = 0;
        }

        public Writer addBytes(byte[] source, int offset, int length) {
            if (size + length > bytes.length) bytes = Arrays.copyOf(bytes, ArrayGrowth.toHold(size + length));
            System.arraycopy(source, offset, bytes, size, length);
            size += length;
            return this;
        }

        /** What was written is the first {@link #size} of them. */
        public byte[] bytes() {
            return bytes;
        }

        public int size() {
            return size;
        }

        /** With its length in front. */
        public Writer addSized(byte[] source) {
            return add(source.length).addBytes(source, 0, source.length);
        }

        public Writer clear() {
            size = 0;
            return this;
        }
    }

    public static final class Reader {
        private byte[] bytes;
        private int end;
        private int at;

        public Reader(byte[] bytes) {
            this.bytes = bytes;
            this.end = bytes.length;
        }

        public Reader() {
            this(new byte[0]);
        }

        /** Starts again, on another value. */
        public Reader over(byte[] value, int from, int to) {
            bytes = value;
            at = from;
            end = to;
            return this;
        }

        public Reader over(ReusedBytes value) {
            return over(value.array(), 0, value.length());
        }

        public boolean hasNext() {
            return at < end;
        }

        boolean nextIsZero() {
            return hasNext() && bytes[at] == 0;
        }

        int bytesLeft() {
            return end - at;
        }

        public int position() {
            return at;
        }

        public void skip(int count) {
            if (count < 0 || count > end - at) throw new DamagedIndexException("a stored value is cut short");
            at += count;
        }

        public byte[] nextSized() {
            int length = (int) next();
            skip(length);
            return Arrays.copyOfRange(bytes, at - length, at);
        }

        public long next() {
            return hasNext() && bytes[at] >= 0 ? bytes[at++] : nextLong();
        }

        private long nextLong() {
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

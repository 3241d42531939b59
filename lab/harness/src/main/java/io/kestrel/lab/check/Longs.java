package io.kestrel.lab.check;

import java.util.Arrays;
import java.util.stream.LongStream;

/** A growing list of primitives. The searches need it to be ascending. */
final class Longs {
    private long[] values = new long[1];
    private int size;

    void add(long value) {
        if (size == values.length) values = Arrays.copyOf(values, size + Math.max(1, size / 2));
        values[size++] = value;
    }

    long get(int index) {
        return values[index];
    }

    int size() {
        return size;
    }

    boolean contains(long value) {
        return Arrays.binarySearch(values, 0, size, value) >= 0;
    }

    /** How many values are at most {@code value}. */
    int countThrough(long value) {
        int found = Arrays.binarySearch(values, 0, size, value);
        return found >= 0 ? found + 1 : -found - 1;
    }

    LongStream between(long after, long through) {
        return after >= through
                ? LongStream.empty()
                : Arrays.stream(values, countThrough(after), countThrough(through));
    }

    long[] toArray() {
        return Arrays.copyOf(values, size);
    }
}

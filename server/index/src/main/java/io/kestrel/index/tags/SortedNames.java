package io.kestrel.index.tags;

import io.kestrel.index.encoding.Varints;
import java.util.Arrays;

/** Those names of a partition that have one length, with the numbers of their values, while they are being packed. */
final class SortedNames {
    final int length;
    private final Varints.Writer bytes = new Varints.Writer();
    private int[] values = new int[16];
    private int size;

    SortedNames(int length) {
        this.length = length;
    }

    void add(byte[] name, int value) {
        if (size == values.length) values = Arrays.copyOf(values, 2 * size);
        values[size++] = value;
        bytes.addBytes(name, 0, length);
    }

    int size() {
        return size;
    }

    /** All names, end to end. */
    byte[] bytes() {
        return bytes.bytes();
    }

    int start(int name) {
        return name * length;
    }

    int value(int name) {
        return values[name];
    }

    void renumberValues(int[] numbers) {
        for (int name = 0; name < size; name++) values[name] = numbers[values[name]];
    }

    /** How many bytes the two begin with alike. */
    int shared(int one, int other) {
        return one == other
                ? length
                : Arrays.mismatch(bytes(), start(one), start(one + 1), bytes(), start(other), start(other + 1));
    }

    /** Marks each byte of the name from an offset on. */
    void markLetters(int name, int offset, boolean[] isUsed) {
        byte[] all = bytes();
        for (int at = start(name) + offset, end = start(name + 1); at < end; at++) isUsed[all[at] & 0xFF] = true;
    }
}

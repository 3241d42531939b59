package io.kestrel.lab.bench.plan;

/**
 * One of {@code count} equal parts of an on-sale.
 *
 * @param index from 0; negative for a machine that has no part
 */
public record Share(int index, int count) {
    public static final Share WHOLE = new Share(0, 1);

    public boolean isEmpty() {
        return index < 0;
    }

    /** Things are dealt out in turn. */
    public boolean has(int number) {
        return number % count == index;
    }

    /** How many of so many things it has. */
    public int of(int total) {
        return isEmpty() ? 0 : Math.ceilDiv(total - index, count);
    }
}

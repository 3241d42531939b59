package io.kestrel.index.encoding;

import java.util.Arrays;

/** For each type code among some postings of one tag: how many there are, and the last one's position. It is reused, by one thread. */
public final class TypeCounts {
    private static final int USUAL_TYPES = 4;

    private int[] codes = new int[USUAL_TYPES];
    private long[] counts = new long[USUAL_TYPES];
    private long[] lasts = new long[USUAL_TYPES];
    private int size;
    private long newest;

    public void clear() {
        size = 0;
        newest = 0;
    }

    /** The number of rows. They are in the order of their codes. */
    public int size() {
        return size;
    }

    public int code(int row) {
        return codes[row];
    }

    public long count(int row) {
        return counts[row];
    }

    public long last(int row) {
        return lasts[row];
    }

    /** The last position of any type, or 0. */
    public long newest() {
        return newest;
    }

    /** Takes in postings that it does not hold yet. */
    public void add(int code, long count, long last) {
        int row = size > 2 * USUAL_TYPES ? placeOf(code) : 0;
        while (row < size && codes[row] < code) row++;
        if (row == size || codes[row] != code) insert(row, code);
        counts[row] += count;
        lasts[row] = Math.max(lasts[row], last);
        newest = Math.max(newest, last);
    }

    public void add(TypeCounts other) {
        for (int row = 0; row < other.size; row++) add(other.codes[row], other.counts[row], other.lasts[row]);
    }

    /** Takes in the run's postings from one index up to another. */
    public void add(PostingRun run, int from, int to) {
        for (int i = from; i < to; i++) add(run.typeCode(i), 1, run.position(i));
    }

    /** Drops the types that have no posting after the position. */
    public void keepAfter(long position) {
        if (newest() <= position) clear();
        int kept = 0;
        for (int row = 0; row < size; row++) {
            if (lasts[row] <= position) continue;
            codes[kept] = codes[row];
            counts[kept] = counts[row];
            lasts[kept++] = lasts[row];
        }
        size = kept;
    }

    private int placeOf(int code) {
        int found = Arrays.binarySearch(codes, 0, size, code);
        return found < 0 ? ~found : found;
    }

    private void insert(int row, int code) {
        if (size == codes.length) {
            codes = Arrays.copyOf(codes, 2 * size);
            counts = Arrays.copyOf(counts, 2 * size);
            lasts = Arrays.copyOf(lasts, 2 * size);
        }
        for (int at = size++; at > row; at--) {
            codes[at] = codes[at - 1];
            counts[at] = counts[at - 1];
            lasts[at] = lasts[at - 1];
        }
        codes[row] = code;
        counts[row] = 0;
        lasts[row] = 0;
    }
}

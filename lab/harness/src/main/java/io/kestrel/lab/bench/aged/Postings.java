package io.kestrel.lab.bench.aged;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.PostingRun;

/** One tag's postings, while they are made up. It is used again for the next tag. */
final class Postings implements PostingRun {
    private static final int MOST = 64;

    private final long[] positions = new long[MOST];
    private final int[] typeCodes = new int[MOST];
    private int size;

    void clear() {
        size = 0;
    }

    /** In the order of their positions. */
    void add(long position, int typeCode) {
        positions[size] = position;
        typeCodes[size++] = typeCode;
    }

    /** What they add to the {@link ContentDigest}, as postings of this tag. */
    long digest(byte[] tag) {
        long term = ContentDigest.ofBytes(tag);
        long sum = 0;
        for (int i = 0; i < size; i++) sum += ContentDigest.ofPosting(term, positions[i], typeCodes[i]);
        return sum;
    }

    @Override
    public long after() {
        return 0;
    }

    @Override
    public long through() {
        return Long.MAX_VALUE;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public long position(int index) {
        return positions[index];
    }

    @Override
    public int typeCode(int index) {
        return typeCodes[index];
    }
}

package io.kestrel.index.encoding;

/** All of one name's postings in the range {@code (after, through]}, in order. */
public interface PostingRun {
    long NO_AMOUNT = -1;

    long after();

    long through();

    int size();

    long position(int index);

    int typeCode(int index);

    /** False only if no posting has one. */
    default boolean hasAmounts() {
        return false;
    }

    /** What that event gives the tag, or {@link #NO_AMOUNT}. */
    default long amount(int index) {
        return NO_AMOUNT;
    }

    /** That posting's share of the {@link ContentDigest}. */
    default long digest(long term, int index) {
        return ContentDigest.ofPosting(term, position(index), typeCode(index))
                + ContentDigest.ofAmount(term, position(index), amount(index));
    }

    /** How many postings lie at or before the position. */
    default int countThrough(long position) {
        int low = 0;
        int high = size();
        if (high == 0 || position(high - 1) <= position) return high;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (position(middle) <= position) low = middle + 1;
            else high = middle;
        }
        return low;
    }
}

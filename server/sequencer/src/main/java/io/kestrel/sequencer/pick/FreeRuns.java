package io.kestrel.sequencer.pick;

import java.util.function.IntPredicate;

/** Which places are free, as a bitmap under a segment tree. Finding the first run of any length takes logarithmic time. */
final class FreeRuns {
    private final long[] words;

    // By node, as in a binary heap: the free places at its start and its end, and its longest run. Each leaf is one
    // word.
    private final int[] atStart;
    private final int[] atEnd;
    private final int[] longest;

    FreeRuns(int places, IntPredicate isFree) {
        words = new long[wordsFor(places)];
        atStart = new int[2 * words.length];
        atEnd = new int[2 * words.length];
        longest = new int[2 * words.length];

        for (int place = 0; place < places; place++) {
            if (isFree.test(place)) words[place / Long.SIZE] |= 1L << place;
        }
        for (int word = 0; word < words.length; word++) measure(word);
        for (int node = words.length - 1; node > 0; node--) join(node);
    }

    static long bytesFor(int places) {
        return (long) wordsFor(places) * (Long.BYTES + 6 * Integer.BYTES);
    }

    private static int wordsFor(int places) {
        return Integer.highestOneBit(2 * (places / Long.SIZE) + 1);
    }

    boolean isFree(int place) {
        return (words[place / Long.SIZE] & 1L << place) != 0;
    }

    void set(int place, boolean isFree) {
        if (isFree(place) == isFree) return;
        int word = place / Long.SIZE;
        words[word] ^= 1L << place;
        measure(word);
        for (int node = (words.length + word) / 2; node > 0; node /= 2) join(node);
    }

    boolean has(int count) {
        return longest[1] >= count;
    }

    /** Where the first run of so many begins. It must {@link #has have} one. */
    int first(int count) {
        int node = 1;
        int start = 0;
        while (node < words.length) {
            int left = 2 * node;
            int middle = start + span(left);
            if (longest[left] >= count) {
                node = left;
            } else if (atEnd[left] + atStart[left + 1] >= count) {
                return middle - atEnd[left];
            } else {
                node = left + 1;
                start = middle;
            }
        }

        long starts = words[node - words.length];
        for (int length = 1; length < count; length++) starts &= starts >>> 1;
        return start + Long.numberOfTrailingZeros(starts);
    }

    private void measure(int word) {
        long bits = words[word];
        int leaf = words.length + word;
        atStart[leaf] = Long.numberOfTrailingZeros(~bits);
        atEnd[leaf] = Long.numberOfLeadingZeros(~bits);

        int most = 0;
        while (bits != 0) {
            bits >>>= Long.numberOfTrailingZeros(bits);
            int length = Long.numberOfTrailingZeros(~bits);
            most = Math.max(most, length);
            bits &= bits + 1;
        }
        longest[leaf] = most;
    }

    private void join(int node) {
        int left = 2 * node;
        int right = left + 1;
        int half = span(left);
        atStart[node] = atStart[left] == half ? half + atStart[right] : atStart[left];
        atEnd[node] = atEnd[right] == half ? half + atEnd[left] : atEnd[right];
        longest[node] = Math.max(Math.max(longest[left], longest[right]), atEnd[left] + atStart[right]);
    }

    private int span(int node) {
        return (Long.SIZE * words.length) >> (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(node));
    }
}

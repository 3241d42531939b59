package io.kestrel.index.memtable;

import io.kestrel.index.encoding.Parity;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.TypeCounts;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts all types in the long lists of one {@link Memtable} without walking them. Readers leave marks as they go, so the
 * writer pays nothing. Marks never change, so a race between two readers only repeats some work.
 */
final class ListCounts {
    /** The postings between two marks, for each type. So marks take less room than the postings do. */
    private static final int STRIDE_PER_TYPE = 16;

    private static final int LEAST_STRIDE = 64;
    private static final int PAGE_LISTS = 256;

    /** The counts of a list's first {@code size} postings. */
    private record Mark(
            int size, TypeCounts counts, @Nullable Mark previous, long checksum) {
        Mark(int size, TypeCounts counts, @Nullable Mark previous) {
            this(size, counts, previous, size + counts.digest());
        }

        TypeCounts checkedCounts() {
            if (checksum != size + counts.digest()) throw Parity.flipped();
            return counts;
        }

        int next() {
            return size + Math.max(LEAST_STRIDE, STRIDE_PER_TYPE * counts.size());
        }
    }

    private static final Mark START = new Mark(0, new TypeCounts(), null);

    /** The last mark of each list, by its number. */
    private volatile @Nullable Mark[] @Nullable [] pages = new Mark[0][];

    /** Adds the postings through a position of the list with this number, which lies in the pool as in a {@link MemtableRun}. */
    void addTo(TypeCounts into, int number, int[] pool, int start, int size, long after, long through) {
        Mark mark = START;
        if (size >= LEAST_STRIDE) {
            @Nullable Mark[] page = pageOf(number);
            if (page[number % PAGE_LISTS] instanceof Mark last) mark = last;
            while (mark.next() <= size) {
                var counts = new TypeCounts();
                counts.add(mark.checkedCounts());
                walk(counts, pool, start + mark.size, start + mark.next(), after, Long.MAX_VALUE);
                mark = new Mark(mark.next(), counts, mark);
                page[number % PAGE_LISTS] = mark;
            }
            while (mark.counts.newest() > through && mark.previous instanceof Mark earlier) mark = earlier;
            into.add(mark.checkedCounts());
        }
        walk(into, pool, start + mark.size, start + size, after, through);
    }

    private static void walk(TypeCounts into, int[] pool, int from, int to, long after, long through) {
        for (int at = from; at < to; at++) {
            long position = after + MemtableRun.distanceOf(pool[at]);
            if (position > through) return;
            into.add(pool[at] & TypeCodes.MAX, 1, position);
        }
    }

    private @Nullable Mark[] pageOf(int number) {
        int index = number / PAGE_LISTS;
        var all = pages;
        if (index >= all.length) {
            all = Arrays.copyOf(all, 2 * index + 1);
            pages = all;
        }
        @Nullable Mark[] page = all[index];
        if (page == null) {
            page = new Mark[PAGE_LISTS];
            all[index] = page;
        }
        return page;
    }
}

package io.kestrel.index.query;

import io.kestrel.index.encoding.PostingRun;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.TypeFilter;

/** The last one or two postings of some types, as far as a summary shows them. It shows too that none follow. */
final class KnownPostings implements PostingRun {
    private final long after;
    private final long through;
    private final long[] positions = new long[2];
    private final int[] codes = new int[2];
    private int size;

    KnownPostings(TypeCounts summary, long through, TypeFilter types) {
        this.through = through;
        long total = 0;
        int newestRow = -1;
        for (int row = 0; row < summary.size(); row++) {
            if (!types.accepts(summary.code(row))) continue;
            total += summary.count(row);
            if (newestRow < 0 || summary.last(row) > summary.last(newestRow)) newestRow = row;
        }
        if (summary.second() > 0 && types.accepts(summary.secondCode()) && types.accepts(summary.newestCode()))
            add(summary.second(), summary.secondCode());
        if (total > 0) add(summary.last(newestRow), summary.code(newestRow));
        after = total == size ? 0 : positions[0] - 1;
    }

    private void add(long position, int code) {
        positions[size] = position;
        codes[size++] = code;
    }

    @Override
    public long after() {
        return after;
    }

    @Override
    public long through() {
        return through;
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
        return codes[index];
    }
}

package io.kestrel.index.keys;

import java.util.ArrayList;
import java.util.List;

/** Loads the blocks of several keys into the processor's cache, so that their misses overlap. One thread uses it again and again. */
public final class FilterTouches {
    private final List<BloomPage> pages = new ArrayList<>();
    private final long[] hashes;

    public FilterTouches(int mostKeys) {
        hashes = new long[mostKeys];
    }

    public void add(KeyFilter filter, byte[] name, int length) {
        if (!(filter.pageOf(name, length) instanceof BloomPage page)) return;
        hashes[pages.size()] = page.hash(name, 0, length);
        pages.add(page);
    }

    /** It is empty afterwards. The caller must use the result. */
    public long touchAll() {
        long sum = 0;
        try {
            for (int i = 0; i < pages.size(); i++) sum += pages.get(i).touch(hashes[i]);
        } catch (IllegalStateException freedMeanwhile) {
            // The look-up will be told "maybe".
        }
        pages.clear();
        return sum;
    }
}

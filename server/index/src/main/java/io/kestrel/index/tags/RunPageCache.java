package io.kestrel.index.tags;

import static io.kestrel.index.tags.Sections.PAGE_BYTES;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.TermProbe;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Pages that look-ups have read. Tags that are used together, such as a show's seats, share pages. Its arrays are reused, so a
 * stream of pages that are wanted only once gives the collector nothing to do. Each small set of pages evicts by its own clock.
 */
final class RunPageCache {
    static final long MISS = -1;

    private static final int WAYS = 8;
    /** How many rounds of the clock a page that is often asked for survives. */
    private static final int MOST_CREDIT = 3;

    /** It must not keep the bytes, or return {@link #MISS}. */
    interface Search {
        long in(byte[] bytes, int at, TermProbe probe);
    }

    private final PageSet[] sets;

    RunPageCache(long bytes) {
        sets = new PageSet[Math.clamp(bytes / (WAYS * PAGE_BYTES), 1, 1 << 20)];
        Arrays.setAll(sets, _ -> new PageSet());
    }

    long search(Run run, long offset, int length, Search search, TermProbe probe) {
        return setOf(run, offset).search(run, offset, length, search, probe);
    }

    /**
     * One that is longer than a page is not kept.
     *
     * @param isAhead whether the look-up that wants it is yet to ask for it, which then earns it no credit
     */
    void put(Run run, long offset, byte[] section, boolean isAhead) {
        if (section.length <= PAGE_BYTES) setOf(run, offset).put(run.number, offset, section, isAhead);
    }

    private PageSet setOf(Run run, long offset) {
        return sets[(int) Math.unsignedMultiplyHigh(ContentDigest.join(run.number, offset), sets.length)];
    }

    private static final class PageSet {
        private final int[] runs = new int[WAYS];
        private final long[] offsets = new long[WAYS];
        private final byte[] credits = new byte[WAYS];
        private byte @Nullable [] pages;
        private int hand;

        synchronized long search(Run run, long offset, int length, Search search, TermProbe probe) {
            int way = wayOf(run.number, offset);
            if (way < 0 || pages == null) return MISS;
            if (length > PAGE_BYTES || !run.isSound(pages, way * PAGE_BYTES, length, offset)) {
                runs[way] = 0;
                return MISS;
            }
            if (credits[way] < MOST_CREDIT) credits[way]++;
            return search.in(pages, way * PAGE_BYTES, probe);
        }

        synchronized void put(int run, long offset, byte[] section, boolean isAhead) {
            if (wayOf(run, offset) >= 0) return;
            if (pages == null) pages = new byte[WAYS * PAGE_BYTES];
            for (hand = (hand + 1) % WAYS; credits[hand] > 0; hand = (hand + 1) % WAYS) credits[hand]--;
            credits[hand] = (byte) (isAhead ? -1 : 0);
            runs[hand] = run;
            offsets[hand] = offset;
            System.arraycopy(section, 0, pages, hand * PAGE_BYTES, section.length);
        }

        private int wayOf(int run, long offset) {
            for (int way = 0; way < WAYS; way++) {
                if (offsets[way] == offset && runs[way] == run) return way;
            }
            return -1;
        }
    }
}

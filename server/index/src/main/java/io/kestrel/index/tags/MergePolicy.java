package io.kestrel.index.tags;

import java.util.List;

/**
 * Lazy leveling. Young runs are merged about four at a time, so an entry is rewritten once each time its run grows fourfold. The
 * oldest run takes in all the others once they have an eighth of its size, so most tags are in that run alone, and cost one read.
 */
final class MergePolicy {
    private static final int FAN_IN = 4;
    private static final int OLDEST_TO_REST = 8;

    private MergePolicy() {}

    /**
     * How many of the youngest runs to merge now, or 0.
     *
     * @param sizes of the runs that no merge is using, oldest first
     * @param beginsWithOldest whether the first of them begins where the log does
     * @param roomBytes the most that a merge may write
     */
    static int runsToMerge(List<Long> sizes, boolean beginsWithOldest, long roomBytes) {
        int chosen = 0;
        long younger = 0;
        for (int count = 1; count <= sizes.size(); count++) {
            long size = sizes.get(sizes.size() - count);
            if (younger + size > roomBytes) break;
            boolean isOldest = beginsWithOldest && count == sizes.size();
            // Runs of about one size differ a little, so the third that follows one must be enough, and the second not.
            boolean isOutgrown = isOldest ? younger * OLDEST_TO_REST >= size : younger >= (FAN_IN - 1.5) * size;
            if (isOutgrown && count >= FAN_IN) chosen = count;
            younger += size;
        }
        return chosen;
    }
}

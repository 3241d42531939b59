package io.kestrel.index.memtable;

import io.kestrel.index.encoding.KeyNames;
import java.util.Arrays;

/**
 * Proves, without a read, that a new time-ordered key is not in the files: it lists all that they hold from a time on.
 *
 * <p>The list is made by reading the files, so it trusts no clock, and a poor choice of time costs only speed. Keys
 * from the future are just entries in it. A single "newest key" mark would be spoilt for good by one of them.
 *
 * @param untilMillis where the list was cut off for length, if it was
 * @param hashes of the listed keys, sorted
 */
public record RecentKeyFilter(long fromMillis, long untilMillis, long[] hashes) {
    /** For an index that has all its keys in memory. It lists nothing, from before every time that a key can have. */
    public static final RecentKeyFilter NO_FILES = new RecentKeyFilter(KeyNames.NO_TIME, Long.MAX_VALUE, new long[0]);

    public boolean mayHold(byte[] key, long hash) {
        // A key with no time sorts before them all.
        long time = KeyNames.time(key, 0);
        return time < fromMillis || time >= untilMillis || Arrays.binarySearch(hashes, hash) >= 0;
    }
}

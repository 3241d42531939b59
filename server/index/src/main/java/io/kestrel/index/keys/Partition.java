package io.kestrel.index.keys;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose names lie in {@code [from, to)}. Its page holds every one of them that has left memory. Without a page it is a gap,
 * about which RocksDB must be asked. Readers use only the final fields; the others are guarded by the {@link FilterState}'s lock.
 */
final class Partition {
    static final long CLEAN = Long.MAX_VALUE;

    record PageFile(long number, int checksum) {}

    final byte[] from;
    final byte[] to;
    final @Nullable BloomPage page;

    /** Null until the page has been saved. */
    @Nullable
    PageFile file;

    /** The first journal with a key that the file may lack. */
    long dirtySince = CLEAN;

    /** Its page has flipped bits, or spends bits on keys that are now another partition's. */
    boolean isWorn;

    int keysOfLastFlush;

    /** {@link FilterState#keysFlushed} when it last took a key, or was made. */
    long lastUsed;

    Partition(byte[] from, byte[] to, @Nullable BloomPage page) {
        // Neighbours share no array, so that one flipped bit cannot move the border between them.
        this.from = from.clone();
        this.to = to.clone();
        this.page = page;
    }

    boolean covers(byte[] name, int offset, int length) {
        return beginsAtOrBefore(name, offset, length)
                && Arrays.compareUnsigned(name, offset, offset + length, to, 0, to.length) < 0;
    }

    boolean beginsAtOrBefore(byte[] name, int offset, int length) {
        return Arrays.compareUnsigned(from, 0, from.length, name, offset, offset + length) <= 0;
    }

    /** A reader that still has it is told "maybe". */
    void free() {
        if (page != null) page.close();
    }

    /** What is left of it once another has taken the keys before {@code cut}. */
    Partition from(byte[] cut) {
        return within(cut, to);
    }

    /** The same for the keys from {@code cut} on. */
    Partition before(byte[] cut) {
        return within(from, cut);
    }

    private Partition within(byte[] first, byte[] end) {
        var rest = new Partition(first, end, page);
        rest.file = file;
        rest.dirtySince = dirtySince;
        rest.isWorn = true;
        rest.keysOfLastFlush = keysOfLastFlush;
        rest.lastUsed = lastUsed;
        return rest;
    }
}

package io.kestrel.log.io;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The reads of a disk that have begun and not returned, so that one which hangs can be noticed. Each must be of a bounded size.
 * Then a disk alone can make it last, where any client can make a query last.
 */
public final class PendingReads {
    public static final long NONE = Long.MAX_VALUE;

    /** For reads that no append waits for, or that may be of another disk. */
    public static final PendingReads UNWATCHED = new PendingReads();

    private static final int SLOTS = 128;

    /** Each slot has a cache line to itself. */
    private static final int SPACING = 8;

    private static final int NO_SLOT = -1;

    /** When the read in each slot began, or 0. */
    private final AtomicLongArray beganNanos = new AtomicLongArray(SLOTS * SPACING);

    /** Returns what {@link #end} needs. If every slot is taken this read goes unnoted, since those are older. */
    public int begin() {
        long now = System.nanoTime() | 1;
        long first = Thread.currentThread().threadId();
        for (int tried = 0; tried < SLOTS; tried++) {
            int slot = (int) ((first + tried) % SLOTS) * SPACING;
            if (beganNanos.compareAndSet(slot, 0, now)) return slot;
        }
        return NO_SLOT;
    }

    public void end(int read) {
        if (read != NO_SLOT) beganNanos.setRelease(read, 0);
    }

    /** When the oldest began, by {@link System#nanoTime}, or {@link #NONE}. */
    public long oldest() {
        long oldest = NONE;
        for (int slot = 0; slot < SLOTS * SPACING; slot += SPACING) {
            long began = beganNanos.get(slot);
            if (began != 0) oldest = Math.min(oldest, began);
        }
        return oldest;
    }
}

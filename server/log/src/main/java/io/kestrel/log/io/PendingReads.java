package io.kestrel.log.io;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The reads of a disk that have begun and not returned, so that one which hangs can be noticed. Each must be of a bounded size.
 * Then a disk alone can make it last, where any client can make a query last. Those for clients first wait for one of the disk's {@link ReadSlots}.
 */
public final class PendingReads {
    public static final long NONE = Long.MAX_VALUE;

    /** For reads that no append waits for, or that may be of another disk. */
    public static final PendingReads UNWATCHED = new PendingReads(null);

    private static final int SLOTS = 128;

    /** Each slot has a cache line to itself. */
    private static final int SPACING = 8;

    private static final int NO_SLOT = -SPACING;

    /** Added to a slot's number, which is even. */
    private static final int CAPPED = 1;

    /** When the read in each slot began, or 0. */
    private final AtomicLongArray beganNanos = new AtomicLongArray(SLOTS * SPACING);

    private final @Nullable ReadSlots cap;

    PendingReads(@Nullable ReadSlots cap) {
        this.cap = cap;
    }

    public static PendingReads ofFilesIn(Path folder) {
        return new PendingReads(ReadSlots.ofDiskWith(folder));
    }

    /** Returns what {@link #end} needs, on the same thread. A wait for the cap is not noted, or a queue would look like a hung disk. */
    public int begin() {
        boolean capped = cap != null && cap.enter();
        return note() | (capped ? CAPPED : 0);
    }

    /** For a {@link PageLoad}. Returns what ends the reservation, or null while the disk has all the reads that it should. */
    public @Nullable Runnable tryReserve() {
        return cap == null ? () -> {} : cap.tryReserve();
    }

    /** If every slot is taken this read goes unnoted, since those are older. */
    private int note() {
        long now = System.nanoTime() | 1;
        long first = Thread.currentThread().threadId();
        for (int tried = 0; tried < SLOTS; tried++) {
            int slot = (int) ((first + tried) % SLOTS) * SPACING;
            if (beganNanos.compareAndSet(slot, 0, now)) return slot;
        }
        return NO_SLOT;
    }

    public void end(int read) {
        int slot = read & ~CAPPED;
        if (slot != NO_SLOT) beganNanos.setRelease(slot, 0);
        if (slot != read && cap != null) cap.leave();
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

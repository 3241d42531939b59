package io.kestrel.log.io;

import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Makes the arrays that hold whole entries. A thread that was handed one in a turn at the {@link LargeEntryLock} may be slow to
 * let go of it, so on a small heap the next waits until there is room.
 */
public final class LargeCopies {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** The young generation and all else that a small node holds take about 32 MiB. */
    private static final long ROOM_BYTES = Math.max(HEAP_BYTES / 3, HEAP_BYTES - (32 << 20));

    /** Without turns, so many threads may hold an entry at once. */
    private static final int COPIES = 4;

    /** One copy fits the smallest node up to about 35 MB. Only earlier releases wrote entries of over 20. */
    private static final long LARGEST_BYTES =
            Math.max(HEAP_BYTES / COPIES, Math.min(HEAP_BYTES - (26 << 20), 40 << 20));

    /** About ten seconds' worth. They are counted and not timed, so that a pause of this process uses none up. */
    private static final int MOST_LOOKS = 45;

    private static final long REST_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final Set<byte[]> ON_HEAP = Collections.newSetFromMap(new WeakHashMap<>());

    private LargeCopies() {}

    /** @throws HeapTooSmallException rather than run out of memory */
    public static byte[] allocate(int bytes) {
        if (bytes > LARGEST_BYTES) throw new HeapTooSmallException(bytes, HEAP_BYTES, mebibytesOfHeapFor(bytes));
        if (bytes <= LargeEntryLock.SMALL_ENTRY_BYTES) return new byte[bytes];
        synchronized (ON_HEAP) {
            collectUntil(() -> hasRoomFor(bytes));
            byte[] copy = new byte[bytes];
            ON_HEAP.add(copy);
            return copy;
        }
    }

    /** A collector keeps up to an eighth of {@code -Xmx} for itself. */
    private static long mebibytesOfHeapFor(long bytes) {
        return 64 * Math.ceilDiv(COPIES * bytes * 8 / 7, 64 << 20);
    }

    private static boolean hasRoomFor(int bytes) {
        long held = ON_HEAP.stream().mapToLong(copy -> copy.length).sum();
        return held == 0 || held + bytes <= ROOM_BYTES;
    }

    /** Only the collector knows when the last thread has let go. On such a heap, the next large copy would call it anyway. */
    static void collectUntil(BooleanSupplier isFreed) {
        for (int look = 0; look <= MOST_LOOKS && !isFreed.getAsBoolean(); look++) {
            LockSupport.parkNanos(look * REST_STEP_NANOS);
            System.gc();
        }
    }
}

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

    /** About ten seconds' worth. They are counted and not timed, so that a pause of this process uses none up. */
    private static final int MOST_LOOKS = 45;

    private static final long REST_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final Set<byte[]> ON_HEAP = Collections.newSetFromMap(new WeakHashMap<>());

    private LargeCopies() {}

    public static byte[] allocate(int bytes) {
        if (bytes <= LargeEntryLock.SMALL_ENTRY_BYTES) return new byte[bytes];
        synchronized (ON_HEAP) {
            collectUntil(() -> hasRoomFor(bytes));
            byte[] copy = new byte[bytes];
            ON_HEAP.add(copy);
            return copy;
        }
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

package io.kestrel.log.io;

import java.lang.ref.WeakReference;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A small heap has room for one copy of the largest entry. So those who apply, index or check such an entry take turns, and keep
 * no copy beyond their turn. There is one lock, as there is one heap. On a heap with room for them all it does nothing.
 */
public final class LargeEntryLock implements AutoCloseable {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    public static final boolean IS_NEEDED = HEAP_BYTES < 160 << 20;

    /** Everybody at once can hold an entry of this size. */
    public static final long SMALL_ENTRY_BYTES = IS_NEEDED ? HEAP_BYTES / 32 : Long.MAX_VALUE;

    /** A turn takes milliseconds. Whoever holds it longer is waiting for a disk or another lock, and must not stop the rest. */
    private static final long PATIENCE_SECONDS = 10;

    /** A pause of this process uses up only one. */
    private static final int ATTEMPTS = 4;

    /** About ten seconds' worth. They are counted and not timed, so that a pause of this process uses none up. */
    private static final int MOST_LOOKS = 45;

    private static final long REST_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final ReentrantLock LOCK = new ReentrantLock(true);

    /** Guarded by the lock. */
    private static WeakReference<byte[]> lingering = new WeakReference<>(null);

    private final boolean held;

    private LargeEntryLock(boolean held) {
        this.held = held;
    }

    /** For work that cannot tell beforehand how large its entry is. */
    public static <T extends @Nullable Object> T holding(Supplier<T> work) {
        try (var _ = forEntryOf(Long.MAX_VALUE)) {
            return work.get();
        }
    }

    public static LargeEntryLock forEntryOf(long bytes) {
        return new LargeEntryLock(bytes > SMALL_ENTRY_BYTES && acquire());
    }

    /** For a copy that a connection refers to beyond this turn. The next turn waits until it is off the heap. */
    public void leaveBehind(byte[] copy) {
        if (held && copy.length > SMALL_ENTRY_BYTES) lingering = new WeakReference<>(copy);
    }

    private static boolean acquire() {
        try {
            for (int attempt = 1; !LOCK.tryLock(PATIENCE_SECONDS, TimeUnit.SECONDS); attempt++) {
                if (attempt == ATTEMPTS) return false;
            }
            awaitLingeringCopy();
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Only the collector knows when the last thread has let go. On such a heap, the next large copy would call it anyway. */
    private static void awaitLingeringCopy() {
        for (int look = 1; look <= MOST_LOOKS && !lingering.refersTo(null); look++) {
            LockSupport.parkNanos(look * REST_STEP_NANOS);
            System.gc();
        }
        lingering.clear();
    }

    @Override
    public void close() {
        if (held) LOCK.unlock();
    }
}

package io.kestrel.log.io;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A small heap has room for two copies of the largest entry, and one of those is for whatever is arriving. So those who read,
 * index or hand on such an entry take turns, and keep no copy beyond their turn. There is one lock, as there is one heap. On a
 * heap with room for them all it does nothing.
 */
public final class LargeEntryLock implements AutoCloseable {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    public static final boolean IS_NEEDED = HEAP_BYTES < 160 << 20;

    /** Everybody at once can hold an entry of this size. */
    public static final long SMALL_ENTRY_BYTES = IS_NEEDED ? HEAP_BYTES / 32 : Long.MAX_VALUE;

    /** A turn takes milliseconds. Whoever holds it longer is waiting for a disk or another lock, and must not stop the rest. */
    private static final long PATIENCE_SECONDS = 10;

    private static final long MOST_SENDING_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long UNWINDING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final ReentrantLock LOCK = new ReentrantLock(true);
    private static volatile long sendingUntilNanos = System.nanoTime();
    private static volatile long unwindingUntilNanos = System.nanoTime();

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

    /** In a turn: its copy stays on the heap while it is sent, so the next turn waits for {@link #onSent}, or a while. */
    public static void onSending() {
        if (IS_NEEDED) sendingUntilNanos = System.nanoTime() + MOST_SENDING_NANOS;
    }

    public static void onSent() {
        sendingUntilNanos = System.nanoTime();
    }

    /** For a holder whose callers still refer to its copy when it leaves. The next turn gives them a moment to return. */
    public void allowForUnwinding() {
        if (held) unwindingUntilNanos = System.nanoTime() + UNWINDING_NANOS;
    }

    private static boolean acquire() {
        try {
            if (!LOCK.tryLock(PATIENCE_SECONDS, TimeUnit.SECONDS)) return false;
            while (System.nanoTime() - sendingUntilNanos < 0 || System.nanoTime() - unwindingUntilNanos < 0)
                LockSupport.parkNanos(POLL_NANOS);
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    @Override
    public void close() {
        if (held) LOCK.unlock();
    }
}

package io.kestrel.index.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Caps the look-ups that read one disk at a time. More would gain few reads a second, and each sync of the log would queue
 * behind them all. A slot is for one look-up and goes to whoever has waited longest, so a costly query takes turns with the others.
 */
public final class ReadSlots {
    static final int SLOTS = 16;

    /** A read that has taken this long loses its slot, so that hung ones cannot shut out the rest. */
    private static final Duration OVERDUE = Duration.ofMillis(100);

    /** Each slot has a cache line to itself. */
    private static final int SPACING = 8;

    private static final Map<Object, ReadSlots> BY_DEVICE = new ConcurrentHashMap<>();

    /** When each was taken, or 0. */
    private final AtomicLongArray takenNanos = new AtomicLongArray(SLOTS * SPACING);

    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    private final long overdueNanos;

    ReadSlots(Duration overdue) {
        this.overdueNanos = overdue.toNanos();
    }

    /** The same for all of this process's folders on one device. */
    static ReadSlots ofDiskWith(Path folder) {
        try {
            return BY_DEVICE.computeIfAbsent(Files.getAttribute(folder, "unix:dev"), _ -> new ReadSlots(OVERDUE));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Such a thread waits for the disk, though the kernel does not show that. */
    public static boolean isWaiting(Thread thread) {
        return LockSupport.getBlocker(thread) instanceof ReadSlots;
    }

    final class Slot implements AutoCloseable {
        private final int at;
        private final long stamp;

        private Slot(int at, long stamp) {
            this.at = at;
            this.stamp = stamp;
        }

        /** Does nothing if it was overdue, and is now another's. */
        private void free() {
            takenNanos.compareAndSet(at, stamp, 0);
        }

        @Override
        public void close() {
            free();
            handOut();
        }
    }

    private static final class Waiter {
        final Thread thread = Thread.currentThread();
        volatile @Nullable Slot given;
    }

    /** Null if that would take a wait. */
    @Nullable Slot tryTake() {
        return waiters.isEmpty() ? claim() : null;
    }

    Slot take() {
        if (tryTake() instanceof Slot free) return free;
        var waiter = new Waiter();
        waiters.add(waiter);
        boolean interrupted = false;
        while (true) {
            // Nobody else would notice that a read has become overdue.
            if (waiter.given == null) handOut();
            if (waiter.given instanceof Slot slot) {
                if (interrupted) waiter.thread.interrupt();
                return slot;
            }
            LockSupport.parkNanos(this, overdueNanos / 2);
            interrupted |= Thread.interrupted();
        }
    }

    private void handOut() {
        while (!waiters.isEmpty() && claim() instanceof Slot slot) {
            if (waiters.poll() instanceof Waiter next) {
                next.given = slot;
                LockSupport.unpark(next.thread);
            } else slot.free();
        }
    }

    private @Nullable Slot claim() {
        long now = System.nanoTime() | 1;
        long first = Thread.currentThread().threadId();
        for (int tried = 0; tried < SLOTS; tried++) {
            int at = (int) ((first + tried) % SLOTS) * SPACING;
            long taken = takenNanos.get(at);
            if ((taken == 0 || now - taken > overdueNanos) && takenNanos.compareAndSet(at, taken, now))
                return new Slot(at, now);
        }
        return null;
    }
}

package io.kestrel.log.io;

import java.io.IOException;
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
 * Caps the reads that clients' requests have under way on one disk. More would gain few reads a second, and each sync of the log
 * would queue behind them all. A slot is for one read and goes to whoever has waited longest, so a costly query takes turns with the others.
 *
 * <p>Only threads that have called {@link #capThisThread} wait for slots. Event loops, replication and indexing never do. Threads that
 * read in batches {@link #tryReserve} them: half are theirs alone, since a page keeps its slot until its batch is collected, and
 * they get the others while nobody waits.
 */
public final class ReadSlots {
    static final int SLOTS = 16;
    static final int SLOTS_WITH_BATCHES = 2 * SLOTS;

    /** A read that has taken this long loses its slot, so that hung ones cannot shut out the rest. */
    private static final Duration OVERDUE = Duration.ofMillis(100);

    /** Each slot has a cache line to itself. */
    private static final int SPACING = 8;

    private static final int NO_SLOT = -1;

    private static final Map<Object, ReadSlots> BY_DEVICE = new ConcurrentHashMap<>();
    private static final ThreadLocal<@Nullable Reader> CAPPED = new ThreadLocal<>();

    private static final class Reader {
        final Thread thread = Thread.currentThread();
        long takenNanos;
        volatile int slot = NO_SLOT;
    }

    /** When each was taken, or 0. */
    private final AtomicLongArray takenNanos = new AtomicLongArray(SLOTS_WITH_BATCHES * SPACING);

    private final Queue<Reader> waiters = new ConcurrentLinkedQueue<>();
    private final long overdueNanos;

    ReadSlots(Duration overdue) {
        this.overdueNanos = overdue.toNanos();
    }

    /** The same for all of this process's folders on one device. One whose device cannot be told gets slots of its own. */
    static ReadSlots ofDiskWith(Path folder) {
        try {
            return BY_DEVICE.computeIfAbsent(Files.getAttribute(folder, "unix:dev"), _ -> new ReadSlots(OVERDUE));
        } catch (IOException | UnsupportedOperationException _) {
            return new ReadSlots(OVERDUE);
        }
    }

    /** For a thread that does the work of requests which memory could not answer. It lasts as long as the thread. */
    public static void capThisThread() {
        CAPPED.set(new Reader());
    }

    /** Such a thread waits for the disk, though the kernel does not show that. */
    public static boolean isWaiting(Thread thread) {
        return LockSupport.getBlocker(thread) instanceof ReadSlots;
    }

    /** Returns whether it has taken one, which {@link #leave} must then give back. */
    boolean enter() {
        if (!(CAPPED.get() instanceof Reader reader) || reader.slot != NO_SLOT) return false;
        reader.takenNanos = now();
        if (waiters.isEmpty()) reader.slot = claim(0, reader.takenNanos);
        if (reader.slot == NO_SLOT) await(reader);
        return true;
    }

    private void await(Reader reader) {
        waiters.add(reader);
        boolean interrupted = false;
        // Nobody else would notice that a read has become overdue.
        for (handOut(); reader.slot == NO_SLOT; handOut()) {
            LockSupport.parkNanos(this, overdueNanos / 2);
            interrupted |= Thread.interrupted();
        }
        if (interrupted) reader.thread.interrupt();
    }

    void leave() {
        if (!(CAPPED.get() instanceof Reader reader)) return;
        // If it was overdue, the slot is now another's.
        takenNanos.compareAndSet(reader.slot, reader.takenNanos, 0);
        reader.slot = NO_SLOT;
        handOut();
    }

    /** Returns what gives the slot back, or null if there is none to be had now. */
    @Nullable
    Runnable tryReserve() {
        long now = now();
        int own = claim(SLOTS, now);
        int slot = own == NO_SLOT && waiters.isEmpty() ? claim(0, now) : own;
        if (slot == NO_SLOT) return null;
        return () -> {
            takenNanos.compareAndSet(slot, now, 0);
            handOut();
        };
    }

    private void handOut() {
        while (!waiters.isEmpty()) {
            long now = now();
            int slot = claim(0, now);
            if (slot == NO_SLOT) return;
            if (waiters.poll() instanceof Reader next) {
                next.takenNanos = now;
                next.slot = slot;
                LockSupport.unpark(next.thread);
            } else takenNanos.compareAndSet(slot, now, 0);
        }
    }

    private int claim(int from, long now) {
        long first = Thread.currentThread().threadId();
        for (int tried = 0; tried < SLOTS; tried++) {
            int slot = (from + (int) ((first + tried) % SLOTS)) * SPACING;
            long taken = takenNanos.get(slot);
            if ((taken == 0 || now - taken > overdueNanos) && takenNanos.compareAndSet(slot, taken, now)) return slot;
        }
        return NO_SLOT;
    }

    private static long now() {
        return System.nanoTime() | 1;
    }
}

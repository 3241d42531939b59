package io.kestrel.views;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.sql.Connection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Gives this process's views their turns at an SQLite file, in order of arrival. A writer that finds the file locked only
 * polls, so a view that is catching up would starve leases, other views and the application. This is for fairness alone:
 * SQLite's own lock keeps writers apart.
 */
final class WriterQueue {
    private static final Map<String, WriterQueue> BY_FILE = new ConcurrentHashMap<>();

    /** After this a writer goes ahead, and waits in SQLite, so that a handler that hangs leads to errors and not to hangs. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    /** Well within the 3 s for which the driver waits for the lock by default. */
    private static final Duration LONGEST_BUSY_SPELL = Duration.ofSeconds(1);

    /** A little longer than the 100 ms between two polls of a writer that is outside the queue. */
    private static final Duration PAUSE = Duration.ofMillis(110);

    private final Semaphore turn = new Semaphore(1, true);
    private final AtomicReference<@Nullable Connection> holder = new AtomicReference<>();

    /** Time with a holder, less time with none. Only the holder uses this and the next. */
    private long busyNanos;

    private long changedNanos = System.nanoTime();

    private WriterQueue() {}

    static WriterQueue of(String file) {
        return BY_FILE.computeIfAbsent(file, unused -> new WriterQueue());
    }

    void enter(Connection connection) throws InterruptedException {
        if (!turn.tryAcquire(LONGEST_WAIT.toNanos(), NANOSECONDS)) return;
        busyNanos = Math.max(0, busyNanos - (System.nanoTime() - changedNanos));
        try {
            if (busyNanos > LONGEST_BUSY_SPELL.toNanos()) {
                NANOSECONDS.sleep(PAUSE.toNanos());
                busyNanos = 0;
            }
        } catch (InterruptedException e) {
            turn.release();
            throw e;
        }
        changedNanos = System.nanoTime();
        holder.set(connection);
    }

    /** From any thread. It does nothing unless the turn is this connection's. */
    void leave(Connection connection) {
        if (!holder.compareAndSet(connection, null)) return;
        long nowNanos = System.nanoTime();
        busyNanos += nowNanos - changedNanos;
        changedNanos = nowNanos;
        turn.release();
    }
}

package io.kestrel.consensus;

import io.kestrel.log.io.Disk;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Work that may wait for a disk, started from a thread that must not. At most one run of it is under way. */
final class BackgroundTask {
    private final Executor pool;
    private final Consumer<Throwable> onFatal;
    private final Semaphore idle = new Semaphore(1);

    BackgroundTask(Executor pool, Consumer<Throwable> onFatal) {
        this.pool = pool;
        this.onFatal = onFatal;
    }

    /** Does nothing if the last run has not ended. A full disk is not fatal: the work is simply asked for again. */
    void start(Runnable work) {
        if (!idle.tryAcquire()) return;
        pool.execute(() -> {
            try {
                work.run();
            } catch (UncheckedIOException e) {
                if (!Disk.isFull(Objects.requireNonNull(e.getCause()))) onFatal.accept(e);
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            } catch (RuntimeException | Error e) {
                onFatal.accept(e);
            } finally {
                idle.release();
            }
        });
    }

    /** Waits, but not for ever, until no run is under way. */
    void drain(Duration limit) {
        long start = System.nanoTime();
        while (idle.availablePermits() == 0 && System.nanoTime() - start < limit.toNanos()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }
}

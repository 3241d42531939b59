package io.kestrel.lab.bench.aged;

import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.log.io.PageCache;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Keeps files out of the page cache by dropping their pages again and again, which needs no privileges. A real machine's
 * memory holds next to nothing of such a store, where this one's would soon hold the whole model.
 */
final class PageCacheSweeper implements AutoCloseable {
    /** At 100,000 reads a second, a thousandth of the usual model is then in memory. */
    private static final Duration PERIOD = Duration.ofMillis(100);

    private final List<Path> files;
    private final Thread thread;
    private volatile boolean closed;
    private volatile long sweeps;

    private final long startNanos = System.nanoTime();

    PageCacheSweeper(List<Path> files) {
        this.files = files;
        thread = Thread.ofPlatform().name("page-cache-sweeper").daemon().start(this::sweepUntilClosed);
    }

    /** How long a page could stay, on average. It is longer than meant if the sweeps could not keep their pace. */
    double periodMs() {
        return (System.nanoTime() - startNanos) / 1e6 / sweeps;
    }

    @Override
    public void close() {
        closed = true;
        Pacer.await(() -> !thread.isAlive(), Duration.ofMinutes(1));
    }

    private void sweepUntilClosed() {
        for (long done = 1; !closed; done++) {
            long next = System.nanoTime() + PERIOD.toNanos();
            files.forEach(PageCache::forget);
            sweeps = done;
            Pacer.sleepUntil(next);
        }
    }
}

package io.kestrel.lab.net;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Stops a process for part of each period, as a CPU quota does. Closing it leaves the process running. */
public final class Throttle implements AutoCloseable {
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private final CompletableFuture<Void> ended;

    public Throttle(Runnable stop, Runnable resume, Duration stopped, Duration running) {
        ended = CompletableFuture.runAsync(
                () -> {
                    do {
                        stop.run();
                        staysOpenFor(stopped);
                        resume.run();
                    } while (staysOpenFor(running));
                },
                Thread.ofPlatform().daemon().name("throttle")::start);
    }

    private boolean staysOpenFor(Duration time) {
        return !closed.copy()
                .completeOnTimeout(false, time.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    @Override
    public void close() {
        closed.complete(true);
        ended.join();
    }
}

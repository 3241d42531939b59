package io.kestrel.cli.common;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Says how a long wait is going, every few seconds. A short one says nothing. */
public final class Progress {
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private Progress() {}

    public static void during(Runnable work, Output output, Supplier<String> state) {
        var done = new CompletableFuture<Boolean>();
        long start = System.nanoTime();
        Thread.ofPlatform().daemon().name("progress").start(() -> {
            while (!done.copy()
                    .completeOnTimeout(false, INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                    .join()) {
                String text = state.get();
                if (!done.isDone())
                    output.note("%3d s  %s"
                            .formatted(
                                    Duration.ofNanos(System.nanoTime() - start).toSeconds(), text));
            }
        });
        try {
            work.run();
        } finally {
            done.complete(true);
        }
    }
}

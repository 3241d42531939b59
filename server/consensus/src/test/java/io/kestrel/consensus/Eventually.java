package io.kestrel.consensus;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for a condition, generously. */
public final class Eventually {
    public static final Duration LIMIT = Duration.ofSeconds(60);

    private Eventually() {}

    public static void until(String what, BooleanSupplier condition) {
        until(() -> what, condition);
    }

    public static void until(Supplier<String> what, BooleanSupplier condition) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - start > LIMIT.toNanos())
                throw new AssertionError("gave up waiting for " + what.get());
            LockSupport.parkNanos(2_000_000);
        }
    }

    /** For what must happen sooner than the usual limit. */
    public static boolean within(Duration time, BooleanSupplier condition) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - start > time.toNanos()) return false;
            LockSupport.parkNanos(2_000_000);
        }
        return true;
    }

    /** Checks that something does not happen. A slow machine can only make this less searching, never fail it. */
    public static void throughout(Duration time, Runnable assertion) {
        for (long start = System.nanoTime();
                System.nanoTime() - start < time.toNanos();
                LockSupport.parkNanos(5_000_000)) {
            assertion.run();
        }
    }

    public static <T> T result(CompletableFuture<T> future) {
        return future.orTimeout(LIMIT.toSeconds(), TimeUnit.SECONDS).join();
    }
}

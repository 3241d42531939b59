package io.kestrel.cli.local;

import io.kestrel.cli.common.ClusterException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Polls for something that other processes bring about. */
final class Waiting {
    /** Generous, because a wait that ends well ends at once, and a busy machine is no failure. */
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static final Duration POLL = Duration.ofMillis(25);

    private Waiting() {}

    static <T> T until(Duration limit, Supplier<Optional<T>> attempt, Supplier<String> failure) {
        long deadline = System.nanoTime() + limit.toNanos();
        while (true) {
            Optional<T> result = attempt.get();
            if (result.isPresent()) return result.get();
            if (System.nanoTime() - deadline > 0) throw new ClusterException(failure.get());
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /** The limit begins anew whenever {@code progress} is found to have changed at its end. */
    static void whileItProgresses(
            Duration limit, BooleanSupplier condition, Supplier<Object> progress, Supplier<String> failure) {
        Object before = progress.get();
        for (long deadline = System.nanoTime() + limit.toNanos(); !condition.getAsBoolean(); ) {
            if (System.nanoTime() - deadline > 0) {
                Object now = progress.get();
                if (now.equals(before)) throw new ClusterException(failure.get());
                before = now;
                deadline = System.nanoTime() + limit.toNanos();
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    static void untilTrue(Duration limit, BooleanSupplier condition, Supplier<String> failure) {
        until(limit, () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty(), failure);
    }
}

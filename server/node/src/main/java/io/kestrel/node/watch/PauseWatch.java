package io.kestrel.node.watch;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Notices that the process has stood still. Its timers leave a pause out, and old heartbeats wait in its sockets, so it wakes
 * believing in a leader that may be long gone. Only a fresh head that it asks for afterwards shows otherwise.
 */
final class PauseWatch {
    /** Less than it takes to lose a leader, vouch, and elect another. */
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier clock;
    private final Supplier<CompletableFuture<?>> freshHead;
    private volatile long tickedNanos;
    private volatile CompletableFuture<?> sinceThePause = CompletableFuture.completedFuture(true);

    PauseWatch(LongSupplier clock, Supplier<CompletableFuture<?>> freshHead) {
        this.clock = clock;
        this.freshHead = freshHead;
        tickedNanos = clock.getAsLong();
    }

    /** For one thread, several times a second. */
    void tick() {
        long nowNanos = clock.getAsLong();
        if (nowNanos - tickedNanos > PAUSE_NANOS || sinceThePause.isCompletedExceptionally())
            sinceThePause = freshHead.get();
        tickedNanos = nowNanos;
    }

    /** It holds from the moment of waking, whichever thread runs first. */
    boolean hasJustWoken() {
        return clock.getAsLong() - tickedNanos > PAUSE_NANOS || sinceThePause.state() != Future.State.SUCCESS;
    }
}

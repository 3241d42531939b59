package io.kestrel.consensus.history;

import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The one new history that this process has agreed to. A history needs the pledges of a majority, so commands that run at
 * the same time cannot begin two. No I/O. Thread-safe.
 */
final class Pledge {
    /**
     * Time for the base to restart into the history and be followed. If it has died instead, a command that the operator gives
     * after this long takes the pledge over.
     */
    static final Duration HOLDS = Duration.ofSeconds(10);

    private @Nullable UUID history;
    private long givenAtNanos;

    /** @param commandedAtNanos when the operator gave the command that asks, by this node's clock */
    synchronized boolean giveTo(UUID proposed, long commandedAtNanos, long nowNanos) {
        if (proposed.equals(history)) return true;
        if (history != null && commandedAtNanos - givenAtNanos < HOLDS.toNanos()) return false;
        history = proposed;
        givenAtNanos = nowNanos;
        return true;
    }

    /** For a history that its base has given up before it began. */
    synchronized void release(UUID proposed) {
        if (proposed.equals(history)) history = null;
    }

    synchronized @Nullable UUID history() {
        return history;
    }
}

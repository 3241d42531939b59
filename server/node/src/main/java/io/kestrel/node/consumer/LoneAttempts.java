package io.kestrel.node.consumer;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The messages whose last attempt ended in their worker's silence. Any handler of that worker may have crashed it, so the attempt is made
 * again, by a worker that runs nothing else. One worker at a time is dealt nothing, so that it becomes such a one.
 */
final class LoneAttempts {
    /** A worker that has not asked for so long may have gone. */
    private static final long DRAIN_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Set<OpenMessage> ready = new LinkedHashSet<>();
    private @Nullable OpenMessage leased;
    private long draining = RunningHandlers.NO_WORKER;
    private long askedNanos;
    private boolean owesATurn;
    private long turnBeganNanos;
    private long turnOfOthersNanos;

    /** It is about to enter that state. */
    void onMove(OpenMessage message, OpenMessage.State next) {
        if (message.equals(leased)) leased = null;
        if (!ready.isEmpty()) ready.remove(message);
        if (message.mustRunAlone && next == OpenMessage.State.READY) ready.add(message);
        if (message.mustRunAlone && next == OpenMessage.State.LEASED) leased = message;
    }

    @Nullable
    OpenMessage leased() {
        return leased;
    }

    @Nullable
    OpenMessage next(Demand demand) {
        if (leased != null || ready.isEmpty()) return null;
        return ready.stream().filter(demand::fits).findFirst().orElse(null);
    }

    void onDealt(long nowNanos) {
        owesATurn = true;
        turnBeganNanos = nowNanos;
    }

    /** After each lone attempt, the other messages come first for as long as it took, up to {@code longestNanos}. */
    boolean comesFirst(long longestNanos, long nowNanos) {
        if (owesATurn && leased == null) {
            owesATurn = false;
            turnOfOthersNanos = Math.min(nowNanos - turnBeganNanos, longestNanos);
            turnBeganNanos = nowNanos;
        }
        return turnOfOthersNanos == 0 || nowNanos - turnBeganNanos >= turnOfOthersNanos;
    }

    /** For a worker that is too busy for the {@link #next}. Returns whether it must be dealt nothing else either. */
    boolean drains(long worker, long nowNanos) {
        if (draining == RunningHandlers.NO_WORKER || nowNanos - askedNanos > DRAIN_NANOS) draining = worker;
        if (draining == worker) askedNanos = nowNanos;
        return draining == worker;
    }
}

package io.kestrel.gateway.call;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tells a quiet cluster from a node that has lost it, which look alike to a subscription. While some subscription stands
 * still it tries a fresh read now and then, one for all of them.
 */
final class ContactCheck {
    static final Duration INTERVAL = Duration.ofSeconds(2);
    /** Several elections fit into so many. Tries are counted and not seconds, so that a pause of this node ends nothing. */
    static final int MOST_FAILURES = 4;

    /** Failures say nothing about the present once nobody has asked for this long. */
    private static final Duration FORGET_AFTER = INTERVAL.multipliedBy(5);

    private final Supplier<CompletableFuture<?>> freshRead;
    private long triedAtNanos;
    private boolean tried;
    private boolean trying;
    private int failures;

    /** @param freshRead never blocks, and ends within the interval */
    ContactCheck(Supplier<CompletableFuture<?>> freshRead) {
        this.freshRead = freshRead;
    }

    boolean isLost(long nowNanos) {
        if (claimTry(nowNanos)) {
            CompletableFuture.completedFuture(null)
                    .thenCompose(_ -> freshRead.get())
                    .whenComplete((_, failure) -> onTried(failure == null));
        }
        synchronized (this) {
            return failures >= MOST_FAILURES;
        }
    }

    private synchronized boolean claimTry(long nowNanos) {
        if (trying || (tried && nowNanos - triedAtNanos < INTERVAL.toNanos())) return false;
        if (nowNanos - triedAtNanos > FORGET_AFTER.toNanos()) failures = 0;
        triedAtNanos = nowNanos;
        tried = true;
        trying = true;
        return true;
    }

    private synchronized void onTried(boolean succeeded) {
        trying = false;
        failures = succeeded ? 0 : failures + 1;
    }
}

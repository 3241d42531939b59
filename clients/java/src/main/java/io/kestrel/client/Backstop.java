package io.kestrel.client;

import io.kestrel.model.AppendResult;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Ends the wait for a call whose {@link Loop} has not kept its deadline, because it is starved or held up by a callback.
 * Only the loop knows whether an append was sent, so from here the answer is always Unknown.
 */
final class Backstop {
    /** The loop gets this long to give its better answer. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final String REASON = "the deadline passed while the client's own thread was busy";

    static final AppendResult.Unknown UNKNOWN = new AppendResult.Unknown(REASON);

    private Backstop() {}

    /** The JDK's timer keeps the time, so the future may complete on a thread other than the loop. */
    static <T> CompletableFuture<T> limit(CompletableFuture<T> answer, Duration timeout, Supplier<T> otherwise) {
        return answer.orTimeout(limitNanos(timeout), TimeUnit.NANOSECONDS).exceptionally(failure -> {
            if (failure instanceof TimeoutException) return otherwise.get();
            throw failure instanceof CompletionException wrapped ? wrapped : new CompletionException(failure);
        });
    }

    static CompletableFuture<List<AppendResult>> limitAppend(
            CompletableFuture<List<AppendResult>> answers, int members, Duration timeout) {
        return limit(answers, timeout, () -> Collections.nCopies(members, UNKNOWN));
    }

    static <T> CompletableFuture<T> limitRead(CompletableFuture<T> answer, Duration timeout) {
        return limit(answer, timeout, () -> {
            throw Failures.unavailable(REASON);
        });
    }

    private static long limitNanos(Duration timeout) {
        return Math.min(timeout.toNanos(), Long.MAX_VALUE - GRACE_NANOS) + GRACE_NANOS;
    }
}

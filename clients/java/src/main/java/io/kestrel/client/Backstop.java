package io.kestrel.client;

import io.kestrel.model.AppendResult;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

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

    /** The caller's own thread keeps the time. */
    static <T> T awaitRead(CompletableFuture<T> answer, Duration timeout) {
        if (!arrives(answer, timeout)) answer.completeExceptionally(Failures.unavailable(REASON));
        return Loop.await(answer);
    }

    /** The JDK's timer keeps the time, so the future may complete on a thread other than the loop. */
    static <T> CompletableFuture<T> limit(CompletableFuture<T> answer, T inDoubt, Duration timeout) {
        return answer.completeOnTimeout(inDoubt, limitNanos(timeout), TimeUnit.NANOSECONDS);
    }

    static CompletableFuture<List<AppendResult>> limitAppend(
            CompletableFuture<List<AppendResult>> answers, int members, Duration timeout) {
        return limit(answers, Collections.nCopies(members, UNKNOWN), timeout);
    }

    /** Like {@code join}, it outlasts an interrupt. */
    private static boolean arrives(CompletableFuture<?> answer, Duration timeout) {
        Loop.requireMayWaitFor(answer);
        long limitNanos = limitNanos(timeout);
        long startNanos = System.nanoTime();
        boolean interrupted = false;
        while (true) {
            try {
                answer.get(limitNanos - (System.nanoTime() - startNanos), TimeUnit.NANOSECONDS);
            } catch (InterruptedException e) {
                interrupted = true;
                continue;
            } catch (ExecutionException | TimeoutException over) {
                // Which of the two it was shows below.
            }
            if (interrupted) Thread.currentThread().interrupt();
            return answer.isDone();
        }
    }

    private static long limitNanos(Duration timeout) {
        return Math.min(timeout.toNanos(), Long.MAX_VALUE - GRACE_NANOS) + GRACE_NANOS;
    }
}

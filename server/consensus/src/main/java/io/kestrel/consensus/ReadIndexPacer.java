package io.kestrel.consensus;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a busy leader from confirming its leadership once for every round trip, which wakes two threads for each follower. A lone
 * caller never waits, however often it asks. Every caller is answered by a round that began after its call.
 */
final class ReadIndexPacer<T> {
    static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Supplier<CompletableFuture<T>> round;
    private final LongSupplier nanos;
    private final LongFunction<Executor> afterNanos;
    /** The answer of the round that has not begun. */
    private @Nullable CompletableFuture<T> gathering;

    private long lastBeganNanos;
    private int running;
    /** Of the round that is gathering, or else of the last. */
    private int callers;

    ReadIndexPacer(Supplier<CompletableFuture<T>> round, LongSupplier nanos, LongFunction<Executor> afterNanos) {
        this.round = round;
        this.nanos = nanos;
        this.afterNanos = afterNanos;
    }

    CompletableFuture<T> join() {
        CompletableFuture<T> answer;
        long waitNanos;
        synchronized (this) {
            if (gathering != null) {
                callers++;
                return gathering.copy();
            }
            boolean isCrowded = running > 0 || callers > 1;
            waitNanos = isCrowded ? lastBeganNanos + GAP_NANOS - nanos.getAsLong() : 0;
            answer = new CompletableFuture<>();
            gathering = answer;
            callers = 1;
        }
        if (waitNanos > 0) afterNanos.apply(waitNanos).execute(() -> begin(answer));
        else begin(answer);
        return answer.copy();
    }

    private void begin(CompletableFuture<T> answer) {
        synchronized (this) {
            gathering = null;
            lastBeganNanos = nanos.getAsLong();
            running++;
        }
        // Composed, so that a round that throws fails its callers too.
        var _ = CompletableFuture.completedFuture(round)
                .thenCompose(Supplier::get)
                .whenComplete((result, failure) -> {
                    synchronized (this) {
                        running--;
                    }
                    if (failure == null) answer.complete(result);
                    else answer.completeExceptionally(failure);
                });
    }
}

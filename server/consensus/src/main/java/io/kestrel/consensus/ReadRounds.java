package io.kestrel.consensus;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets callers share rounds. A caller never joins one that has begun, since that could have been answered before it came. */
final class ReadRounds {
    private final Supplier<CompletableFuture<Long>> round;
    private @Nullable CompletableFuture<Long> next;
    private boolean running;

    ReadRounds(Supplier<CompletableFuture<Long>> round) {
        this.round = round;
    }

    CompletableFuture<Long> join() {
        CompletableFuture<Long> joined;
        synchronized (this) {
            if (next == null) next = new CompletableFuture<>();
            joined = next;
            if (running) return joined;
            running = true;
        }
        runRounds();
        return joined;
    }

    private void runRounds() {
        for (CompletableFuture<Long> waiting; (waiting = takeNext()) != null; ) {
            CompletableFuture<Long> result = round.get();
            CompletableFuture<Long> callers = waiting;
            if (!result.isDone()) {
                // The next round leaves before this one's callers run.
                result.whenComplete((_, _) -> {
                    runRounds();
                    answer(callers, result);
                });
                return;
            }
            answer(callers, result);
        }
    }

    private static void answer(CompletableFuture<Long> callers, CompletableFuture<Long> result) {
        if (result.isCompletedExceptionally()) callers.completeExceptionally(result.exceptionNow());
        else callers.complete(result.resultNow());
    }

    private synchronized @Nullable CompletableFuture<Long> takeNext() {
        CompletableFuture<Long> waiting = next;
        next = null;
        running = waiting != null;
        return waiting;
    }
}

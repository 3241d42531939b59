package io.kestrel.cli.remote;

import io.kestrel.client.NodeHandle;
import io.kestrel.model.Causes;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Ends a request whose node has gone silent. It may rightly take days, so it has no useful deadline, and a machine that freezes
 * or loses its power closes no connection. So the node is asked for its status meanwhile, on the same connection.
 */
final class SilenceWatch {
    private static final Duration BETWEEN_ASKS = Duration.ofSeconds(1);
    private static final Duration ASK_LIMIT = Duration.ofSeconds(4);

    /** Counted and not timed, so that a pause of this process does not pass for one of the node's. */
    private static final int MOST_UNANSWERED = 3;

    private SilenceWatch() {}

    /** @param request blocks, and must fail with an {@link UnavailableException} when {@code node} is closed */
    static void during(Runnable request, String id, NodeHandle node) {
        var done = new CompletableFuture<Boolean>();
        var silent = new CompletableFuture<Void>();
        Thread.ofPlatform().daemon().name("silence-watch").start(() -> {
            if (!awaitSilence(node, done)) return;
            silent.complete(null);
            node.close();
        });
        try {
            request.run();
        } catch (UnavailableException failure) {
            if (!silent.isDone()) throw failure;
            throw new UnavailableException(
                    id + " has stopped answering, and may or may not finish the request", failure.retryAfter());
        } finally {
            done.complete(true);
        }
    }

    /** Returns false if the request ended first. */
    private static boolean awaitSilence(NodeHandle node, CompletableFuture<Boolean> done) {
        for (int unanswered = 0; unanswered < MOST_UNANSWERED; ) {
            if (done.copy()
                    .completeOnTimeout(false, BETWEEN_ASKS.toMillis(), TimeUnit.MILLISECONDS)
                    .join()) return false;
            boolean missed = node.status(ASK_LIMIT)
                    .handle((_, failure) -> failure != null && Causes.unwrap(failure) instanceof UnavailableException)
                    .join();
            unanswered = missed ? unanswered + 1 : 0;
        }
        return true;
    }
}

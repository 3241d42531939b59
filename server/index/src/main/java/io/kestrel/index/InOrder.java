package io.kestrel.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Works on parts side by side, and hands the pieces that they make to the calling thread, in the order of the parts. */
final class InOrder<P, R> {
    /** Parts differ in size, so a thread that is done goes on with another while its pieces wait. */
    private static final int PARTS_PER_THREAD = 3;

    private final Queue<P> pieces = new ConcurrentLinkedQueue<>();
    /** One for each piece, and one for the end. */
    private final Semaphore made = new Semaphore(0);

    private final Semaphore room;
    private final CompletableFuture<R> result = new CompletableFuture<>();

    private InOrder(int mostPieces) {
        room = new Semaphore(mostPieces);
    }

    /**
     * Returns each part's result. No work outlives this call.
     *
     * @param mostPieces about so many wait at most
     */
    static <T, P, R> List<R> run(
            Collection<T> parts, int threads, long mostPieces, BiFunction<T, Consumer<P>, R> work, Consumer<P> taker) {
        int mostBegun = PARTS_PER_THREAD * threads;
        Queue<InOrder<P, R>> begun = new ArrayDeque<>();
        List<R> results = new ArrayList<>();
        try (ExecutorService pool = Executors.newFixedThreadPool(
                threads, Thread.ofPlatform().name("index-check-", 1).daemon().factory())) {
            try {
                for (Iterator<T> rest = parts.iterator(); results.size() < parts.size(); begun.remove()) {
                    while (rest.hasNext() && begun.size() < mostBegun) {
                        T part = rest.next();
                        var next = new InOrder<P, R>(Math.clamp(mostPieces / mostBegun, 1, Integer.MAX_VALUE / 2));
                        var _ = next.result
                                .completeAsync(() -> work.apply(part, next::put), pool)
                                .whenComplete((_, _) -> next.made.release());
                        begun.add(next);
                    }
                    results.add(begun.element().drainTo(taker));
                }
                return results;
            } finally {
                begun.forEach(InOrder::abandon);
            }
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }

    private void put(P piece) {
        room.acquireUninterruptibly();
        if (result.isDone()) throw new CancellationException();
        pieces.add(piece);
        made.release();
    }

    private R drainTo(Consumer<P> taker) {
        for (made.acquireUninterruptibly(); pieces.poll() instanceof P piece; made.acquireUninterruptibly()) {
            room.release();
            taker.accept(piece);
        }
        return result.join();
    }

    private void abandon() {
        result.cancel(false);
        room.release();
    }
}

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
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Works on parts side by side, and hands the pieces that they make to the calling thread, in the order of the parts. */
final class InOrder<P, R> {
    /** Parts differ in size, so a thread that is done goes on with another while its pieces wait. */
    private static final int PARTS_PER_THREAD = 3;

    /** Guarded by the {@link InOrder} that it belongs to. */
    private static final class Part<P, R> {
        final Queue<P> pieces = new ArrayDeque<>();
        final CompletableFuture<R> result = new CompletableFuture<>();
    }

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private long room;

    private InOrder(long mostPieces) {
        room = mostPieces;
    }

    /**
     * Returns each part's result. No work outlives this call.
     *
     * @param mostPieces about so many wait at most
     */
    static <T, P, R> List<R> run(
            Collection<T> parts, int threads, long mostPieces, BiFunction<T, Consumer<P>, R> work, Consumer<P> taker) {
        var queues = new InOrder<P, R>(mostPieces);
        Queue<Part<P, R>> begun = new ArrayDeque<>();
        List<R> results = new ArrayList<>();
        try (ExecutorService pool = Executors.newFixedThreadPool(
                threads, Thread.ofPlatform().name("index-check-", 1).daemon().factory())) {
            try {
                for (Iterator<T> rest = parts.iterator(); results.size() < parts.size(); begun.remove()) {
                    while (rest.hasNext() && begun.size() < PARTS_PER_THREAD * threads) {
                        T input = rest.next();
                        var part = new Part<P, R>();
                        var _ = part.result
                                .completeAsync(() -> work.apply(input, piece -> queues.put(part, piece)), pool)
                                .whenComplete((_, _) -> queues.signal());
                        begun.add(part);
                    }
                    while (queues.take(begun.element()) instanceof P piece) taker.accept(piece);
                    results.add(begun.element().result.join());
                }
                return results;
            } finally {
                for (Part<P, R> abandoned : begun) abandoned.result.cancel(false);
            }
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }

    /** Each part may always have one, or later parts could take the room that the first needs. */
    private void put(Part<P, R> part, P piece) {
        lock.lock();
        try {
            while (room <= 0 && !part.pieces.isEmpty() && !part.result.isDone()) changed.awaitUninterruptibly();
            if (part.result.isDone()) throw new CancellationException();
            room--;
            part.pieces.add(piece);
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    /** Null at the part's end. */
    private @Nullable P take(Part<P, R> part) {
        lock.lock();
        try {
            while (part.pieces.isEmpty() && !part.result.isDone()) changed.awaitUninterruptibly();
            if (!part.pieces.isEmpty()) room++;
            changed.signalAll();
            return part.pieces.poll();
        } finally {
            lock.unlock();
        }
    }

    private void signal() {
        lock.lock();
        try {
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }
}

package io.kestrel.node.state;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Checks numbered parts side by side, and takes their results in order. So what has been taken is always a prefix, which a saved
 * place can describe. For one thread, except {@link #progress}.
 */
final class AuditStage implements AutoCloseable {
    /** Parts differ in size, so a thread that is done goes on with later ones. */
    private static final int PARTS_PER_THREAD = 8;

    /** The owner has to notice a stop or a dispute. */
    private static final long LONGEST_STEP_MILLIS = 100;

    interface Work {
        /**
         * For any thread. Returns what takes its result, which runs on the owner's.
         *
         * @param onBytesRead throws once the stage has been closed
         */
        Runnable check(int part, LongConsumer onBytesRead);
    }

    private final String subject;
    private final int parts;
    private final Work work;
    private final LongConsumer onBytesRead;
    private final int mostBegun;
    private final ExecutorService pool;
    private final Queue<CompletableFuture<Runnable>> begun = new ArrayDeque<>();
    private int next;
    private volatile int percent;
    private volatile boolean closed;

    /** @param first the parts before it have been taken already */
    AuditStage(String subject, int first, int parts, int threads, LongConsumer onBytesRead, Work work) {
        this.subject = subject;
        this.parts = parts;
        this.work = work;
        this.onBytesRead = onBytesRead;
        reach(first);
        mostBegun = PARTS_PER_THREAD * threads;
        pool = Executors.newFixedThreadPool(
                threads, Thread.ofPlatform().name("kestrel-audit-", 1).daemon().factory());
    }

    boolean isOver() {
        return next >= parts;
    }

    /** Takes the next part if it comes soon. It throws what that part did, and then the next step tries it again. */
    void step() {
        while (begun.size() < mostBegun && next + begun.size() < parts) begun.add(begin(next + begun.size()));
        CompletableFuture<Runnable> first = begun.element();
        first.handle((_, _) -> true)
                .completeOnTimeout(false, LONGEST_STEP_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        if (!first.isDone()) return;
        if (first.state() == Future.State.FAILED) {
            Throwable failure = first.exceptionNow();
            CompletableFuture<Runnable> again = begin(next);
            begun.remove();
            int later = begun.size();
            begun.add(again);
            for (; later > 0; later--) begun.add(begun.remove());
            if (failure instanceof Error error) throw error;
            throw (RuntimeException) failure;
        }
        first.resultNow().run();
        begun.remove();
        reach(next + 1);
    }

    private void reach(int part) {
        next = part;
        percent = (int) (100L * part / Math.max(1, parts));
    }

    private CompletableFuture<Runnable> begin(int part) {
        return CompletableFuture.supplyAsync(
                () -> {
                    report(0);
                    return work.check(part, this::report);
                },
                pool);
    }

    private void report(long bytes) {
        if (closed) throw new CancellationException();
        onBytesRead.accept(bytes);
    }

    /** For an operator. */
    String progress() {
        return percent + "% of " + subject;
    }

    /** No work outlives this call. */
    @Override
    public void close() {
        closed = true;
        pool.close();
    }
}

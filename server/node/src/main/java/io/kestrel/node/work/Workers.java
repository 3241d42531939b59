package io.kestrel.node.work;

import io.kestrel.model.Causes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;

/**
 * The node's shared threads.
 *
 * @param reads apart from {@code resolves}, so that expensive queries cannot hold up commits
 * @param checkers for work on whole bundles, which never waits; see {@link #checks}
 * @param answers wakes those who wait for the index; the memory account bounds its queue
 * @param verdicts one thread, which gives the answers of each applied batch; the same bounds its queue
 */
public record Workers(
        NodeEnvironment env,
        FairPool reads,
        FairPool resolves,
        ColdLookUps coldLookUps,
        ExecutorService checkers,
        ExecutorService answers,
        ExecutorService verdicts,
        Deadlines deadlines,
        AppendStages stages,
        Failures failures,
        Consumer<Throwable> onFatal)
        implements AutoCloseable {
    /**
     * An HTTP connection carries one append at a time, and a gRPC connection all of an application server's. With one append a
     * turn, a pool of HTTP connections would leave the gRPC ones next to nothing.
     */
    private static final int APPENDS_PER_TURN = 4;

    public static Workers start(NodeEnvironment env, int threads, Failures failures, Consumer<Throwable> onFatal) {
        var deadlines = new Deadlines(env, onFatal);
        return new Workers(
                env,
                env.newFairPool("read", threads, 1, failures),
                env.newFairPool("resolve", threads, APPENDS_PER_TURN, failures),
                new ColdLookUps(threads, deadlines, onFatal),
                env.newExecutor("check", checkers(threads)),
                env.newExecutor("answers", Math.max(1, threads / 4)),
                env.newExecutor("verdicts", 1),
                deadlines,
                new AppendStages(env::nanoTime),
                failures,
                onFatal);
    }

    /**
     * Every append passes through these on the leader, where they do a quarter of the work. On busy cores each waits half as long as
     * it runs, so a quarter of the cores is too few. See journal/separate-machines-on-sale.md.
     */
    private static int checkers(int threads) {
        return Math.clamp(2L * (threads - 1), 2, 8);
    }

    /** The fronts' windows bound its queue. A task that throws has a bug, and stops the node. */
    public Executor checks() {
        return task -> checkers.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error bug) {
                stop(bug);
            }
        });
    }

    /** The same for steps that must not fail, and whose future nobody waits for. */
    public void orFatal(CompletableFuture<?> steps) {
        var _ = steps.whenComplete((_, bug) -> {
            if (bug != null) stop(Causes.unwrap(bug));
        });
    }

    /** Closing pulls things from under a task. */
    private void stop(Throwable bug) {
        if (!checkers.isShutdown()) onFatal.accept(bug);
    }

    @Override
    public void close() {
        coldLookUps.close();
        reads.close();
        resolves.close();
        checkers.shutdown();
        answers.shutdown();
        verdicts.shutdown();
        deadlines.close();
    }
}

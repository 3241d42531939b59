package io.kestrel.node.work;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The node's shared threads.
 *
 * @param reads apart from {@code resolves}, so that expensive queries cannot hold up commits
 * @param answers wakes those who wait for the index; the memory account bounds its queue
 * @param verdicts one thread, which gives the answers of each applied batch; the same bounds its queue
 */
public record Workers(
        FairPool reads,
        FairPool resolves,
        ColdLookUps coldLookUps,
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

    public static Workers start(int threads, Failures failures, Consumer<Throwable> onFatal) {
        var deadlines = new Deadlines(onFatal);
        return new Workers(
                new FairPool("read", threads, failures),
                new FairPool("resolve", threads, APPENDS_PER_TURN, failures, DiskWait::ofThisThread),
                new ColdLookUps(threads, deadlines, onFatal),
                newExecutor("answers", Math.max(1, threads / 4)),
                newExecutor("verdicts", 1),
                deadlines,
                new AppendStages(System::nanoTime),
                failures,
                onFatal);
    }

    private static ExecutorService newExecutor(String name, int threads) {
        ThreadFactory factory =
                Thread.ofPlatform().name("kestrel-" + name + "-", 0).daemon().factory();
        return new ThreadPoolExecutor(
                threads, threads, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory, (late, _) -> late.run());
    }

    @Override
    public void close() {
        coldLookUps.close();
        reads.close();
        resolves.close();
        answers.shutdown();
        verdicts.shutdown();
        deadlines.close();
    }
}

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
 * @param answers completes the futures of applied batches; the memory account bounds its queue
 */
public record Workers(
        FairPool reads,
        FairPool resolves,
        ExecutorService answers,
        Deadlines deadlines,
        Failures failures,
        Consumer<Throwable> onFatal)
        implements AutoCloseable {
    /**
     * An HTTP connection carries one append at a time, and a gRPC connection all of an application server's. With one append a
     * turn, a pool of HTTP connections would leave the gRPC ones next to nothing.
     */
    private static final int APPENDS_PER_TURN = 4;

    public static Workers start(int threads, Failures failures, Consumer<Throwable> onFatal) {
        int answerThreads = Math.max(1, threads / 4);
        ThreadFactory answering =
                Thread.ofPlatform().name("kestrel-answers-", 0).daemon().factory();
        return new Workers(
                new FairPool("read", threads, failures),
                new FairPool("resolve", threads, APPENDS_PER_TURN, failures, DiskWait::ofThisThread),
                new ThreadPoolExecutor(
                        answerThreads,
                        answerThreads,
                        0,
                        TimeUnit.SECONDS,
                        new LinkedBlockingQueue<>(),
                        answering,
                        (late, _) -> late.run()),
                new Deadlines(onFatal),
                failures,
                onFatal);
    }

    @Override
    public void close() {
        reads.close();
        resolves.close();
        answers.shutdown();
        deadlines.close();
    }
}

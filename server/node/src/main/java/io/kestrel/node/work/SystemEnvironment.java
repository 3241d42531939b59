package io.kestrel.node.work;

import io.kestrel.index.query.TimeLimit;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The machine's own clock and threads. */
final class SystemEnvironment implements NodeEnvironment {
    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long randomLong() {
        return ThreadLocalRandom.current().nextLong();
    }

    @Override
    public RandomGenerator secrets() {
        var secrets = new SecureRandom();
        // The first draw seeds it, which a new leader's first batch should not wait for.
        secrets.nextBytes(new byte[1]);
        return secrets;
    }

    @Override
    public Runner newLoop(String name, Loop.Turn turn, Consumer<Throwable> onFatal) {
        return Loop.urgent(name, turn, onFatal);
    }

    @Override
    public ExecutorService newExecutor(String name, int threads) {
        ThreadFactory named =
                Thread.ofPlatform().name("kestrel-" + name + "-", 0).daemon().factory();
        ThreadFactory factory = worker -> named.newThread(Loop.urgently(worker));
        return new ThreadPoolExecutor(
                threads, threads, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory, (late, _) -> late.run());
    }

    @Override
    public FairPool newFairPool(String name, int threads, int tasksPerTurn, Failures failures) {
        return new FairThreads(name, threads, tasksPerTurn, failures, DiskWait::ofThisThread);
    }

    @Override
    public void schedule(long afterNanos, Runnable task) {
        CompletableFuture.delayedExecutor(afterNanos, TimeUnit.NANOSECONDS, Runnable::run)
                .execute(task);
    }

    @Override
    public void pause(long nanos) {
        LockSupport.parkNanos(nanos);
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        return future.join();
    }

    @Override
    public <T> T until(long deadlineNanos, Supplier<T> work) {
        return TimeLimit.until(deadlineNanos, work);
    }

    @Override
    public <T> T briefly(Supplier<T> work) {
        return TimeLimit.briefly(work);
    }
}

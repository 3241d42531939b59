package io.kestrel.node.work;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The clock, the threads and the randomness of the path of an append, which reaches for none by itself. So a simulation can run a whole
 * cluster's on one thread, from a seed. A node has only {@link #SYSTEM}, so these calls cost what the direct ones would.
 */
public interface NodeEnvironment {
    NodeEnvironment SYSTEM = new SystemEnvironment();

    /** As {@link System#nanoTime()}. */
    long nanoTime();

    /** Another process draws others. It is no secret. */
    long randomLong();

    /** For bytes that nobody can foresee. */
    RandomGenerator secrets();

    /** It has yet to be started. */
    Runner newLoop(String name, Loop.Turn turn, Consumer<Throwable> onFatal);

    /** With one thread, tasks run in order. After a shutdown they run on the caller's. */
    ExecutorService newExecutor(String name, int threads);

    FairPool newFairPool(String name, int threads, int tasksPerTurn, Failures failures);

    /** For a task that is over in a moment, and cannot wait for a sweep of the {@link Deadlines}. */
    void schedule(long afterNanos, Runnable task);

    /** Holds this thread up for about that long. Like {@link #await}, it is for a thread that holds no lock. */
    void pause(long nanos);

    /** As {@link CompletableFuture#join()}. */
    <T> T await(CompletableFuture<T> future);

    /** As {@code TimeLimit.until}. */
    <T> T until(long deadlineNanos, Supplier<T> work);

    /** As {@code TimeLimit.briefly}. */
    <T> T briefly(Supplier<T> work);
}

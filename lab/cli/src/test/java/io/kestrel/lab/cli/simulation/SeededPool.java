package io.kestrel.lab.cli.simulation;

import io.kestrel.node.api.Caller;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Unavailable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Does all that a {@link FairPool} may: it runs its tasks late and in any order, and sheds some. */
final class SeededPool implements FairPool {
    private static final int SHED_ODDS = 50;

    private final World world;
    private final SeededProcess process;
    private final String thread;
    private final Failures failures;
    private long begunTasks;
    private int waiting;

    SeededPool(World world, SeededProcess process, String thread, Failures failures) {
        this.world = world;
        this.process = process;
        this.thread = thread;
        this.failures = failures;
    }

    @Override
    public <T> CompletableFuture<T> submit(Caller caller, Supplier<T> work, boolean begun) {
        var result = new CompletableFuture<T>();
        caller.charge().retain();
        waiting++;
        process.run(thread, 0, () -> {
            waiting--;
            begunTasks++;
            try {
                if (caller.nanosLeft(process.nanoTime()) <= 0 || (!begun && world.strikes(SHED_ODDS)))
                    throw Unavailable.overloaded();
                result.complete(process.onAThreadThatMayWait(caller.deadlineNanos(), work));
            } catch (RuntimeException failure) {
                result.completeExceptionally(failures.explain(failure));
            }
            caller.charge().release();
        });
        return result;
    }

    @Override
    public <T> CompletableFuture<T> submitStretch(Supplier<T> work) {
        return submit(new Caller(0, process.nanoTime() + Duration.ofDays(1).toNanos()), work, true);
    }

    @Override
    public long progress() {
        return begunTasks;
    }

    @Override
    public boolean hasBacklog() {
        return waiting > 0;
    }

    @Override
    public void close() {}
}

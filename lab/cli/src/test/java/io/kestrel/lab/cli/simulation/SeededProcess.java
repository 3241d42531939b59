package io.kestrel.lab.cli.simulation;

import io.kestrel.index.api.IndexClosedException;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.lab.check.Promise;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Runner;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a node's process. Each of its threads is a series of steps on the {@link Timeline}, which may be held up, and ends with it. */
final class SeededProcess implements NodeEnvironment {

    private static final int AMBUSH_ODDS = 6;
    private static final long BRIEF_NANOS = 200_000;

    private record Ambush(String thread, long nanos, Runnable meanwhile) {}

    private final World world;
    private final String name;

    /** So that a time from another process means nothing here. */
    private final long originNanos;

    private final Map<String, Long> heldUntil = new HashMap<>();
    private final List<String> threads = new ArrayList<>();
    private long frozenUntil;
    private boolean isAlive = true;
    private @Nullable String running;
    private @Nullable Ambush ambush;
    private boolean mayWaitForDisk;

    SeededProcess(World world, String name) {
        this.world = world;
        this.name = name;
        this.originNanos = world.dice.any() >> 2;
    }

    boolean isAlive() {
        return isAlive;
    }

    boolean isRunning() {
        return isAlive && world.time.now() >= frozenUntil;
    }

    void kill() {
        isAlive = false;
    }

    void freeze(long nanos) {
        frozenUntil = Math.max(frozenUntil, world.time.now() + nanos);
    }

    void hold(String thread, long nanos) {
        heldUntil.merge(thread, world.time.now() + nanos, Math::max);
    }

    /** Those that the node has asked for, whatever they are called. */
    List<String> threads() {
        return threads;
    }

    /** Takes a step on that thread, once it has a core. */
    void run(String thread, long afterNanos, Runnable step) {
        long waitNanos =
                world.strikes(world.plan.hiccupOdds()) ? world.dice.micros(200, 20_000) : world.dice.micros(2, 100);
        world.time.after(afterNanos + waitNanos, () -> runNow(thread, step));
    }

    private void runNow(String thread, Runnable step) {
        if (!isAlive) return;
        long heldNanos = Math.max(frozenUntil, heldUntil.getOrDefault(thread, 0L)) - world.time.now();
        if (heldNanos > 0) {
            run(thread, heldNanos, step);
            return;
        }
        running = thread;
        mayWaitForDisk = false;
        try {
            step.run();
        } catch (RuntimeException failure) {
            fail(failure);
        } finally {
            running = null;
        }
    }

    void fail(Throwable failure) {
        world.require(Promise.NO_CRASHES, !isAlive, () -> {
            var trace = new StringWriter();
            failure.printStackTrace(new PrintWriter(trace));
            return name + " failed: " + trace;
        });
    }

    /** For a pool's task. */
    <T> T onAThreadThatMayWait(long deadlineNanos, Supplier<T> work) {
        mayWaitForDisk = true;
        try {
            return until(deadlineNanos, work);
        } finally {
            mayWaitForDisk = false;
        }
    }

    void readDisk(long nanos) {
        if (mayWaitForDisk && !HeldLocks.mayBeAny()) pause(nanos);
    }

    /** That thread will lose its core somewhere in one of its next steps. */
    void ambush(String thread, long nanos, Runnable meanwhile) {
        ambush = new Ambush(thread, nanos, meanwhile);
    }

    /** Wherever the node calls on its surroundings, its thread may lose the core, and others see what it has half done. */
    void mayBePreempted() {
        if (running == null || !world.isStormy) return;
        Ambush laid = ambush != null && ambush.thread.equals(running) && world.dice.oneIn(AMBUSH_ODDS) ? ambush : null;
        if ((laid == null && !world.strikes(world.plan.preemptionOdds())) || HeldLocks.mayBeAny()) return;
        world.count("a thread was preempted");
        if (laid != null) {
            ambush = null;
            world.time.after(0, laid.meanwhile);
        }
        long nanos = laid == null ? world.dice.micros(20, 20_000) : laid.nanos;
        world.tell(() -> "  " + name + " loses the core of " + running + " for " + nanos / 1000 + " µs");
        pause(nanos);
    }

    @Override
    public long nanoTime() {
        mayBePreempted();
        return originNanos + world.time.now();
    }

    @Override
    public long randomLong() {
        return world.dice.any();
    }

    /** Apart from the dice, so that a salt changes no seed's course. */
    @Override
    public RandomGenerator secrets() {
        return new SplittableRandom(originNanos);
    }

    @Override
    public Runner newLoop(String thread, Loop.Turn turn, Consumer<Throwable> onFatal) {
        threads.add(thread);
        return new SeededLoop(this, thread, turn);
    }

    @Override
    public ExecutorService newExecutor(String thread, int count) {
        threads.add(thread);
        return new SeededExecutor(this, thread, count);
    }

    @Override
    public FairPool newFairPool(String thread, int count, int tasksPerTurn, Failures failures) {
        threads.add(thread);
        return new SeededPool(world, this, thread, failures);
    }

    @Override
    public void schedule(long afterNanos, Runnable task) {
        run("timer", afterNanos, task);
    }

    @Override
    public void pause(long nanos) {
        String thread = Objects.requireNonNull(running);
        suspend(resume -> run(thread, nanos, resume));
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        String thread = Objects.requireNonNull(running);
        if (!future.isDone())
            suspend(resume -> {
                var _ = future.whenComplete((_, _) -> run(thread, 0, resume));
            });
        return future.join();
    }

    private void suspend(Consumer<Runnable> plan) {
        boolean mayWait = mayWaitForDisk;
        String thread = running;
        running = null;
        world.time.suspend(plan);
        running = thread;
        mayWaitForDisk = mayWait;
    }

    /** The node would log a bug's exception and carry on. */
    @Override
    public <T> T until(long deadlineNanos, Supplier<T> work) {
        try {
            return TimeLimit.until(this::nanoTime, deadlineNanos, () -> {}, work);
        } catch (OutOfTimeException | UnavailableException | InvalidRequestException | IndexClosedException expected) {
            throw expected;
        } catch (RuntimeException bug) {
            fail(bug);
            throw bug;
        }
    }

    @Override
    public <T> T briefly(Supplier<T> work) {
        return until(nanoTime() + (world.strikes(10) ? -1 : BRIEF_NANOS), work);
    }
}

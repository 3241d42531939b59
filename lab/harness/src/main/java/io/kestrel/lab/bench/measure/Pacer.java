package io.kestrel.lab.bench.measure;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Starts work at its intended time, whatever became of earlier work, all on one thread. Each task is told that time and
 * measures from it, so a late pacer makes waits longer, never shorter.
 */
public final class Pacer implements AutoCloseable {
    /** Sleeping for less would cost more in wake-ups than it gains in punctuality. */
    private static final long TICK_NANOS = 500_000;

    /** After this many, whatever else the thread has to do gets its turn. Enough for a backlog to share messages. */
    private static final int TASKS_PER_TURN = 2_048;

    /** A longer gap is drawn again from there, or one drawn at the foot of a ramp could outlast the run. Arrivals have no memory. */
    private static final long LONGEST_DRAW_NANOS = 250_000_000;

    private final ScheduledExecutorService executor;
    private final SplittableRandom random;
    private final boolean sparse;

    private final TimerWheel timers = new TimerWheel(System.nanoTime());
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private volatile @Nullable Thread thread;
    private volatile @Nullable Long endNanos;
    private volatile long lateNanos;

    /** With a thread of its own. */
    public Pacer(String name, SplittableRandom random) {
        this(
                Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name(name).daemon().factory()),
                random,
                false);
        finished.whenComplete((_, _) -> executor.shutdown());
    }

    private Pacer(ScheduledExecutorService executor, SplittableRandom random, boolean sparse) {
        this.executor = executor;
        this.random = random;
        this.sparse = sparse;
        if (!sparse) executor.execute(this::turn);
    }

    /** On a client's event loop, where a server's requests would arrive. It must be closed before the loop is. */
    public static Pacer on(ScheduledExecutorService loop, SplittableRandom random) {
        return new Pacer(loop, random, false);
    }

    /** For a few tasks a second. It does not tick, so that hundreds of them can share a machine. */
    public static Pacer sparseOn(ScheduledExecutorService loop, SplittableRandom random) {
        return new Pacer(loop, random, true);
    }

    /** Only for tasks, which all run on the pacer's thread. */
    public SplittableRandom random() {
        return random;
    }

    /** Runs {@code task} once, at a time of {@link System#nanoTime}. Any thread may call this. */
    public void at(long dueNanos, LongConsumer task) {
        add(new TimerWheel.Entry(dueNanos, task));
    }

    /** Runs {@code task} from now on as independent arrivals (a Poisson process) at a positive rate that may vary. */
    public void repeat(LongToDoubleFunction perSecondAt, LongConsumer task) {
        add(new TimerWheel.Entry(System.nanoTime(), task, perSecondAt));
    }

    /** Runs {@code work} on the pacer's thread as soon as it can. That is the cheap way to plan many tasks. */
    public void execute(Runnable work) {
        executor.execute(() -> guarded(work));
    }

    /** Whether it is this far behind with its tasks. */
    public boolean isLateBy(Duration time) {
        return lateNanos >= time.toNanos();
    }

    /** Runs whatever is overdue, drops the rest, and rethrows the failure of a task if there was one. */
    @Override
    public void close() {
        if (endNanos == null) endNanos = System.nanoTime();
        if (sparse) executor.schedule(() -> finished.complete(null), 0, TimeUnit.NANOSECONDS);
        finished.join();
    }

    public static void sleepUntil(long nanos) {
        for (long left = nanos - System.nanoTime(); left > 0; left = nanos - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }

    public static void sleep(Duration time) {
        sleepUntil(System.nanoTime() + time.toNanos());
    }

    /** Whether {@code condition} came true within {@code timeout}. */
    public static boolean await(BooleanSupplier condition, Duration timeout) {
        long deadline = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) return false;
            sleep(Duration.ofMillis(5));
        }
        return true;
    }

    private void add(TimerWheel.Entry entry) {
        if (sparse)
            executor.schedule(
                    () -> guarded(() -> run(entry)), entry.dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        else if (Thread.currentThread().equals(thread)) timers.add(entry);
        else execute(() -> timers.add(entry));
    }

    private void run(TimerWheel.Entry entry) {
        entry.task.accept(entry.dueNanos);
        if (entry.perSecondAt != null) planNext(entry.dueNanos, entry.task, entry.perSecondAt);
    }

    private void planNext(long fromNanos, LongConsumer task, LongToDoubleFunction perSecondAt) {
        long gapNanos = Math.round(random.nextExponential() * 1e9 / perSecondAt.applyAsDouble(fromNanos));
        if (gapNanos <= LONGEST_DRAW_NANOS) add(new TimerWheel.Entry(fromNanos + gapNanos, task, perSecondAt));
        else at(fromNanos + LONGEST_DRAW_NANOS, later -> planNext(later, task, perSecondAt));
    }

    private void turn() {
        guarded(this::runDue);
    }

    private void runDue() {
        if (thread == null) thread = Thread.currentThread();

        Long end = endNanos;
        long nowNanos = end == null ? System.nanoTime() : end;
        for (int i = 0; i < TASKS_PER_TURN; i++) {
            TimerWheel.Entry due = timers.takeDue(nowNanos);
            if (i == 0) lateNanos = due == null ? 0 : nowNanos - due.dueNanos;
            if (due == null) {
                if (end != null) finished.complete(null);
                else executor.schedule(this::turn, nowNanos + TICK_NANOS - System.nanoTime(), TimeUnit.NANOSECONDS);
                return;
            }
            run(due);
        }
        executor.execute(this::turn);
    }

    private void guarded(Runnable work) {
        try {
            if (!finished.isDone()) work.run();
        } catch (RuntimeException | Error e) {
            finished.completeExceptionally(e);
        }
    }
}

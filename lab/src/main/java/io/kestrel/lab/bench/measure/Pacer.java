package io.kestrel.lab.bench.measure;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * One thread that starts work at its intended time, whatever became of earlier work. Each task is told that time and
 * measures from it, so a late pacer makes waits longer, never shorter.
 */
public final class Pacer implements AutoCloseable {
    /** Sleeping for less would cost more in wake-ups than it gains in punctuality. */
    private static final long TICK_NANOS = 200_000;

    private record Timed(long dueNanos, LongConsumer task) implements Comparable<Timed> {
        @Override
        public int compareTo(Timed other) {
            return Long.signum(dueNanos - other.dueNanos);
        }
    }

    private final Queue<Timed> inbox = new ConcurrentLinkedQueue<>();
    private final PriorityQueue<Timed> agenda = new PriorityQueue<>();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private final SplittableRandom random;
    private volatile @Nullable Long endNanos;

    private final Thread thread;
    private final boolean sparse;

    public Pacer(String name, SplittableRandom random) {
        this(name, random, false);
    }

    private Pacer(String name, SplittableRandom random, boolean sparse) {
        this.random = random;
        this.sparse = sparse;
        thread = Thread.ofPlatform().name(name).daemon().unstarted(this::run);
        thread.start();
    }

    /** For a few tasks a second. It sleeps until the next is due, so that hundreds of them can share a machine. */
    public static Pacer sparse(String name, SplittableRandom random) {
        return new Pacer(name, random, true);
    }

    /** Only for tasks, which all run on the pacer's thread. */
    public SplittableRandom random() {
        return random;
    }

    /** Runs {@code task} once, at a time of {@link System#nanoTime}. Any thread may call this. */
    public void at(long dueNanos, LongConsumer task) {
        inbox.add(new Timed(dueNanos, task));
        if (sparse) LockSupport.unpark(thread);
    }

    /** Runs {@code task} from now on as independent arrivals (a Poisson process) at a positive rate that may vary. */
    public void repeat(LongToDoubleFunction perSecondAt, LongConsumer task) {
        at(System.nanoTime(), new LongConsumer() {
            @Override
            public void accept(long dueNanos) {
                task.accept(dueNanos);
                long gapNanos = Math.round(random.nextExponential() * 1e9 / perSecondAt.applyAsDouble(dueNanos));
                agenda.add(new Timed(dueNanos + gapNanos, this));
            }
        });
    }

    /** Runs whatever is overdue, drops the rest, and rethrows the failure of a task if there was one. */
    @Override
    public void close() {
        if (endNanos == null) endNanos = System.nanoTime();
        LockSupport.unpark(thread);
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

    /** Whether {@code condition} came true within {@code patience}. */
    public static boolean await(BooleanSupplier condition, Duration patience) {
        long deadline = System.nanoTime() + patience.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) return false;
            sleep(Duration.ofMillis(5));
        }
        return true;
    }

    private void run() {
        try {
            while (true) {
                long now = System.nanoTime();
                Long end = endNanos;
                runDue(end == null ? now : end);
                if (end != null) break;
                if (!sparse) sleepUntil(now + TICK_NANOS);
                else if (inbox.isEmpty() && endNanos == null)
                    LockSupport.parkNanos(
                            agenda.isEmpty() ? Long.MAX_VALUE : agenda.element().dueNanos - System.nanoTime());
            }
            finished.complete(null);
        } catch (RuntimeException | Error e) {
            finished.completeExceptionally(e);
        }
    }

    private void runDue(long nowNanos) {
        for (Timed added = inbox.poll(); added != null; added = inbox.poll()) agenda.add(added);
        while (!agenda.isEmpty() && agenda.element().dueNanos - nowNanos <= 0) {
            Timed next = agenda.remove();
            next.task.accept(next.dueNanos);
        }
    }
}

package io.kestrel.client.flow;

import io.kestrel.model.AppendResult.Unknown;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Ends the wait for calls whose loop has not kept their deadlines, because it is starved or held up by a callback. The JDK's
 * timer sweeps them, four times in a period of grace, for as long as there are any. Any thread may use it.
 */
public final class Backstop {
    /** The loop gets this long to give its better answer. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final Executor TIMER =
            CompletableFuture.delayedExecutor(GRACE_NANOS / 4, TimeUnit.NANOSECONDS, Runnable::run);
    private static final Unknown HELD_UP = new Unknown("the deadline passed while the client's own thread was busy");

    /** The answer may take further tasks, as a long read does. */
    private record Watched(Task task, Future<?> answer) {}

    private final Queue<Watched> watched = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean sweepIsDue = new AtomicBoolean();
    private final Runnable sweep = this::sweep;

    public void watch(Task task, Future<?> answer) {
        watched.add(new Watched(task, answer));
        sweepLater();
    }

    private void sweepLater() {
        if (!sweepIsDue.get() && !sweepIsDue.getAndSet(true)) TIMER.execute(sweep);
    }

    private void sweep() {
        long nowNanos = System.nanoTime();
        watched.removeIf(each -> {
            if (!each.answer.isDone() && nowNanos - each.task.deadlineNanos >= GRACE_NANOS) {
                each.task.done = true;
                each.task.answerInDoubt(HELD_UP);
            }
            return each.answer.isDone();
        });
        sweepIsDue.set(false);
        if (!watched.isEmpty()) sweepLater();
    }
}

package io.kestrel.node.work;

import io.kestrel.log.io.Disk;
import io.kestrel.log.io.ShortSlices;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * A thread that owns some state and does a little work each turn. It is never interrupted, because an interrupt closes
 * any file that the thread is reading, for every other reader too.
 */
public final class Loop implements Runner {
    /** Returned by a turn that has more to do at once. */
    public static final long AGAIN = 0;

    /** Returned by a turn that found nothing to do. */
    public static final long UNTIL_SIGNALLED = -1;

    public interface Turn {
        /** @return {@link #AGAIN}, {@link #UNTIL_SIGNALLED}, or nanoseconds to rest, during which signals cost nothing */
        long run();
    }

    private final Thread thread;
    private final Turn turn;
    private final Consumer<Throwable> onFatal;
    private volatile boolean signalled;
    private volatile boolean listening;
    private volatile boolean closed;

    public Loop(String name, Turn turn, Consumer<Throwable> onFatal) {
        this(name, turn, onFatal, UnaryOperator.identity());
    }

    private Loop(String name, Turn turn, Consumer<Throwable> onFatal, UnaryOperator<Runnable> around) {
        this.turn = turn;
        this.onFatal = onFatal;
        this.thread = Thread.ofPlatform().name("kestrel-" + name).daemon().unstarted(around.apply(this::run));
    }

    /** One that appends wait for. It has {@link ShortSlices}. */
    public static Loop urgent(String name, Turn turn, Consumer<Throwable> onFatal) {
        return new Loop(name, turn, onFatal, Loop::urgently);
    }

    static Runnable urgently(Runnable wholeThread) {
        return () -> {
            ShortSlices.forThisThreadAlone();
            wholeThread.run();
        };
    }

    @Override
    public void start() {
        thread.start();
    }

    @Override
    public void signal() {
        if (signalled) return;
        signalled = true;
        if (listening) LockSupport.unpark(thread);
    }

    @Override
    public void wake() {
        signalled = true;
        LockSupport.unpark(thread);
    }

    @Override
    public long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
    }

    private void run() {
        try {
            while (!closed) {
                signalled = false;
                long restNanos = turn.run();
                if (restNanos == UNTIL_SIGNALLED) awaitSignal();
                else if (restNanos > 0) LockSupport.parkNanos(restNanos);
            }
        } catch (RuntimeException | Error failure) {
            // Closing pulls things from under a turn. But the node may go on, with another loop on the same disk.
            if (!closed || Disk.hasFailed(failure)) onFatal.accept(failure);
        }
    }

    private void awaitSignal() {
        listening = true;
        while (!signalled && !closed) LockSupport.park();
        listening = false;
    }

    @Override
    public void close() {
        closeWithin(Duration.ofSeconds(5));
    }

    /** A turn that takes longer is left to end by itself. */
    public void closeWithin(Duration limit) {
        closed = true;
        LockSupport.unpark(thread);
        if (!thread.isAlive() || thread.equals(Thread.currentThread())) return;
        try {
            thread.join(limit);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}

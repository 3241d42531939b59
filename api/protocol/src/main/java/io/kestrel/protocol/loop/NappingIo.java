package io.kestrel.protocol.loop;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes a busy event loop nap and poll, instead of being woken by its sockets. Linux tends to run a woken thread on its
 * waker's core, and to leave one that never sleeps where it is. So loops that talk to each other end up sharing one core, for
 * a tenth of a second at a time, while other cores are idle. A thread that a timer wakes gets an idle core.
 *
 * <p>A loop with little to do is woken as usual, so a lone call never waits for a nap. See journal/tail-latency.md.
 */
public final class NappingIo implements IoHandler {
    /** A busy loop looks at its sockets this often, if it has nothing else to do. */
    private static final long BEAT_NANOS = 700_000;

    /** Having run for this long, it takes the shortest nap that there is, even if it has work. */
    private static final long STINT_NANOS = 500_000;

    /** It is busy if a socket is ready, or another thread has a task for it, this often, on average. */
    private static final long BUSY_GAP_NANOS = 250_000;

    private static final long REVIEW_NANOS = 10_000_000;

    private static final IoHandlerContext WITHOUT_WAITING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return 0;
        }
    };

    private final IoHandler io;
    private long wokeNanos = System.nanoTime();
    private long reviewedNanos = wokeNanos;
    private long readySinceReview;
    private final AtomicInteger tasksSinceReview = new AtomicInteger();
    private boolean busy;

    private NappingIo(IoHandler io) {
        this.io = io;
    }

    public static IoHandlerFactory around(IoHandlerFactory factory) {
        return executor -> new NappingIo(factory.newHandler(executor));
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNanos = System.nanoTime();
        review(nowNanos);
        long awakeNanos = nowNanos - wokeNanos;
        if (busy && (context.canBlock() || awakeNanos > STINT_NANOS)) {
            LockSupport.parkNanos(Math.max(1, BEAT_NANOS - awakeNanos));
            wokeNanos = System.nanoTime();
        }
        int ready = io.run(busy ? WITHOUT_WAITING : context);
        readySinceReview += ready;
        return ready;
    }

    private void review(long nowNanos) {
        if (nowNanos - reviewedNanos < REVIEW_NANOS) return;
        busy = (readySinceReview + tasksSinceReview.getAndSet(0)) * BUSY_GAP_NANOS > nowNanos - reviewedNanos;
        readySinceReview = 0;
        reviewedNanos = nowNanos;
    }

    @Override
    public void initialize() {
        io.initialize();
    }

    @Override
    public void prepareToDestroy() {
        io.prepareToDestroy();
    }

    @Override
    public void destroy() {
        io.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return io.register(handle);
    }

    @Override
    public void wakeup() {
        tasksSinceReview.incrementAndGet();
        io.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return io.isCompatible(handleType);
    }
}

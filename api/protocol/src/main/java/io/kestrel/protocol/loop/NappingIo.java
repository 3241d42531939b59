package io.kestrel.protocol.loop;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * Makes a busy event loop work in ticks: it naps, and then takes all that has arrived in one pass. Nobody pays to wake it, and
 * what one connection sent or is sent in a tick shares a system call. Linux also gives a thread that a timer wakes an idle core,
 * whereas loops that wake each other end up sharing one.
 *
 * <p>A loop naps only while its passes find several things to do. Otherwise it blocks and is woken at once, so a lone caller never
 * waits for a tick, however fast it calls. See journal/ticks.md.
 */
public final class NappingIo implements IoHandler {
    /** A purchase waits half a tick at each of six hand-overs. The kernel's timer slack adds 50 µs. */
    private static final long TICK_NANOS = 400_000;

    /** A lone call can cause so many: a task, and the event that wakes the loop for it. */
    private static final int EVENTS_OF_ONE_CALL = 2;

    /** So that a chance meeting of two calls starts no naps, and a few empty ticks end them. */
    private static final int SURPLUS_TO_NAP = 4;

    private static final int MOST_SURPLUS = 16;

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

    private final ThreadAwareExecutor loop;
    private final IoHandler io;
    private final LongConsumer nap;
    private final AtomicInteger tasksFromOutside = new AtomicInteger();
    private long wokeNanos = System.nanoTime();
    /** How many more events the latest passes found than lone calls would have caused. */
    private int surplus;

    NappingIo(ThreadAwareExecutor loop, IoHandlerFactory factory, LongConsumer nap) {
        this.loop = loop;
        this.io = factory.newHandler(loop);
        this.nap = nap;
    }

    public static IoHandlerFactory around(IoHandlerFactory factory) {
        return executor -> new NappingIo(executor, factory, LockSupport::parkNanos);
    }

    @Override
    public int run(IoHandlerContext context) {
        boolean busy = surplus >= SURPLUS_TO_NAP;
        boolean waits = context.canBlock();
        if (busy) {
            Tick tick = Tick.ofThisThread();
            long nowNanos = System.nanoTime();
            long leftNanos = TICK_NANOS + tick.stretchNanos() - (nowNanos - wokeNanos);
            // Even a loop that has work takes the shortest nap now and then, or Linux would never move it to a free
            // core.
            waits |= leftNanos < -TICK_NANOS;
            if (waits) {
                nap.accept(Math.max(1, leftNanos));
                wokeNanos = System.nanoTime();
                tick.napped(Math.max(1, leftNanos), wokeNanos - nowNanos);
            }
        }
        int ready = io.run(busy ? WITHOUT_WAITING : context);
        int events = ready + tasksFromOutside.getAndSet(0);
        int expected = waits || !busy ? EVENTS_OF_ONE_CALL : 0;
        surplus = Math.max(0, Math.min(MOST_SURPLUS, surplus + events - expected));
        return ready;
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
        if (loop.isExecutorThread(Thread.currentThread())) return;
        tasksFromOutside.incrementAndGet();
        io.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return io.isCompatible(handleType);
    }
}

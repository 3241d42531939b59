package io.kestrel.gateway.grpc;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;

/** Gathers a round's live deliveries for one event loop, and hands them over as one task. */
final class DeliveryRound implements Executor {
    private static final FastThreadLocal<DeliveryRound> OF_THIS_LOOP = new FastThreadLocal<>();

    private final Executor loop;
    private final AtomicInteger unfinished = new AtomicInteger();
    private List<Runnable> tasks = new ArrayList<>();

    private DeliveryRound(Executor loop) {
        this.loop = loop;
    }

    /** To be called on the loop. */
    static DeliveryRound of(Executor loop) {
        if (!OF_THIS_LOOP.isSet()) OF_THIS_LOOP.set(new DeliveryRound(loop));
        return OF_THIS_LOOP.get();
    }

    /** The task must not throw, or those after it would be lost. */
    @Override
    public synchronized void execute(Runnable task) {
        tasks.add(task);
    }

    /** Whether the loop has yet to finish a round that it was given. */
    boolean awaitsTheLoop() {
        return unfinished.get() > 0;
    }

    /** What it has gathered runs before anything that the loop is given later, and what it gathers later runs after that. */
    synchronized void flush() {
        if (tasks.isEmpty()) return;
        List<Runnable> round = tasks;
        tasks = new ArrayList<>(round.size());
        unfinished.incrementAndGet();
        try {
            loop.execute(() -> {
                try {
                    round.forEach(Runnable::run);
                } finally {
                    unfinished.decrementAndGet();
                }
            });
        } catch (RejectedExecutionException stopped) {
            // The gateway has closed, and its connections with it.
        }
    }
}

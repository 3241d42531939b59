package io.kestrel.node.work;

import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.log.io.PageLoad;
import io.kestrel.node.api.Caller;
import io.kestrel.node.work.ColdLookUps.Request;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * One thread of {@link ColdLookUps}. In each turn it collects the pages of one batch of requests, asks the disk for those of the
 * next, as far as the disk's budget of reads allows, and finishes the first batch meanwhile.
 */
final class ColdLoop implements AutoCloseable {
    static final int BATCH = 16;
    /** A request learns of its missing pages one at a time, and begins again after each. */
    static final int MOST_LOADS_OF_A_REQUEST = 8;

    /** About as long as a read takes. Meanwhile the next batch gathers. */
    private static final long REST_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    private static final long HUNG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long NOT_READING = 0;

    /** Whoever takes the request out goes on with it: the loop, or the sweep of deadlines. */
    private record Waiter(AtomicReference<@Nullable Request> request, Caller hurried, PageLoad load, int number)
            implements Deadlines.Watched {
        @Override
        public boolean isOver(long nowNanos) {
            if (nowNanos - hurried.deadlineNanos() >= 0) leaveToPool();
            return request.get() == null;
        }

        void leaveToPool() {
            if (!(request.getAndSet(null) instanceof Request taken)) return;
            taken.goToPool(hurried);
            hurried.charge().release();
        }
    }

    /** The memory account bounds it. */
    private final Queue<Waiter> inbox = new MpscUnboundedArrayQueue<>(1024);
    /** In the order of the clients' turns. No queue is empty. */
    private final SequencedMap<Long, Queue<Waiter>> byClient = new LinkedHashMap<>();
    /** Those that have had their turn, and need a further page or a slot for their read. They go first, or that turn might be wasted. */
    private final List<Waiter> begun = new ArrayList<>();

    private final AtomicInteger backlog = new AtomicInteger();
    private final Deadlines deadlines;
    private final Runner loop;
    private List<Waiter> started = List.of();
    /** One for each that has been started. */
    private final List<Runnable> reservations = new ArrayList<>(BATCH);

    private volatile long readingSinceNanos = NOT_READING;

    ColdLoop(int number, Deadlines deadlines, Consumer<Throwable> onFatal) {
        this.deadlines = deadlines;
        this.loop = deadlines.env().newLoop("cold-" + number, this::turn, onFatal);
        loop.start();
    }

    void add(Request request, Caller hurried, PageLoad load) {
        backlog.incrementAndGet();
        inbox.add(waiter(request, hurried, load, 1));
        loop.signal();
    }

    /** How many requests are in no batch yet. */
    int backlog() {
        return backlog.get();
    }

    boolean isHung() {
        long beganNanos = readingSinceNanos;
        return beganNanos != NOT_READING && deadlines.env().nanoTime() - beganNanos > HUNG_NANOS;
    }

    private Waiter waiter(Request request, Caller hurried, PageLoad load, int number) {
        hurried.charge().retain();
        var waiter = new Waiter(new AtomicReference<>(request), hurried, load, number);
        deadlines.watch(waiter);
        return waiter;
    }

    private long turn() {
        while (inbox.poll() instanceof Waiter waiter)
            byClient.computeIfAbsent(waiter.hurried.client(), _ -> new ArrayDeque<>(2))
                    .add(waiter);

        List<Waiter> earlier = started;
        readingSinceNanos = deadlines.env().nanoTime() | 1;
        // Once the last has come the others mostly have, so the thread sleeps only once.
        earlier.reversed().forEach(ColdLoop::finishLoad);
        reservations.forEach(Runnable::run);
        reservations.clear();
        boolean diskIsFull = !startWithinBudget(nextBatch());
        readingSinceNanos = NOT_READING;
        earlier.forEach(this::resume);

        if (diskIsFull) return REST_NANOS;
        if (started.size() == BATCH) return Loop.AGAIN;
        if (started.isEmpty()) return begun.isEmpty() ? Loop.UNTIL_SIGNALLED : Loop.AGAIN;
        // A lone request waits only for its read.
        return started.size() + earlier.size() == 1 ? Loop.AGAIN : REST_NANOS;
    }

    /** Returns false if some must wait for the next turn. */
    private boolean startWithinBudget(List<Waiter> batch) {
        for (Waiter waiter : batch) {
            if (!(waiter.load.disk().tryReserve() instanceof Runnable reservation)) break;
            reservations.add(reservation);
            waiter.load.start();
        }
        started = batch.subList(0, reservations.size());
        begun.addAll(0, batch.subList(started.size(), batch.size()));
        return started.size() == batch.size();
    }

    private List<Waiter> nextBatch() {
        List<Waiter> batch = new ArrayList<>(BATCH);
        List<Waiter> first = begun.subList(0, Math.min(BATCH, begun.size()));
        for (Waiter waiter : first) {
            if (waiter.request.get() != null) batch.add(waiter);
        }
        first.clear();
        while (batch.size() < BATCH && byClient.pollFirstEntry() instanceof Map.Entry<Long, Queue<Waiter>> client) {
            Waiter waiter = client.getValue().remove();
            backlog.decrementAndGet();
            if (waiter.request.get() != null) batch.add(waiter);
            if (!client.getValue().isEmpty()) byClient.put(client.getKey(), client.getValue());
        }
        return batch;
    }

    private static void finishLoad(Waiter waiter) {
        try {
            waiter.load.finish();
        } catch (IOException _) {
            // A thread of the pool meets the same damage and reports it, or finds the file's successor.
            waiter.leaveToPool();
        }
    }

    private void resume(Waiter waiter) {
        if (!(waiter.request.getAndSet(null) instanceof Request request)) return;
        try {
            request.tryAgain();
        } catch (OutOfTimeException miss) {
            if (miss.missing() instanceof PageLoad next && waiter.number < MOST_LOADS_OF_A_REQUEST)
                begun.add(waiter(request, waiter.hurried, next, waiter.number + 1));
            else request.goToPool(waiter.hurried);
        } finally {
            waiter.hurried.charge().release();
        }
    }

    /** What still waits is left to the deadlines. */
    @Override
    public void close() {
        loop.close();
    }
}

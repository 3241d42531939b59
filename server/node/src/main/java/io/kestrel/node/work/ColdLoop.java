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
 * One thread of {@link ColdLookUps}. In each turn it asks the disk for the pages of one batch of requests, and finishes the batch
 * before, whose pages have come meanwhile.
 */
final class ColdLoop implements AutoCloseable {
    /** Two batches are under way at most. With more, the log's syncs would queue behind them. */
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
    /** Those that have had their turn, and need a further page. They go first, or that turn might be wasted. */
    private final List<Waiter> begun = new ArrayList<>();

    private final AtomicInteger backlog = new AtomicInteger();
    private final Deadlines deadlines;
    private final Runner loop;
    private List<Waiter> started = List.of();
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
        started = nextBatch();
        readingSinceNanos = deadlines.env().nanoTime() | 1;
        for (Waiter waiter : started) waiter.load.start();
        // Once the last has come the others mostly have, so the thread sleeps only once.
        earlier.reversed().forEach(ColdLoop::finishLoad);
        readingSinceNanos = NOT_READING;
        earlier.forEach(this::resume);

        if (started.size() == BATCH) return Loop.AGAIN;
        if (started.isEmpty()) return begun.isEmpty() ? Loop.UNTIL_SIGNALLED : Loop.AGAIN;
        // A lone request waits only for its read.
        return started.size() + earlier.size() == 1 ? Loop.AGAIN : REST_NANOS;
    }

    private List<Waiter> nextBatch() {
        List<Waiter> batch = new ArrayList<>(BATCH);
        batch.addAll(begun);
        begun.clear();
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

package io.kestrel.views;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Tells callers when the live version has reached their positions. Other processes own partitions too, so it asks the database:
 * one query at a time however many wait, and none while nobody does.
 */
final class PositionWatcher {
    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration POLL_AFTER_FAILURE = Duration.ofMillis(250);

    /** A partition of another history counts as being at the start. */
    private static final String LIVE_POSITION = """
            SELECT COALESCE(MIN(CASE WHEN c.history_id = ? THEN c.log_position ELSE 0 END), 0)
            FROM kestrel_view_checkpoints c
            JOIN kestrel_view_versions v ON v.view_name = c.view_name AND v.view_version = c.view_version
            WHERE v.view_name = ? AND v.stage = 'LIVE'""";

    private record Waiter(Position wanted, CompletableFuture<Position> future) {}

    private final View view;
    private final KestrelClient client;
    private final Database database;
    private final Set<Waiter> waiting = ConcurrentHashMap.newKeySet();
    private final Thread thread;
    private volatile boolean closed;

    PositionWatcher(View view, KestrelClient client, Database database) {
        this.view = view;
        this.client = client;
        this.database = database;
        this.thread = new Thread(this::run, "kestrel-view-" + view.name() + "-watcher");
        thread.setDaemon(true);
    }

    void start() {
        thread.start();
    }

    CompletableFuture<Position> reached(Position position) {
        CompletableFuture<Position> future = new CompletableFuture<>();
        Waiter waiter = new Waiter(position, future);
        waiting.add(waiter);
        future.whenComplete((reached, failure) -> waiting.remove(waiter));
        if (closed) cancelAll();
        else LockSupport.unpark(thread);
        return future;
    }

    /** A partition of this process has moved, so it is worth looking now. */
    void committed() {
        if (!waiting.isEmpty()) LockSupport.unpark(thread);
    }

    void close() {
        closed = true;
        LockSupport.unpark(thread);
        cancelAll();
    }

    void awaitEnd(long deadlineNanos) throws InterruptedException {
        // A caller may close the view as soon as it is told of its position, and so on this very thread.
        if (!Thread.currentThread().equals(thread)) NANOSECONDS.timedJoin(thread, deadlineNanos - System.nanoTime());
    }

    private void run() {
        while (!closed) {
            if (waiting.isEmpty()) {
                LockSupport.park();
                continue;
            }
            try {
                answerThoseReached();
                LockSupport.parkNanos(POLL.toNanos());
            } catch (Exception e) {
                // The status reports the database's trouble. Callers wait until their own timeouts.
                LockSupport.parkNanos(POLL_AFTER_FAILURE.toNanos());
            }
        }
    }

    private void answerThoseReached() throws Exception {
        Optional<UUID> history = client.history();
        if (history.isEmpty()) return;
        Position reached = database.reading(sql -> sql.query(
                        LIVE_POSITION,
                        row -> Position.of(row.getLong(1)),
                        history.get().toString(),
                        view.name())
                .get(0));
        for (Waiter waiter : waiting) {
            try {
                Optional<Position> wanted = client.positionOf(waiter.wanted());
                // If the client has moved on meanwhile, the two positions are of different histories.
                if (wanted.isPresent() && !wanted.get().isAfter(reached) && history.equals(client.history()))
                    waiter.future().complete(client.positionIn(history.get(), reached));
            } catch (InvalidRequestException lost) {
                waiter.future().completeExceptionally(lost);
            }
        }
    }

    private void cancelAll() {
        for (Waiter waiter : waiting)
            waiter.future().completeExceptionally(new CancellationException(view + " was closed"));
    }
}

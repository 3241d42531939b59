package io.kestrel.views;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.ViewReport;
import io.kestrel.views.SwitchOver.Result;
import io.kestrel.views.Versions.Stage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One instance of a view, which works on daemon threads until it is closed. Any thread may use it. Close it before its client
 * and its database.
 */
public final class RunningView implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RunningView.class);
    private static final Duration LONGEST_TICK = Duration.ofMillis(500);
    private static final Duration LONGEST_CLOSE = Duration.ofSeconds(10);

    private final View view;
    private final KestrelClient client;
    private final String instance =
            UUID.randomUUID().toString().replace("-", "").substring(0, 12);
    private final Database database;
    private final Monitor monitor;
    private final Coordinator coordinator;
    private final PositionWatcher watcher;
    private final ScheduledExecutorService timers;
    private volatile boolean closed;
    private volatile @Nullable String whyNotLive;
    private volatile @Nullable Position headATickAgo;

    private RunningView(View view, KestrelClient client, DataSource source) throws Exception {
        this.view = view;
        this.client = client;
        database = new Database(source, view.name(), instance);
        Leases leases = new Leases(view, database.dialect(), instance);
        Schema.ensure(database);
        register(view, database);
        monitor = new Monitor(view, client, database, leases);
        watcher = new PositionWatcher(view, client, database);
        coordinator = new Coordinator(view, client, database, leases, watcher::committed);
        // A thread for each task, so that neither a silent cluster nor a switch-over delays the lease.
        timers = Executors.newScheduledThreadPool(3, task -> {
            Thread thread = new Thread(task, "kestrel-view-" + view.name() + "-timer");
            thread.setDaemon(true);
            return thread;
        });
    }

    private static void register(View view, Database database) throws Exception {
        database.schemaChange(sql -> {
            new Versions(view, database.dialect()).register(sql);
            return true;
        });
        Tables.mendFences(view, database);
    }

    static RunningView start(View view, KestrelClient client, DataSource source) {
        RunningView running = attempt("start " + view, () -> new RunningView(view, client, source));
        if (running.monitor.stage() == Stage.RETIRED)
            LOG.warn("{} will not run, because a later version has replaced it", view);
        running.watcher.start();
        running.timers.execute(() -> {
            running.monitor.refresh();
            running.repeat(running::keepLease, true);
            running.repeat(running::observe, false);
            running.repeat(running::switchOverIfDue, false);
        });
        return running;
    }

    public View view() {
        return view;
    }

    /** This instance's random id, which the partitions that it owns show. */
    public String instance() {
        return instance;
    }

    /** It makes no call, and is about half a second old at most while the database and the cluster answer. */
    public ViewStatus status() {
        return monitor.status(coordinator.trouble().or(() -> Optional.ofNullable(whyNotLive)));
    }

    /**
     * Waits until readers of the view's tables see every event up to {@code position} that is not parked, whichever instance
     * and version applied it. This is how a caller reads its own write. Returns false if the time ran out first.
     *
     * @param position a cursor, or a position as a client has handed it out
     * @throws CancellationException if the view is closed
     * @throws ViewException if a restore or a vouch has lost that position
     */
    public boolean await(Position position, Duration timeout) throws InterruptedException {
        CompletableFuture<Position> reached = reached(position);
        try {
            reached.get(timeout.toNanos(), NANOSECONDS);
            return true;
        } catch (TimeoutException e) {
            return false;
        } catch (ExecutionException e) {
            throw new ViewException("Could not wait for " + view, e);
        } finally {
            reached.cancel(false);
        }
    }

    /**
     * As {@link #await}, without blocking. The future gives the position that the view had reached, and completes on a thread
     * that must not be blocked. Cancel it, or give it {@code orTimeout}, to stop waiting.
     */
    public CompletableFuture<Position> reached(Position position) {
        return watcher.reached(position);
    }

    /** This version's parked events, oldest first. */
    public List<ParkedEvent> parked() {
        return attempt(
                "list the parked events of " + view,
                new ParkedRetry(view, client, database, coordinator.retries())::list);
    }

    /**
     * Tries each parked event once, oldest first, and waits for that. Those that fail stay parked, with the later ones of
     * their tags. Returns how many were applied. It takes no part in any transaction that the caller is in.
     */
    public int retryParked() {
        // Frameworks bind transactions to threads. On the caller's, the handler would meet one that is not the view's.
        FutureTask<Integer> retry = new FutureTask<>(() -> attempt(
                "retry the parked events of " + view,
                new ParkedRetry(view, client, database, coordinator.retries())::retryAll));
        Thread thread = new Thread(retry, "kestrel-view-" + view.name() + "-retry");
        thread.setDaemon(true);
        thread.start();
        return attempt("wait for the retry of " + view, () -> {
            try {
                return retry.get();
            } catch (ExecutionException e) {
                if (e.getCause() instanceof Error error) throw error;
                throw e.getCause() instanceof ViewException explained ? explained : e;
            }
        });
    }

    /**
     * Gives up a parked event for good. Those behind it stay parked until {@link #retryParked}. Returns false if none is parked
     * at that position. Like a retry, it throws if the partition stays busy for two seconds, and may then be repeated.
     */
    public boolean discardParked(Position position) {
        return attempt(
                "discard an event of " + view,
                () -> new ParkedRetry(view, client, database, coordinator.retries()).discard(position));
    }

    /** Makes this version live once it has caught up, even if it has parked events. Returns false if the time ran out first. */
    public boolean switchOver(Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        return attempt("switch over to " + view, () -> {
            Position head = client.read(Read.of()).head();
            while (new SwitchOver(view, database).attempt(client.history().orElseThrow(), head, true) != Result.LIVE) {
                if (System.nanoTime() - deadlineNanos > 0) return false;
                MILLISECONDS.sleep(tickMillis());
            }
            monitor.refresh();
            return true;
        });
    }

    /** Drops the tables and checkpoints of the versions that have been replaced, and returns their numbers. */
    public List<Integer> dropRetired() {
        Versions versions = new Versions(view, database.dialect());
        return attempt("drop the retired versions of " + view, () -> database.schemaChange(versions::dropRetired));
    }

    /** Lets transactions that are under way finish, for up to ten seconds, and hands its partitions to the other instances. */
    @Override
    public void close() {
        if (closed) return;
        // A thread that was told to stop often closes things next. Its interrupt would cut the waits short.
        boolean interrupted = Thread.interrupted();
        long deadlineNanos = System.nanoTime() + LONGEST_CLOSE.toNanos();
        timers.shutdown();
        watcher.close();
        try {
            coordinator.close(deadlineNanos);
            // The caller may close the database next, even if another thread began to close the view.
            timers.awaitTermination(deadlineNanos - System.nanoTime(), NANOSECONDS);
            watcher.awaitEnd(deadlineNanos);
        } catch (InterruptedException e) {
            interrupted = true;
        }
        closed = true;
        if (interrupted) Thread.currentThread().interrupt();
    }

    private void keepLease() {
        boolean mayRun = monitor.stage() != Stage.RETIRED && !monitor.hasAnotherHistory();
        if (!mayRun) coordinator.stopWorkers();
        // An instance that is cut off lets its lease run out, but keeps its workers: perhaps no other can do better.
        coordinator.tick(
                mayRun && monitor.hearsTheCluster() ? Lineage.of(client).orElse(null) : null);
    }

    /** One instance reports for all. A view that cannot run has no owner, so then each does. */
    private void observe() {
        monitor.refresh();
        if (monitor.mayBeUnknown() && attempt("register " + view, this::registerIfMissing)) monitor.refresh();
        ViewStatus status = status();
        if (status.state() == ViewStatus.State.RETIRED || status.state() == ViewStatus.State.STARTING) return;
        if (!coordinator.ownsFirstPartition() && status.instances() > 0) return;
        client.withTimeout(view.lease())
                .admin()
                .reportView(new ViewReport(
                        status.name(),
                        status.version(),
                        ViewReport.State.valueOf(status.state().name()),
                        status.position(),
                        status.lagEvents(),
                        status.lagTime().toMillis(),
                        status.instances(),
                        status.parked(),
                        status.problem() == null ? "" : status.problem()));
    }

    private boolean registerIfMissing() throws Exception {
        Schema.ensure(database);
        if (!database.reading(new Versions(view, database.dialect())::isMissing)) return false;
        LOG.warn("The database has gone back to before {}, which is being built again", view);
        register(view, database);
        return true;
    }

    private void switchOverIfDue() {
        ViewStatus status = monitor.status(Optional.empty());
        // On a busy log no view is ever at the present head.
        Position goal = headATickAgo;
        headATickAgo = monitor.hearsTheCluster() ? status.head() : null;
        whyNotLive = status.state() == ViewStatus.State.BUILDING && goal != null ? tryToGoLive(status, goal) : null;
    }

    /** Returns what prevents it, unless that is only a matter of catching up. */
    private @Nullable String tryToGoLive(ViewStatus status, Position goal) {
        if (!view.switchesByItself()) return null;
        if (status.parked() > 0)
            return "It will not go live by itself while it has parked events. Retry or discard them.";
        if (!coordinator.ownsFirstPartition()) return null;
        try {
            return switch (new SwitchOver(view, database)
                    .attempt(client.history().orElseThrow(), goal, false)) {
                case LIVE, BEHIND -> null;
                case OLDER_SNAPSHOT ->
                    "It waits for a long transaction or query of this database to end, whose snapshot would show it half built.";
            };
        } catch (Exception e) {
            String why = "It could not go live: " + Failures.describe(e);
            if (!why.equals(whyNotLive)) LOG.warn("{} will try to go live again", view, e);
            return why;
        }
    }

    private void repeat(Runnable task, boolean atOnce) {
        Runnable guarded = () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                // The executor would silently never run it again.
                LOG.error("{} met an unexpected failure", view, e);
            }
        };
        timers.scheduleWithFixedDelay(guarded, atOnce ? 0 : tickMillis(), tickMillis(), MILLISECONDS);
    }

    private long tickMillis() {
        return Math.min(view.lease().toMillis() / 10, LONGEST_TICK.toMillis());
    }

    private static <T> T attempt(String what, Callable<T> work) {
        try {
            return work.call();
        } catch (ViewException e) {
            throw e;
        } catch (Exception e) {
            if (e instanceof InterruptedException) Thread.currentThread().interrupt();
            throw new ViewException("Could not " + what, e);
        }
    }
}

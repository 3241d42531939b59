package io.kestrel.views;

import static java.util.stream.Collectors.toCollection;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Position;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this instance's lease, and runs a worker for each partition that falls to it. Every instance works out the same
 * assignment from the same leases, so there is no leader. While they disagree, the checkpoints let only one of them write.
 */
final class Coordinator {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

    private final View view;
    private final SharedFeeds feeds;
    private final Database database;
    private final Leases leases;
    private final Runnable onCommit;
    private final Map<Integer, PartitionWorker> workers = new ConcurrentHashMap<>();
    private final Set<Attempt> retries = ConcurrentHashMap.newKeySet();
    private volatile @Nullable String trouble;
    private volatile boolean ownsFirstPartition;
    private volatile boolean closed;

    /** How long a transaction may last. A hang cannot be told from slow work, so it doubles until that fits. */
    private Duration patience;

    /** So that a renewal that is under way cannot bring back a lease that was given up. */
    private final Object leaseLock = new Object();

    Coordinator(View view, KestrelClient client, Database database, Leases leases, Runnable onCommit) {
        this.view = view;
        this.feeds = new SharedFeeds(client, view.query());
        this.database = database;
        this.leases = leases;
        this.onCommit = onCommit;
        this.patience = view.lease().multipliedBy(2);
    }

    /** Starting from the name's hash spreads views of one partition over the instances. */
    static String assignee(String view, int partition, List<String> peers) {
        return peers.get(Math.floorMod((long) view.hashCode() + partition, peers.size()));
    }

    /**
     * Renews the lease, and starts and stops workers to match those who hold one. While a handler hangs it gives the lease up
     * instead, unless no other instance could take over and no other writer is kept waiting.
     *
     * @param lineage null while this instance may have no lease. It then only ends the transactions that hang.
     */
    void tick(@Nullable Lineage lineage) {
        abandonOverdueRetries();
        String found = null;
        try {
            List<Leases.Holder> live = database.autoCommitted(sql -> {
                boolean standsAside = hasOverdueWork() && (database.dialect().hasOneWriter() || hasPeers(sql));
                if (standsAside) abandonOverdueWork();
                synchronized (leaseLock) {
                    if (standsAside) leases.release(sql);
                    else if (!closed && lineage != null) leases.renew(sql);
                }
                return leases.live(sql);
            });
            Set<String> spared = live.stream().map(Leases.Holder::instance).collect(toCollection(HashSet::new));
            if (lineage == null) spared.add(leases.instance());
            else {
                stopWorkersWhoseCheckpointsHaveChanged(lineage.history());
                found = assign(leases.peers(live), lineage.history());
            }
            database.reading(sql -> endTransactionsExcept(sql, spared));
            int lost = database.endLostTransactions();
            if (lost > 0) LOG.warn("{} has ended {} transactions whose connections it had lost", view, lost);
            if (lineage != null) follow(lineage);
        } catch (Exception e) {
            found = Failures.describe(e);
            if (!found.equals(trouble)) LOG.warn("{} cannot renew its lease or take over: {}", view, found);
        }
        trouble = found;
    }

    /** Work that one instance should do for all falls to this one. */
    boolean ownsFirstPartition() {
        return ownsFirstPartition;
    }

    Optional<String> trouble() {
        return Optional.ofNullable(trouble);
    }

    synchronized void stopWorkers() {
        ownsFirstPartition = false;
        trouble = null;
        workers.values().forEach(PartitionWorker::stop);
    }

    /** Giving up the lease lets the others take over at once. */
    void close(long deadlineNanos) throws InterruptedException {
        synchronized (this) {
            closed = true;
            stopWorkers();
        }
        for (PartitionWorker worker : workers.values()) worker.awaitEnd(deadlineNanos);
        try {
            database.autoCommitted(sql -> {
                synchronized (leaseLock) {
                    leases.release(sql);
                }
                return true;
            });
        } catch (Exception e) {
            LOG.warn("{} could not give up its lease, which will run out instead: {}", view, Failures.describe(e));
        }
    }

    /** Until this is done, no worker of a later history can claim its partition. */
    private void follow(Lineage lineage) throws Exception {
        Checkpoints checkpoints = Checkpoints.of(view);
        if (database.reading(checkpoints::all).stream().noneMatch(row -> row.isOfAnotherHistoryThan(lineage.history())))
            return;
        database.transaction(sql -> {
            checkpoints.follow(sql, database.dialect(), lineage);
            return true;
        });
    }

    private boolean hasOverdueWork() {
        return workers.values().stream().anyMatch(worker -> worker.isOverdue(patience));
    }

    private boolean hasPeers(Sql sql) throws SQLException {
        return leases.peers(leases.live(sql)).stream().anyMatch(peer -> !peer.equals(leases.instance()));
    }

    /** The transactions of {@link ParkedRetry} that are under way. */
    Set<Attempt> retries() {
        return retries;
    }

    /** A retry keeps its partition's owner waiting, even if there is no other instance. */
    private void abandonOverdueRetries() {
        for (Attempt retry : retries) {
            if (retry.isAbandoned() || !retry.hasLasted(patience)) continue;
            retry.abandon("kestrel-view-" + view.name() + "-retry-rollback");
            LOG.warn("{} has spent over {} on the retry of a parked event, which stays parked", view, patience);
            patience = patience.multipliedBy(2);
        }
    }

    private void abandonOverdueWork() {
        boolean abandoned = false;
        for (PartitionWorker worker : workers.values()) abandoned |= worker.abandonAfter(patience);
        if (!abandoned) return;
        LOG.warn("{} has spent over {} on one transaction, and leaves its work to the others", view, patience);
        patience = patience.multipliedBy(2);
    }

    /**
     * Another instance has fenced it off, the database has gone back, or the log has a new history.
     * A worker would notice only at its next write. If the
     * partition is still this instance's, a new one claims it from where it really is.
     */
    private void stopWorkersWhoseCheckpointsHaveChanged(UUID history) throws Exception {
        // Noted first, so that the checkpoints must hold all of it.
        Map<Integer, Position> committed = new HashMap<>();
        workers.forEach((partition, worker) -> {
            if (worker.hasClaimed()) committed.put(partition, worker.position());
        });
        for (Checkpoints.Row row : database.reading(Checkpoints.of(view)::all)) {
            PartitionWorker worker = workers.get(row.partition());
            Position reached = committed.get(row.partition());
            if (worker == null || reached == null) continue;
            boolean isOwn = leases.instance().equals(row.owner()) && history.equals(row.history());
            if (!isOwn || reached.isAfter(row.position())) worker.stop();
        }
    }

    /** Returns the trouble of one of the workers, if any has some. */
    private synchronized @Nullable String assign(List<String> peers, UUID history) {
        if (closed) return null;
        String found = null;
        for (int partition = 0; partition < view.partitioning().count(); partition++) {
            boolean mine =
                    !peers.isEmpty() && assignee(view.name(), partition, peers).equals(leases.instance());
            if (partition == 0) ownsFirstPartition = mine;
            PartitionWorker worker = workers.get(partition);
            if (worker != null && (mine || worker.isOverdue(patience)) && found == null) found = worker.trouble();
            if (worker != null && !mine) worker.stop();
            // A new worker waits for the old one's end, so that a slow handler cannot make threads pile up.
            if (worker != null && !worker.hasEnded()) continue;
            workers.remove(partition);
            if (mine) start(partition, history);
        }
        return found;
    }

    private void start(int partition, UUID history) {
        PartitionWriter writer = new PartitionWriter(view, database, leases.instance(), partition, history);
        PartitionWorker worker = new PartitionWorker(view, feeds.newReader(history), writer, partition, onCommit);
        workers.put(partition, worker);
        worker.start();
    }

    private int endTransactionsExcept(Sql sql, Set<String> instances) throws SQLException {
        int ended = database.dialect().endTransactionsExcept(sql, view.name(), instances);
        if (ended > 0) LOG.warn("{} has ended {} transactions of instances whose leases ran out", view, ended);
        return ended;
    }
}

package io.kestrel.consensus;

import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.core.StallTimer;
import io.kestrel.consensus.core.VoterCore;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Departure;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.raft.AgreedFormat;
import io.kestrel.consensus.raft.ArchiveGate;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.raft.RaftHost;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.seal.Sealer;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.io.Disk;
import io.kestrel.log.read.DamagedLogException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that keeps a voter's time. It never waits for a disk or for Raft's lock, so it can still tick the core, which
 * sends heartbeats, holds a pre-vote and hands over, when those are stuck.
 */
final class ConsensusTicker implements RaftHost {
    private static final Logger LOG = LoggerFactory.getLogger(ConsensusTicker.class);
    private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long CONNECT_INTERVAL_NANOS = 500 * MILLISECOND;
    private static final Duration STOP_LIMIT = Duration.ofSeconds(2);

    private final VoterContext context;
    private final DataFolder folder;
    private final SegmentLog log;
    private final Consumer<Throwable> onFatal;
    private final CoreDriver driver;
    private final Bootstrap bootstrap;
    private final BackgroundTask files;
    private final BackgroundTask inquiries;
    private final HistorySearch historySearch;
    private final Adoption adoption;
    private final OutgrownDisk outgrownDisk;
    private final Checkpointer checkpointer;
    private final FormatUpgrade formatUpgrade;
    private final ArchiveUpkeep archiveUpkeep;
    private final StallTimer committing = new StallTimer();
    private final Thread thread;
    private final AtomicBoolean failed = new AtomicBoolean();
    private volatile @Nullable CommitListener listener;
    private volatile @Nullable Raft raft;
    private volatile @Nullable Membership membership;
    private volatile @Nullable String trouble;
    private volatile long leaderSeenTerm;
    private volatile @Nullable LogPoint stuckEntry;
    private volatile boolean historySaved;
    private volatile boolean startingAfresh;

    private long nextConnectNanos;
    private long loggedTerm;

    ConsensusTicker(VoterContext context, DataFolder folder, SegmentLog log, Consumer<Throwable> onFatal) {
        this.context = context;
        this.folder = folder;
        this.log = log;
        this.onFatal = onFatal;
        driver = new CoreDriver(context, folder, this::onFatal);
        bootstrap = new Bootstrap(context, folder, log, this::onHistory);

        files = new BackgroundTask(context.pool(), this::onFatal);
        inquiries = new BackgroundTask(context.pool(), this::onFatal);
        historySearch = new HistorySearch(context, driver);
        adoption = new Adoption(context, folder);
        outgrownDisk = new OutgrownDisk(context, folder, driver);
        checkpointer = new Checkpointer(context, folder, log, files, adoption);
        formatUpgrade = new FormatUpgrade(context);
        archiveUpkeep = new ArchiveUpkeep(context, files);
        thread = Thread.ofPlatform().daemon().name(context.id() + "-consensus").unstarted(this::run);
        if (folder.history() != null) onHistory();
    }

    void start(CommitListener listener) {
        this.listener = listener;
        driver.serve();
        bootstrap.serve(listener);
        thread.start();
    }

    /** Null until the node has a history and a readable log. */
    @Nullable
    Raft raft() {
        return raft;
    }

    @Nullable
    Membership membership() {
        return membership;
    }

    Bootstrap bootstrap() {
        return bootstrap;
    }

    CoreDriver driver() {
        return driver;
    }

    ArchiveGate archiveGate() {
        return listener instanceof CommitListener started ? started.archiveGate() : ArchiveGate.OPEN;
    }

    OutgrownDisk outgrownDisk() {
        return outgrownDisk;
    }

    FormatUpgrade formatUpgrade() {
        return formatUpgrade;
    }

    /** The least that a log must reach to help with the next commit, if there has been none for long though entries wait. */
    @Nullable
    LogPoint stuckEntry() {
        return stuckEntry;
    }

    /** Why Raft cannot start, if something is in its way. */
    @Nullable
    String trouble() {
        return trouble;
    }

    /** The term that this node leads, or 0. */
    long leadingTerm() {
        return raft instanceof Raft running ? driver.leadingTerm(running) : 0;
    }

    private void onHistory() {
        Identity identity = Objects.requireNonNull(folder.identity());
        context.addresses().setFounders(identity.founders());
        context.addresses().disregardThrough(folder::inheritedIndex);
        context.network().setHistory(identity.history());
        historySaved = true;
    }

    private void run() {
        try {
            while (!context.self().isStopped() && !failed.get()) {
                context.clock().advance();
                driver.tick();
                Raft running = raft;
                if (running != null) supervise(running);
                else if (historySaved) files.start(this::startRaft);
                else historySearch.tick(bootstrap, files);
                long dueNanos = System.nanoTime() + PauseAwareClock.TICK.toNanos();
                LockSupport.parkNanos(PauseAwareClock.TICK.toNanos());
                if (running != null) driver.compareVoters(running, Math.max(0, System.nanoTime() - dueNanos));
            }
        } catch (RuntimeException | Error e) {
            onFatal(e);
        }
    }

    Departure departure() {
        return raft instanceof Raft running
                ? running.departure()
                : folder.bootVote().departure();
    }

    /** As {@link Raft#setDeparture}, also for a node whose log cannot be read yet. Raft does not start meanwhile. */
    synchronized boolean changeDeparture(UnaryOperator<Departure> change, LogPoint limit) {
        if (context.self().isStopped()) return false;
        Departure next = change.apply(departure());
        if (raft instanceof Raft running) return running.setDeparture(next, limit);
        try {
            folder.recall(folder.bootVote().with(next));
            return true;
        } catch (UncheckedIOException e) {
            if (!Disk.isFull(Objects.requireNonNull(e.getCause()))) onFatal(e);
            return false;
        }
    }

    private synchronized void startRaft() {
        if (raft != null || context.self().isStopped()) return;
        adoption.publish();
        try {
            Raft started = new Raft(
                    folder,
                    log,
                    context.network(),
                    context.addresses(),
                    context.self().rejoin(),
                    context.options().electionTimeout(),
                    Objects.requireNonNull(listener),
                    this,
                    context.pool());
            context.self().watch(started);
            driver.start(started, listener);
            Membership changes = new Membership(context, started, driver);
            changes.serve();
            SpareCall.serve(context.network(), new SpareOffers(context, folder, log, started, driver), context.pool());
            membership = changes;
            trouble = null;
            raft = started;
            if (context.self().isStopped()) started.stop();
        } catch (DamagedLogException e) {
            trouble = "it needs a peer to repair its log: " + e.getMessage();
            LockSupport.parkNanos(100 * MILLISECOND);
        }
    }

    private void supervise(Raft running) {
        outgrownDisk.tick(running);
        long term = leadingTerm();
        if (term > loggedTerm) {
            loggedTerm = term;
            LOG.info("{} leads term {}", context.id(), term);
        }
        long committed = running.commitIndex();
        long stalledNanos = committing.stalledNanos(
                running.lastIndex() > committed, committed, context.clock().nanos());
        stuckEntry = stalledNanos > 2 * context.options().electionTimeout().toNanos()
                ? new LogPoint(committed + 1, running.term())
                : null;
        if (term != 0) formatUpgrade.tick(running, term);
        archiveUpkeep.tick(archiveGate(), running, term);
        if (context.clock().nanos() >= nextConnectNanos) {
            nextConnectNanos = context.clock().nanos() + CONNECT_INTERVAL_NANOS;
            driver.transport().keepConnected(running.recentVoters().all());
        }
        running.reviewHeldReplies();
        if (bootstrap.restoreRecord().isInquiryDue()) inquiries.start(this::inheritRestores);
        if (context.self().rejoin().hasForfeited()) files.start(this::startAfresh);
        else checkpointer.tick(running);
    }

    private void inheritRestores() {
        bootstrap
                .restoreRecord()
                .inherit(
                        Objects.requireNonNull(folder.history()), driver.peers().keySet());
    }

    /** It must not exit: it may be the only process that its node has. */
    private void startAfresh() {
        if (startingAfresh) return;
        if (context.self().standing() == Standing.LOST_DATA) folder.setLostData(true);
        context.sealer().discard();
        startingAfresh = true;
        LOG.warn(
                "The cluster has gone on with another disk or process of {}. This one starts again, and counts once it has caught up. "
                        + "If that node runs on two machines, stop one.",
                context.id());
        Objects.requireNonNull(listener).onForfeited();
    }

    /** Blocks. */
    void stop() {
        context.self().stop();
        driver.stop();
        LockSupport.unpark(thread);
        List.of(
                        ConsensusServices.PEER_STATUS,
                        ConsensusServices.BOOTSTRAP,
                        ConsensusServices.RESTORE_IDS,
                        ConsensusServices.HEARTBEAT,
                        ConsensusServices.SPARE_OFFER,
                        ConsensusServices.VITALS,
                        ConsensusServices.MEMBERSHIP)
                .forEach(context.network()::stopServing);
        context.network().onControlLaneClosed(_ -> {});
        files.drain(STOP_LIMIT);
        Raft running = raft;
        if (running == null) return;
        running.stop();
        if (!failed.get()) checkpointer.checkpoint(running);
        files.drain(STOP_LIMIT);
    }

    boolean hasFailed() {
        return failed.get();
    }

    @Override
    public Sealer sealer() {
        return context.sealer();
    }

    @Override
    public AgreedFormat format() {
        return context.format();
    }

    @Override
    public boolean canVote() {
        return context.self().health() != Health.STALLED;
    }

    @Override
    public void onLeaderSeen(String leader, long term) {
        // It comes with every message of entries, and is news once a term.
        if (term == leaderSeenTerm) return;
        leaderSeenTerm = term;
        driver.step(core -> core.onEntriesFrom(leader, term));
    }

    @Override
    public void onElection() {
        driver.step(VoterCore::onElection);
    }

    @Override
    public void onCandidateBehind(long term) {
        driver.step(core -> core.onCandidateBehind(term));
    }

    @Override
    public void onApplied(long index) {
        driver.step(core -> core.onApplied(index));
    }

    @Override
    public void onFatal(Throwable failure) {
        if (!context.self().isStopped() && failed.compareAndSet(false, true)) onFatal.accept(failure);
    }
}

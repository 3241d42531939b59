package io.kestrel.consensus;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.raft.AgreedFormat;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.raft.RaftHost;
import io.kestrel.consensus.rejoin.Campaign;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.read.DamagedLogException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that keeps a voter's time. It never waits for a disk or for Raft's lock, so it can still send heartbeats, hold a pre-vote and
 * hand over when those are stuck.
 */
final class ConsensusTicker implements RaftHost {
    private static final Logger LOG = LoggerFactory.getLogger(ConsensusTicker.class);
    private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
    private static final Duration STOP_LIMIT = Duration.ofSeconds(2);

    private final VoterContext context;
    private final DataFolder folder;
    private final SegmentLog log;
    private final Consumer<Throwable> onFatal;
    private final Canvass preVote;
    private final Bootstrap bootstrap;
    private final BackgroundTask files;
    private final Search search;
    private final Checkpointer checkpointer;
    private final FormatUpgrade formatUpgrade;
    private final Thread thread;
    private final long startedMillis = System.currentTimeMillis();
    private final AtomicBoolean failed = new AtomicBoolean();
    private volatile @Nullable CommitListener listener;
    private volatile @Nullable Raft raft;
    private volatile @Nullable Membership membership;
    private volatile @Nullable Leadership leadership;
    private volatile @Nullable String trouble;
    private volatile boolean historySaved;
    private volatile boolean toleratesNoRollback = true;

    ConsensusTicker(VoterContext context, DataFolder folder, SegmentLog log, Consumer<Throwable> onFatal) {
        this.context = context;
        this.folder = folder;
        this.log = log;
        this.onFatal = onFatal;
        preVote = new Canvass(
                context.network(),
                context.addresses(),
                context.options().electionTimeout().multipliedBy(2),
                this::report,
                context.self().rejoin());
        bootstrap = new Bootstrap(context, folder, log, this::onHistory);

        files = new BackgroundTask(context.pool(), this::onFatal);
        search = new Search(context, preVote, this::report, new BackgroundTask(context.pool(), this::onFatal));
        checkpointer = new Checkpointer(context, folder, log, files);
        formatUpgrade = new FormatUpgrade(context);
        thread = Thread.ofPlatform().daemon().name(context.id() + "-consensus").unstarted(this::run);
        if (folder.history() != null) onHistory();
    }

    void start(CommitListener listener) {
        this.listener = listener;
        preVote.serve(() -> LockSupport.unpark(thread));
        bootstrap.serve();
        context.network().onControlLaneClosed(peer -> {
            if (context.watch().onGone(peer)) LockSupport.unpark(thread);
        });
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

    Map<String, Report> peers() {
        return preVote.latest();
    }

    FormatUpgrade formatUpgrade() {
        return formatUpgrade;
    }

    /** Why Raft cannot start, if something is in its way. */
    @Nullable
    String trouble() {
        return trouble;
    }

    /** Then the quorum rules do not cover a disk that quietly loses its last writes. */
    boolean toleratesNoRollback() {
        return toleratesNoRollback;
    }

    boolean isRemoved() {
        return search.isRemoved();
    }

    /** Null unless this node leads. */
    @Nullable
    Leadership leadership() {
        Raft running = raft;
        Campaign<?> won = running == null ? null : running.leadership();
        if (running == null || won == null) return null;
        Leadership known = leadership;
        if (known == null || known.term() != won.term()) known = beginLeading(running, won);
        return known.isCurrent() ? known : null;
    }

    private synchronized Leadership beginLeading(Raft running, Campaign<?> won) {
        Leadership known = leadership;
        if (known != null && known.term() >= won.term()) return known;
        LOG.info("{} leads term {}", context.id(), won.term());
        known = new Leadership(context, running, won);
        leadership = known;
        return known;
    }

    Report report() {
        Raft running = raft;
        Identity identity = folder.identity();
        Leadership leading = leadership();
        boolean wantsLeader = context.watch().wantsLeader() && leading == null && running != null;
        return new Report(
                context.id(),
                incarnation(),
                folder.history(),
                identity == null ? Map.of() : identity.founders(),
                running == null ? 0 : running.term(),
                running == null ? new LogPoint(0, 0) : running.lastEntry(),
                running == null ? Voters.NONE : running.voters(),
                leading != null
                        ? context.id()
                        : Objects.requireNonNullElse(context.watch().leader(), ""),
                wantsLeader,
                context.self().health(),
                startedMillis);
    }

    private void onHistory() {
        Identity identity = Objects.requireNonNull(folder.identity());
        context.addresses().setFounders(identity.founders());
        context.network().setHistory(identity.history());
        historySaved = true;
    }

    private void run() {
        try {
            while (!context.self().isStopped() && !failed.get()) {
                context.clock().advance();
                Raft running = raft;
                if (running != null) supervise(running);
                else if (historySaved) files.start(this::startRaft);
                else search.forHistory(bootstrap, files);
                LockSupport.parkNanos(PauseAwareClock.TICK.toNanos());
            }
        } catch (RuntimeException | Error e) {
            onFatal(e);
        }
    }

    private void startRaft() {
        if (raft != null || context.self().isStopped()) return;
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
            context.self().watchDamage(started::hinderedByDamageNanos);
            context.network()
                    .serveWithinHistory(
                            ConsensusServices.HEARTBEAT, request -> onHeartbeat(started, Pulse.parse(request)));
            Membership changes = new Membership(context, started, preVote, this::leadership);
            changes.serve();
            membership = changes;
            trouble = null;
            raft = started;
            if (context.self().isStopped()) started.stop();
        } catch (DamagedLogException e) {
            trouble = "a peer to repair this node's log: " + e.getMessage();
            LockSupport.parkNanos(100 * MILLISECOND);
        }
    }

    private CompletableFuture<byte[]> onHeartbeat(Raft running, Pulse heartbeat) {
        if (!heartbeat.addressee().equals(context.id()))
            throw new MalformedException("this is " + context.id() + ", not " + heartbeat.addressee());
        Incarnation before = incarnation();
        long term = running.term();
        if (heartbeat.term() >= term) {
            context.watch().onHeartbeat(heartbeat.leader(), heartbeat.term());
            running.learnCommit(new LogPoint(heartbeat.commitIndex(), heartbeat.term()));
        }
        return CompletableFuture.completedFuture(new Pulse.Echo(
                        before,
                        term,
                        running.durableIndex(),
                        context.self().health(),
                        context.self().isWellPlaced(),
                        context.clock().nanos())
                .toBytes());
    }

    private void supervise(Raft running) {
        toleratesNoRollback = !context.quorum().toleratesARollbackAmong(running.recentVoters());
        Leadership leading = leadership();
        if (leading != null) {
            context.watch().onHeartbeat(context.id(), leading.term());
            leading.tick();
            formatUpgrade.tick(running, leading.term());
        } else {
            context.watch().onGone(context.id());
        }
        if (leading == null && context.watch().wantsLeader()) {
            search.forLeader(running, () -> LockSupport.unpark(thread));
        } else {
            search.rest(running.voters());
        }
        context.self().setWellPlaced(Promptness.isWellPlaced(context, running.recentVoters(), preVote));
        running.reviewHeldReplies();
        checkpointer.tick(running);
    }

    /** Blocks. */
    void stop() {
        context.self().stop();
        LockSupport.unpark(thread);
        List.of(
                        ConsensusServices.PEER_STATUS,
                        ConsensusServices.BOOTSTRAP,
                        ConsensusServices.HEARTBEAT,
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

    private Incarnation incarnation() {
        return context.self().incarnation();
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
        context.watch().onLeaderSeen(leader, term);
    }

    @Override
    public void onElection() {
        context.watch().onElection();
    }

    @Override
    public void onApplied(long index) {
        Leadership leading = leadership();
        if (leading != null) leading.onApplied(index);
    }

    @Override
    public void onFatal(Throwable failure) {
        if (!context.self().isStopped() && failed.compareAndSet(false, true)) onFatal.accept(failure);
    }
}

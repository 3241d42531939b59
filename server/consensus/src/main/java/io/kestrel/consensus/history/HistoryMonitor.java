package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.StartupException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compares histories with the other voters while this one has no leader, and acts on what {@link HistoryView} finds. */
public final class HistoryMonitor {
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(200);
    private static final Duration ASK_LIMIT = Duration.ofSeconds(1);
    private static final int MOST_CALLERS = 64;

    /** Time for the nodes that this one has forgotten to call it. */
    private static final Duration LISTENS_BEFORE_ACCEPTING = Duration.ofSeconds(1);

    /** A node that has begun a history is silent while it restarts into it, and must not then pass for one that has stopped. */
    private static final Duration AWAITS_A_BETTER_LOG = Duration.ofSeconds(10);

    /** The voter that is monitored. */
    public interface Subject {
        /** Null while it has no history. It may wait for the disk. */
        @Nullable
        HistoryStatus historyStatus(boolean acceptsLoss);

        SegmentLog log();

        Voters voters();

        boolean hasLeader();
    }

    private final Subject subject;
    private final HistoryFence fence;
    private final PeerNetwork network;
    private final Executor pool;
    private final BlockingQueue<HistoryStatus> callers = new ArrayBlockingQueue<>(MOST_CALLERS);
    private final long startedNanos = System.nanoTime();
    private volatile boolean acceptsLoss;
    private volatile boolean lacksBase;
    private volatile boolean awaitsComparison;
    private volatile List<String> moreComplete = List.of();
    private volatile boolean stopped;
    private volatile BooleanSupplier keepsItsLog = () -> true;
    private boolean hadLeader = true;
    private long lastAtHomeNanos = System.nanoTime();
    private long mayBeginAtNanos = System.nanoTime();

    public HistoryMonitor(Subject subject, HistoryFence fence, PeerNetwork network, Executor pool) {
        this.subject = subject;
        this.fence = fence;
        this.network = network;
        this.pool = pool;
    }

    /** At most one of the two is called, and only once. */
    public void start(Consumer<HistoryChange> onChange, Consumer<Throwable> onFatal) {
        network.serve(ConsensusServices.HISTORY, request -> {
            var _ = callers.offer(HistoryStatus.parse(request));
            return CompletableFuture.supplyAsync(this::answer, pool);
        });
        network.serve(
                ConsensusServices.KEPT_BATCHES,
                request -> CompletableFuture.supplyAsync(() -> answerWhetherKept(request), pool));
        Thread.ofPlatform().daemon().name(network.self().id() + "-history").start(() -> {
            try {
                awaitChange().ifPresent(onChange);
            } catch (RuntimeException | Error e) {
                if (!stopped) onFatal.accept(e);
            }
        });
    }

    public void beginOnlyIf(BooleanSupplier check) {
        keepsItsLog = check;
    }

    /** It holds until this node has a leader again, in the old history or in a new one. */
    public void acceptLoss() {
        acceptsLoss = true;
    }

    /** What a node that has no leader is waiting for, if that is to do with a change of history. */
    public @Nullable String waitingFor() {
        if (acceptsLoss) {
            return "it has been told to accept a loss, and a new history begins once a majority of the voters is vouched for. "
                    + "Run `kestrel member vouch --connect NODE` on each voter that kept its disk, and see docs/membership.md."
                    + (moreComplete.isEmpty()
                            ? " If this node lost data, it also needs a majority of its --voters."
                            : " It will begin from the longer log of %s. If that log does not name its node as a voter, stop that node."
                                    .formatted(String.join(" or ", moreComplete)));
        }
        if (awaitsComparison) {
            return "a loss was accepted without it, and no voter that it reaches can say whether the new history has all its events. "
                    + "Start the voter whose log that was begun from. If its disk is gone too, copy this node's folder, and run "
                    + "`kestrel member vouch --accept-loss` here.";
        }
        return lacksBase
                ? "it cannot reach the voter whose log this history was begun from. Start that one. If its disk is gone too, "
                        + "accept that loss as docs/membership.md describes."
                : null;
    }

    public void stop() {
        stopped = true;
        network.stopServing(ConsensusServices.HISTORY);
        network.stopServing(ConsensusServices.KEPT_BATCHES);
    }

    private @Nullable HistoryStatus ownStatus() {
        return subject.historyStatus(
                acceptsLoss && System.nanoTime() - startedNanos > LISTENS_BEFORE_ACCEPTING.toNanos());
    }

    private byte[] answer() {
        if (ownStatus() instanceof HistoryStatus own) return own.toBytes();
        throw new IllegalStateException("this node has no history");
    }

    private byte[] answerWhetherKept(byte[] request) {
        return KeptBatches.answer(
                request, ownStatus() instanceof HistoryStatus own ? own.lineage() : null, subject.log());
    }

    private Map<UUID, Boolean> compareWithLaterHistories(HistoryView view) {
        Map<UUID, Boolean> keptBy = new HashMap<>();
        for (HistoryStatus peer : view.toCompareWith()) {
            String address = fence.reachable(view.own())
                    .getOrDefault(
                            peer.id(), network.votersCallingWith(peer.history()).get(peer.id()));
            if (address == null || keptBy.containsKey(peer.history())) continue;
            KeptBatches.ask(network, address, peer.history(), view.head(), ASK_LIMIT)
                    .ifPresent(kept -> keptBy.put(peer.history(), kept));
        }
        return keptBy;
    }

    private Optional<HistoryChange> awaitChange() {
        while (!stopped) {
            try {
                Optional<HistoryChange> change = round();
                if (change.isPresent() && !stopped) return change;
            } catch (DamagedLogException _) {
                // The end of the log cannot be compared until it has been repaired.
            }
            LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
        }
        return Optional.empty();
    }

    /** @throws StartupException if this node must stop */
    private Optional<HistoryChange> round() {
        List<HistoryStatus> called = new ArrayList<>();
        callers.drainTo(called);
        // An ordinary election is over within a round, and is left alone.
        boolean hasLeader = subject.hasLeader();
        boolean led = hasLeader || hadLeader;
        hadLeader = hasLeader;
        if (hasLeader) {
            acceptsLoss = false;
            lacksBase = false;
            awaitsComparison = false;
        }
        HistoryStatus before = ownStatus();
        if (before == null || (led && fence.unknownVoters().isEmpty())) {
            lastAtHomeNanos = System.nanoTime();
            return Optional.empty();
        }
        Voters voters = subject.voters();
        List<HistoryStatus> answers =
                fence.ask(before, led ? List.of() : fence.reachable(before).keySet(), ASK_LIMIT, _ -> false);
        if (!(ownStatus() instanceof HistoryStatus own)) return Optional.empty();

        lacksBase = own.lacksBase()
                && answers.stream().noneMatch(peer -> peer.history().equals(own.history()) && !peer.lacksBase());
        ChainHead head = subject.log().head();
        Map<UUID, Boolean> keptBy = compareWithLaterHistories(new HistoryView(own, head, voters, answers, called));
        var view = new HistoryView(own, head, voters, answers, called, keptBy);
        awaitsComparison = !view.toCompareWith().isEmpty();
        if (fence.givenUp(view).orElse(null) instanceof StartupException refusal) throw refusal;
        Optional<StartupException> foreign = fence.foreign(view);
        if (foreign.isEmpty()) lastAtHomeNanos = System.nanoTime();
        else if (System.nanoTime() - lastAtHomeNanos > HistoryFence.GRACE.toNanos()) throw foreign.get();
        if (led) return Optional.empty();
        moreComplete = view.moreComplete();
        var deciding = new HistoryView(own, head, fence.votersToAgree(own, voters), answers, called, keptBy);
        if (deciding.defersToAnother()) mayBeginAtNanos = System.nanoTime() + AWAITS_A_BETTER_LOG.toNanos();
        boolean mayBegin = System.nanoTime() - mayBeginAtNanos >= 0;
        UUID ownId = UUID.randomUUID();
        return deciding.change(() -> ownId)
                .filter(next -> !next.lineage().history().equals(ownId) || (mayBegin && keepsItsLog.getAsBoolean()));
    }
}

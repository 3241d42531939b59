package io.kestrel.consensus;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.Environment;
import io.kestrel.consensus.core.Heartbeat;
import io.kestrel.consensus.core.MembershipChange;
import io.kestrel.consensus.core.PeerPoller;
import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.core.SwapStatus;
import io.kestrel.consensus.core.VoterCore;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.SealEvidence;
import io.kestrel.consensus.wire.MalformedException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the {@link VoterCore} in a node: it turns calls from any thread into steps, and their ends into futures. */
final class CoreDriver {
    private static final long POLL_WITHOUT_LOG_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final VoterContext context;
    private final DataFolder folder;
    private final Consumer<Throwable> onFatal;
    private final StepRunner steps;
    private final PeerTransport transport;
    private final PeerPoller poller;
    private final ReadIndexPacer<Completion> readIndexes = new ReadIndexPacer<>(
            () -> request(VoterCore::readIndex),
            System::nanoTime,
            nanos -> CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, Runnable::run));
    private final long startedMillis = System.currentTimeMillis();
    private final List<CompletableFuture<Completion>> changes = new CopyOnWriteArrayList<>();
    private volatile @Nullable PeerStatus lastCaller;
    private volatile @Nullable VitalsExchange vitals;

    /** Null until Raft has started. Only steps touch it. */
    private @Nullable VoterCore core;

    // What the last step left, for callers that ask at every append and must not queue for the lock.
    private volatile @Nullable String knownLeader;
    private volatile @Nullable String heir;
    private volatile long resignedTerm;
    private volatile boolean removed;

    CoreDriver(VoterContext context, DataFolder folder, Consumer<Throwable> onFatal) {
        this.context = context;
        this.folder = folder;
        this.onFatal = onFatal;
        steps = new StepRunner(this::publish, onFatal);
        transport = new PeerTransport(context, steps, this::status);
        poller = new PeerPoller(transport, context.self().rejoin(), context.clock()::nanos);
    }

    /** From the start, a node answers for its status. */
    void serve() {
        context.network().serve(ConsensusServices.PEER_STATUS, request -> {
            PeerStatus caller = PeerStatus.parse(request);
            if (caller.history() != null) lastCaller = caller;
            step(core -> core.onAskedForStatusBy(caller));
            return CompletableFuture.completedFuture(status().toBytes());
        });
        context.network().serve(ConsensusServices.ECHO, CompletableFuture::completedFuture);
        context.network().onControlLaneClosed(peer -> step(core -> core.onDisconnected(peer)));
    }

    void start(Raft raft, CommitListener listener) {
        var node = new RunningNode(
                context, listener, steps, this::profile, () -> slowReport().diagnosis());
        var exchange = new VitalsExchange(context, node::zoneOf, node::isInLeaderZone);
        exchange.serve();
        vitals = exchange;
        var env = new Environment(
                context.id(),
                context.options().electionTimeout().toNanos(),
                context.quorum(),
                context.self().rejoin(),
                new RaftAdapter(raft, steps, context.pool(), onFatal),
                transport,
                node);
        var started = new VoterCore(env, poller);
        steps.run(() -> core = started);
        context.network().serveWithinHistory(ConsensusServices.HEARTBEAT, request -> {
            Heartbeat heartbeat = Heartbeat.parse(request);
            if (!heartbeat.addressee().equals(context.id()))
                throw new MalformedException("this is " + context.id() + ", not " + heartbeat.addressee());
            raft.requireToTakePart();
            return CompletableFuture.completedFuture(
                    steps.ask(() -> started.onHeartbeat(heartbeat)).toBytes());
        });
    }

    /** No more ticks will come, so a change of membership that is under way would never end. */
    void stop() {
        changes.forEach(change -> change.complete(new Completion.TryLater("this node is stopping")));
    }

    void tick() {
        steps.run(() -> {
            if (core == null) poller.pollEvery(POLL_WITHOUT_LOG_NANOS, () -> {});
            else core.tick();
        });
    }

    /** @param lateNanos by how much the ticker has overslept */
    void compareVoters(Raft raft, long lateNanos) {
        if (vitals instanceof VitalsExchange exchange) exchange.tick(raft, knownLeader, lateNanos);
    }

    SlowReport slowReport() {
        return vitals instanceof VitalsExchange exchange ? exchange.report() : SlowReport.NONE;
    }

    /** Does nothing before Raft has started. */
    void step(Consumer<VoterCore> input) {
        steps.run(() -> {
            if (core != null) input.accept(core);
        });
    }

    CompletableFuture<Completion> readIndex() {
        return readIndexes.join();
    }

    CompletableFuture<Completion> change(MembershipChange.Command command) {
        CompletableFuture<Completion> ended = request((core, onEnd) -> core.change(command, onEnd));
        changes.removeIf(CompletableFuture::isDone);
        changes.add(ended);
        if (context.self().isStopped()) stop();
        return ended;
    }

    CompletableFuture<Completion> retire() {
        return request((core, onEnd) -> core.retire(() -> onEnd.accept(Completion.DONE)));
    }

    private CompletableFuture<Completion> request(BiConsumer<VoterCore, Consumer<Completion>> input) {
        CompletableFuture<Completion> ended = new CompletableFuture<>();
        Consumer<Completion> onEnd = result -> steps.afterwards(() -> ended.complete(result));
        steps.run(() -> {
            if (core == null) onEnd.accept(new Completion.TryLater("this node does not lead"));
            else input.accept(core, onEnd);
        });
        return ended;
    }

    PeerStatus status() {
        return steps.ask(() -> core != null
                ? core.status()
                : PeerStatus.withoutLog(
                        context.id(),
                        context.self().incarnation(),
                        profile(),
                        context.self().health()));
    }

    /** Why another should lead rather than this node, if there is a reason. */
    Optional<String> impairment() {
        return steps.ask(() -> Optional.ofNullable(core).map(VoterCore::impairment));
    }

    boolean isAdding(String node) {
        return steps.ask(() -> core != null && core.isAdding(node));
    }

    boolean hasNoUseFor(String spare) {
        return steps.ask(() -> core != null && core.hasNoUseFor(spare));
    }

    boolean isOutsider() {
        return steps.ask(() -> core != null && core.isOutsider());
    }

    SwapStatus swapStatus() {
        return steps.ask(() -> core == null ? SwapStatus.NONE : core.swapStatus());
    }

    Map<String, PeerStatus> peers() {
        return steps.ask(poller::latest);
    }

    /** The last node with a history that asked this one. A node that is about to be added may know of no other. */
    @Nullable
    PeerStatus lastCaller() {
        return lastCaller;
    }

    PeerTransport transport() {
        return transport;
    }

    /** The term that this node leads, or 0. */
    long leadingTerm(Raft raft) {
        long term = raft.leadingTerm();
        return term == resignedTerm ? 0 : term;
    }

    @Nullable
    String knownLeader() {
        return knownLeader;
    }

    @Nullable
    String heir() {
        return heir;
    }

    boolean isRemoved() {
        return removed;
    }

    private PeerStatus.Profile profile() {
        Identity identity = folder.identity();
        Map<String, LogPoint> starts = new TreeMap<>();
        context.self().rejoin().unsealedStarts().forEach((node, start) -> starts.put(node, start.at()));
        var seals = new SealEvidence(
                context.sealer().forgotten() != null,
                starts,
                context.self().rejoin().forgotten(),
                context.self().rejoin().abstains());
        return new PeerStatus.Profile(
                folder.history(),
                identity == null ? Map.of() : identity.founders(),
                startedMillis,
                context.quorum(),
                seals);
    }

    private void publish() {
        if (core == null) return;
        knownLeader = core.knownLeader();
        heir = core.heir();
        resignedTerm = core.resignedTerm();
        removed = core.isRemoved();
    }
}

package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.AppendResult;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.PoolChange;
import io.kestrel.model.Position;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleSet;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.clock.LogClock;
import io.kestrel.node.consumer.Dealer;
import io.kestrel.node.declined.DeclinedWatch;
import io.kestrel.node.declined.RuleForecasts;
import io.kestrel.node.delay.DelayHost;
import io.kestrel.node.followup.FollowUpStep;
import io.kestrel.node.followup.FollowUpTimer;
import io.kestrel.node.followup.FollowUpTools;
import io.kestrel.node.followup.LargerLeaderSearch;
import io.kestrel.node.poll.CrossCheck;
import io.kestrel.node.poll.IndexDisputes;
import io.kestrel.node.pool.PoolLoader;
import io.kestrel.node.pool.PoolMemory;
import io.kestrel.node.pool.PoolSurveyService;
import io.kestrel.node.pool.PoolWrite;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.state.Readiness;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Accepts appends, and joins the steps of the commit path. See the package's description for their order. */
public final class Appends implements AutoCloseable {
    private static final int RULES_SHOWN = 50;
    private static final int HOT_TAGS_SHOWN = 5;

    private final Readiness readiness;
    private final Workers workers;

    private final Front front;
    private final Witnesses witnesses;
    private final Gates gates;
    private final TurnKeeper turns;
    private final SecondIndex second;
    private final Resolver resolver;
    private final CrossCheck crossCheck;
    private final IndexDisputes disputes;
    private final CommitLoop commitLoop;

    private final FollowUpTimer followUps;
    private final RuleForecasts forecasts;
    private final DeclinedWatch declinedWatch;
    private volatile long progress;

    public Appends(
            CommitTuning tuning,
            LogClock clock,
            Consensus consensus,
            Peers network,
            LocalState state,
            ReadIndex readIndex,
            Workers workers,
            MemoryAccount memory,
            BooleanSupplier isIndexDisputed) {
        this.readiness = state.readiness();

        this.workers = workers;
        NodeEnvironment env = workers.env();

        this.turns = new TurnKeeper(tuning.mostHeldConflicts(), state, workers);

        this.disputes = new IndexDisputes(consensus, network, state.audits(), workers.deadlines());
        var poolMemory = new PoolMemory(HeapLimits.POOLS_BYTES);
        var pools = new PoolLoader(consensus, network, state.indexed(), disputes, poolMemory, workers);
        Answers answers = new Answers(consensus, state, workers.reads(), workers.failures(), turns, workers.verdicts());
        DelayHost delays = clock.forDelays();
        this.commitLoop = new CommitLoop(
                tuning,
                consensus,
                state.applied(),
                state.indexed(),
                clock,
                delays,
                answers,
                this::resolveAgain,
                signal -> new PickStep(pools, workers, this::takeUnresolved, signal),
                workers.deadlines(),
                workers.onFatal());
        this.crossCheck = new CrossCheck(consensus, network, state.indexed(), this::rulesAt, disputes, workers);

        var unfinished = new UnfinishedChecks(HeapLimits.UNFINISHED_CHECKS_BYTES, env::nanoTime);
        this.resolver = new Resolver(state, readIndex, workers, commitLoop, unfinished, crossCheck);
        String self = network.self().id();
        this.second = new SecondIndex(consensus, self, state, workers, crossCheck, disputes, resolver, commitLoop);
        this.forecasts = new RuleForecasts(state, workers, RuleForecasts.USUAL_TABLE_BYTES);
        Epochs epochs = commitLoop.epochs();
        var ruleGuard = new RuleGuard(forecasts, epochs, workers.failures());
        this.gates = new Gates(tuning, state, consensus, epochs, ruleGuard, turns, workers, this::goOnAlone);
        this.declinedWatch = new DeclinedWatch(
                state,
                workers,
                () -> followUpStep() instanceof FollowUpStep step ? step.declined : null,
                commitLoop::signal);

        BooleanSupplier isIndexSound = () -> readiness.isReady() && !isIndexDisputed.getAsBoolean();
        var terms = state.applied().terms();
        this.witnesses = new Witnesses(consensus, network, workers.deadlines());
        this.front = new Front(
                tuning,
                state,
                workers,
                witnesses,
                epochs::takesAppends,
                window -> new OwnBundles(gates, second, crossCheck, resolver, commitLoop, window),
                (window, onReady) -> new Uplink(
                        consensus, network, state.indexed(), isIndexSound, terms::heardOf, workers, window, onReady));
        this.followUps = new FollowUpTimer(
                new FollowUpTools(state, memory, crossCheck, workers),
                new LargerLeaderSearch(env, consensus, network.self().id()),
                this::followUpStep,
                delays,
                commitLoop::signal);

        state.indexed().onAdvance(() -> withDealer(Dealer::onIndexed));

        var callers = new RemoteCallers(network, memory, workers.deadlines());
        var replies = new Replies(network, workers.deadlines(), workers.verdicts(), terms::latest);
        network.serve(
                PeerServices.POLL_FINDINGS,
                new PollService(state, isIndexDisputed, callers, memory, unfinished, workers));
        network.serve(PeerServices.WITNESS, new WitnessService(self, state, isIndexSound, memory, workers));
        network.serve(PeerServices.POOL_SURVEY, new PoolSurveyService(state, isIndexDisputed, poolMemory, workers));
        new Intake(
                        tuning,
                        callers,
                        replies,
                        second,
                        commitLoop::bundledBytes,
                        this::takeClaimed,
                        this::takeUnresolved,
                        workers)
                .serve(network);
    }

    public CompletableFuture<List<AppendResult>> append(FlatGroup group, Caller caller) {
        return begin(new PendingAppend(group, caller, workers.env().nanoTime()));
    }

    public void leftGateway(long arrivalNanos) {
        workers.stages().leftGateway(arrivalNanos);
    }

    /** Gives the position after which the change holds. */
    public CompletableFuture<Position> changeRule(RuleChange change, Caller caller) {
        return positionOfChange(
                "rule", new PendingAppend(change, caller, workers.env().nanoTime()));
    }

    /** The same for a pool. It is encoded on this thread. */
    public CompletableFuture<Position> changePool(PoolChange change, Caller caller) {
        var write = new PoolWrite(change);
        return HeapLimits.hasRoomFor(write.request().remaining())
                ? positionOfChange(
                        "pool", new PendingAppend(write, caller, workers.env().nanoTime()))
                : CompletableFuture.failedFuture(HeapLimits.tooSmall());
    }

    private CompletableFuture<Position> positionOfChange(String subject, PendingAppend change) {
        return begin(change).thenApply(answers -> switch (answers.getFirst()) {
            case AppendResult.Declined keyClosed -> keyClosed.position();
            case AppendResult.Refused refused -> throw new UnavailableException(refused.reason(), refused.retryAfter());
            case AppendResult.Unknown unknown ->
                throw new UnavailableException(
                        "the " + subject + " may or may not change: " + unknown.reason(),
                        Unavailable.leaderChanged().retryAfter());
            case AppendResult.Invalid invalid -> throw new InvalidRequestException(invalid);
            case AppendResult.Committed _, AppendResult.Conflict _ ->
                throw InvalidRequestException.malformed("key", "is in use; choose another");
        });
    }

    /** The number of rules, and what those that this node has applied as the leader have been doing. */
    public Map<String, Object> ruleDetails(RuleSet rules) {
        List<Map<String, Object>> active = commitLoop.ruleActivity().report(rules, RULES_SHOWN, HOT_TAGS_SHOWN).stream()
                .map(rule -> Map.<String, Object>of(
                        "name",
                        rule.name(),
                        "declined",
                        rule.declined(),
                        "hotTags",
                        rule.hotTags().stream()
                                .map(hot -> Map.of("tag", hot.tag(), "balance", hot.balance(), "atMost", hot.atMost()))
                                .toList()))
                .toList();
        return Map.of("count", rules.size(), "active", active);
    }

    public void onLeaderStart(long term) {
        commitLoop.epochs().onLeaderStart(term);
        followUps.wake();
    }

    public void onLeaderStop() {
        commitLoop.epochs().onLeaderStop();
    }

    /** A batch has been applied, or skipped. */
    public void onBatch(ChainHead head) {
        commitLoop.onBatch(head);
    }

    /** As {@link Batch#parse}, but a leader need not unpack what it has just packed. */
    public Batch batchOf(byte[] payload) {
        return commitLoop.batchOf(payload);
    }

    public List<Map<String, Object>> hottestTags() {
        return turns.hottest();
    }

    /** What this node's front has done, and what it has made of other fronts' findings as the leader. */
    public Map<String, Object> frontDetails() {
        Map<String, Object> details = new TreeMap<>(second.details());
        details.putAll(resolver.details());
        details.put("shed", front.shed());
        details.put("lateWitnesses", witnesses.late());
        details.putAll(crossCheck.details());
        return details;
    }

    public RuleForecasts forecasts() {
        return forecasts;
    }

    public Map<String, Object> followUpDetails() {
        return followUps.details();
    }

    /** This epoch's, which is made when it is first asked for. Null unless this node leads. */
    public @Nullable Dealer dealer(Dealer.Host host) {
        return commitLoop.epochs().current() instanceof Epoch epoch
                ? epoch.dealer(() -> new Dealer(host, host.state().applied().head(), epoch.delays, commitLoop::signal))
                : null;
    }

    private void withDealer(Consumer<Dealer> action) {
        if (commitLoop.epochs().current() instanceof Epoch epoch && epoch.dealer() instanceof Dealer dealer)
            action.accept(dealer);
    }

    public boolean shouldLetAnotherLead() {
        return disputes.wasAccusedJustNow();
    }

    public List<String> warnings() {
        if (commitLoop.epochs().current() == null) return List.of();
        return Stream.concat(crossCheck.warnings().stream(), followUps.warnings().stream())
                .toList();
    }

    public boolean areWaitingToBeSequenced() {
        return commitLoop.hasWaiting() || workers.resolves().hasBacklog() || crossCheck.reachesNobody();
    }

    public boolean isSequencingHugeOne() {
        return commitLoop.isSequencingHugeAppend();
    }

    public long sequencerCpuNanos() {
        return commitLoop.cpuNanos();
    }

    /**
     * Of the last step at which appends wait. Resolving more is no progress while the sequencer takes none, nor is committing small
     * appends while no large one can be checked.
     */
    public long sequencingProgress() {
        if (!crossCheck.reachesNobody())
            progress = commitLoop.rounds()
                    + (commitLoop.hasWaiting() ? 0 : workers.resolves().progress());
        return progress;
    }

    private CompletableFuture<List<AppendResult>> begin(PendingAppend pending) {
        pending.timeBy(workers.stages(), workers.env().nanoTime());
        workers.deadlines().watch(pending);
        takeUnresolved(pending);
        return pending.answer;
    }

    private void takeUnresolved(PendingAppend pending) {
        // A node feeds its children while it has no index, as in a rebuild. It needs none to pass their appends on
        // either.
        boolean needsNoIndex = pending.isRelayed() && !readiness.isReady() && readiness.hasSoundLog();
        if (!needsNoIndex && gates.refusalOnAnyNode(pending) instanceof UnavailableException why) pending.giveUp(why);
        else front.take(pending);
    }

    private void takeClaimed(List<PendingAppend> bundle) {
        bundle.removeIf(pending -> !gates.admit(pending));
        second.check(bundle);
    }

    /** For one that has waited at a gate. */
    private void goOnAlone(PendingAppend pending) {
        if (pending.state() instanceof AppendState.Claimed) second.check(List.of(pending));
        else resolver.resolve(pending, null);
    }

    private @Nullable FollowUpStep followUpStep() {
        return commitLoop.epochs().current() instanceof Epoch epoch ? epoch.followUps : null;
    }

    private @Nullable RuleSet rulesAt(ChainHash hash) {
        return commitLoop.epochs().current() instanceof Epoch epoch && epoch.headAt(hash) instanceof Epoch.Head head
                ? head.rules()
                : null;
    }

    private void resolveAgain(PendingAppend pending) {
        resolver.resolveAgain(pending);
    }

    @Override
    public void close() {
        followUps.close();
        declinedWatch.close();
        forecasts.close();
        withDealer(Dealer::end);
        front.close();
        crossCheck.close();
        commitLoop.close();
        turns.close();
    }
}

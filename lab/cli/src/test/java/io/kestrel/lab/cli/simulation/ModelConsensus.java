package io.kestrel.lab.cli.simulation;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Vouch;
import io.kestrel.node.work.Unavailable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One process's view of the {@link ModelLog}, which lags. */
final class ModelConsensus implements Consensus {
    static final String APPLIER = "applier";

    private static final int DROP_ODDS = 150;

    /** Whoever waits for an entry of this node's. */
    private record Proposal(Runnable onApplied, Runnable onDropped) {}

    private record Confirmation(long index, CompletableFuture<Long> done) {}

    final Machine machine;
    final SeededProcess process;

    private final World world;
    private final ModelLog log;
    private final int committedAtStart;
    private final Executor applier;
    private final SequencedMap<Long, Proposal> proposals = new LinkedHashMap<>();
    private final List<Confirmation> confirmations = new ArrayList<>();
    private @Nullable CommitListener listener;
    private @Nullable Machine leader;
    private long term;
    private int known;
    private int applied;
    private long firstEntry;
    private long heardNanos;
    private boolean isStanding;
    private boolean isInOffice;
    private boolean isHandingOver;
    private boolean hasStarted;

    ModelConsensus(World world, ModelLog log, Machine machine, SeededProcess process) {
        this.world = world;
        this.log = log;
        this.machine = machine;
        this.process = process;
        this.committedAtStart = log.committed.size();
        this.applier = new SeededExecutor(process, APPLIER, 1);
    }

    boolean isInOffice() {
        return isInOffice;
    }

    boolean isFit() {
        return listener().canServeAppends();
    }

    boolean awaitsAnEntryAfter(int committed) {
        return committed <= committedAtStart;
    }

    void setStanding(boolean stands) {
        isStanding = stands;
    }

    void takeOffice(long newTerm, ModelLog.Entry first) {
        term = newTerm;
        leader = machine;
        isInOffice = true;
        firstEntry = first.number();
        heardNanos = world.time.now();
    }

    /** It stops, and leads on in the same term, with its batches still in flight. */
    void failToHandOver(long nanos) {
        if (!hasStarted || isHandingOver) return;
        long own = term;
        isHandingOver = true;
        applier.execute(listener()::onLeaderStop);
        process.run("raft", nanos, () -> {
            if (!isInOffice || term != own) return;
            isHandingOver = false;
            applier.execute(() -> listener().onLeaderStart(own));
        });
    }

    void hear(long itsTerm, Machine from, int committed, long afterNanos) {
        if (itsTerm == term && from.equals(leader) && committed <= known) {
            if (!isInOffice) heardNanos = world.time.now();
            return;
        }
        process.run("raft", afterNanos, () -> {
            if (itsTerm < term || (from.equals(machine) && !isInOffice)) return;
            if (itsTerm > term) stepDown();
            term = itsTerm;
            leader = from;
            heardNanos = world.time.now();
            while (known < committed) {
                known++;
                applier.execute(this::applyNext);
            }
        });
    }

    void tick() {
        if (log.upholds(this, term)) heardNanos = world.time.now();
        if (leader == null || world.time.now() - heardNanos < world.dice.millis(100, 2000)) return;
        stepDown();
        leader = null;
    }

    private void stepDown() {
        if (!isInOffice) return;
        world.tell(() -> machine + " steps down");
        if (hasStarted && !isHandingOver) applier.execute(listener()::onLeaderStop);
        isInOffice = false;
        isHandingOver = false;
        hasStarted = false;
        proposals.values().forEach(proposal -> process.run("raft", 0, proposal.onDropped));
        proposals.clear();
    }

    private void applyNext() {
        ModelLog.Entry entry = log.committed.get(applied++);
        listener().onApply(applied, entry.term(), entry.batch());
        if (isInOffice && entry.number() == firstEntry) {
            hasStarted = true;
            listener().onLeaderStart(term);
        }
        if (proposals.remove(entry.number()) instanceof Proposal own) own.onApplied.run();
        completeConfirmations();
    }

    private void completeConfirmations() {
        List<Confirmation> reached =
                confirmations.stream().filter(one -> one.index <= applied).toList();
        confirmations.removeAll(reached);
        reached.forEach(one -> one.done.complete(one.index));
    }

    private void offer(long itsTerm, byte @Nullable [] batch, Proposal proposal) {
        if (!process.isAlive()) return;
        if (isInOffice && !isHandingOver && itsTerm == term && !world.strikes(DROP_ODDS)) {
            proposals.put(log.append(term, batch).number(), proposal);
        } else {
            world.count("log: a proposal was dropped");
            process.run("raft", 0, proposal.onDropped);
        }
    }

    @Override
    public void propose(long itsTerm, byte[] batch, Runnable onDropped) {
        process.mayBePreempted();
        offer(itsTerm, batch, new Proposal(() -> {}, onDropped));
    }

    @Override
    public CompletableFuture<Long> barrier(long itsTerm) {
        var done = new CompletableFuture<Long>();
        offer(
                itsTerm,
                null,
                new Proposal(
                        () -> done.complete((long) applied), () -> done.completeExceptionally(Unavailable.noLeader())));
        return done;
    }

    @Override
    public CompletableFuture<Long> confirmLeadership() {
        process.mayBePreempted();
        var done = new CompletableFuture<Long>();
        askMajority(term, done);
        return done;
    }

    private void askMajority(long itsTerm, CompletableFuture<Long> done) {
        process.run("raft", world.dice.micros(100, 3000), () -> {
            if (!isInOffice || term != itsTerm) {
                done.completeExceptionally(Unavailable.noLeader());
            } else if (log.upholds(this, term) && hasStarted) {
                confirmations.add(new Confirmation(log.committed.size(), done));
                completeConfirmations();
            } else {
                process.run("raft", 10 * Timeline.MILLISECOND, () -> askMajority(itsTerm, done));
            }
        });
    }

    private CommitListener listener() {
        return Objects.requireNonNull(listener);
    }

    /** Its disk has some of the log. */
    @Override
    public void start(CommitListener started) {
        listener = started;
        for (int stored = world.dice.below(committedAtStart + 1); known < stored; known++) applyNext();
    }

    @Override
    public int writableFormat() {
        process.mayBePreempted();
        return world.plan.previousOdds() > 0 ? EntryFormat.LEAST_SERVED : EntryFormat.NEWEST;
    }

    @Override
    public boolean confirmed() {
        return applied > committedAtStart;
    }

    @Override
    public long entriesBehind() {
        return (long) known - applied;
    }

    @Override
    public NodeStatus.Role role() {
        process.mayBePreempted();
        if (!machine.member.voter()) return NodeStatus.Role.REPLICA;
        if (hasStarted && !isHandingOver) return NodeStatus.Role.LEADER;
        return isStanding ? NodeStatus.Role.CANDIDATE : NodeStatus.Role.FOLLOWER;
    }

    @Override
    public boolean expectsToLead() {
        process.mayBePreempted();
        return isStanding || (isInOffice && !isHandingOver);
    }

    @Override
    public long term() {
        process.mayBePreempted();
        return term;
    }

    @Override
    public @Nullable Member leader() {
        return leader == null || (leader.equals(machine) && role() != NodeStatus.Role.LEADER) ? null : leader.member;
    }

    /** A read replica has another parent in each term. */
    @Override
    public @Nullable Member upstream() {
        return machine.member.voter() ? leader() : members().get((int) (term % world.plan.voters()));
    }

    @Override
    public List<Member> members() {
        process.mayBePreempted();
        return world.voters().stream().map(voter -> voter.member).toList();
    }

    @Override
    public CompletableFuture<Void> transferLeadership(@Nullable String id) {
        log.elect();
        return CompletableFuture.allOf();
    }

    @Override
    public long bootIndex() {
        return 0;
    }

    @Override
    public long durableIndex() {
        return 0;
    }

    @Override
    public @Nullable UUID history() {
        return null;
    }

    @Override
    public @Nullable String waitingFor() {
        return null;
    }

    @Override
    public Map<String, Object> details() {
        return Map.of();
    }

    @Override
    public CompletableFuture<UUID> found() {
        return notModelled();
    }

    @Override
    public CompletableFuture<Void> addVoter(String id, String peerAddress) {
        return notModelled();
    }

    @Override
    public CompletableFuture<Void> replaceVoter(String replaced, String id, String peerAddress) {
        return notModelled();
    }

    @Override
    public CompletableFuture<Void> removeVoter(String id) {
        return notModelled();
    }

    @Override
    public CompletableFuture<Void> vouch(Vouch vouch) {
        return notModelled();
    }

    @Override
    public void close() {}

    private static <T> CompletableFuture<T> notModelled() {
        return CompletableFuture.failedFuture(new UnsupportedOperationException());
    }
}

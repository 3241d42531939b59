package io.kestrel.consensus.simulation;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.core.Replication;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Rejoin;
import io.kestrel.consensus.rejoin.Voters;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A small Raft that behaves as JRaft does: it counts plain majorities, and knows nothing of old disks. It asks {@link Rejoin}
 * at the same points as the adapter around JRaft.
 */
final class StandInRaft implements Replication {
    enum Role {
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    /** A peer's reply, which the rejoin rules may hold back. */
    record Reply(Runnable deliver, Runnable lose) {}

    /** @param from the peer's incarnation before it saw the request */
    record Response(Incarnation from, long term, boolean accepted, int lastIndex) {}

    final StandInLog log;
    long appliedSales;

    private final NodeProcess process;
    private final SimulatedCluster cluster;
    private final Rejoin<Reply> rejoin;
    private final String id;
    private final StandInFloors floors;
    private final Set<String> votes = new HashSet<>();
    private @Nullable StandInLeader leader;
    private boolean candidate;
    private long term;
    private long startedTerm;
    private LogPoint knownCommit = LogPoint.START;

    StandInRaft(NodeProcess process, SimulatedCluster cluster) {
        this.process = process;
        this.cluster = cluster;
        rejoin = process.rejoin;
        id = process.machine.id;
        log = new StandInLog(process);
        floors = new StandInFloors(process, cluster);
        term = process.machine.disk.term();
        rejoin.raiseFloor(process.machine.disk.floor());
        rejoin.onStart(term);
    }

    Role role() {
        return leader != null ? Role.LEADER : candidate ? Role.CANDIDATE : Role.FOLLOWER;
    }

    /** After this long JRaft gives up on a count of votes, a handover or a held reply. */
    long patienceNanos() {
        return 3 * cluster.electionTimeoutNanos;
    }

    void tick() {
        release(rejoin.review(voters()));
        rejoin.expire(process.nanos() - patienceNanos()).forEach(reply -> reply.lose.run());
        floors.tick();
        if (leader != null) leader.tick();
    }

    void release(List<Reply> replies) {
        replies.forEach(reply -> reply.deliver.run());
    }

    void hearOf(long heardTerm) {
        if (heardTerm <= term) return;
        term = heardTerm;
        stepDown();
    }

    void stepDown() {
        if (leader != null) leader.onDeposed();
        leader = null;
        candidate = false;
    }

    @Override
    public void stand(long highestTerm, Runnable onBegun) {
        process.after(0, () -> {
            if (term <= highestTerm && leader == null) {
                term = highestTerm;
                campaign();
            }
            onBegun.run();
        });
    }

    void onTimeoutNow(long leaderTerm) {
        if (leaderTerm == term && role() == Role.FOLLOWER && process.diskHealth() != Health.STALLED) campaign();
    }

    private void campaign() {
        stepDown();
        if (voters().all().isEmpty()) return;
        long standingFor = ++term;
        if (!rejoin.beginCampaign(term, log.last(), voters())) return;
        cluster.note(id + " stands for term " + term);
        candidate = true;
        votes.clear();
        process.core.onElection();
        process.after(patienceNanos(), () -> candidate &= term != standingFor);
        log.sync(last -> {
            if (term != standingFor || !candidate) return;
            process.store(process.machine.disk.withVote(term, id));
            for (String peer : voters().all()) {
                if (!peer.equals(id)) askForVote(peer, standingFor, last);
            }
            countVote(id, standingFor);
        });
    }

    private void askForVote(String peer, long standingFor, LogPoint last) {
        cluster.network.<Response>call(
                process, peer, (voter, reply) -> voter.raft.onVoteRequest(id, standingFor, last, reply), response -> {
                    if (response == null) return;
                    hearOf(response.term);
                    if (!response.accepted) return;
                    Reply vote = new Reply(() -> countVote(peer, standingFor), () -> {});
                    if (cluster.has(Bug.VOTES_ARE_NOT_HELD)) vote.deliver.run();
                    else release(rejoin.onVote(standingFor, peer, response.from, vote, voters(), process.nanos()));
                });
    }

    private void onVoteRequest(String asking, long askedTerm, LogPoint theirLast, Consumer<@Nullable Response> reply) {
        Incarnation before = rejoin.incarnation();
        if (process.diskHealth() == Health.STALLED) return;
        if (askedTerm > term) process.core.onElection();
        hearOf(askedTerm);
        log.sync(_ -> {
            Disk disk = process.machine.disk;
            boolean free = disk.votedTerm() == term ? disk.votedFor().equals(asking) : role() == Role.FOLLOWER;
            boolean granted = askedTerm == term && free && !log.last().isAfter(theirLast);
            if (granted) process.store(disk.withVote(term, asking));
            if (free && log.last().isAfter(theirLast)) process.core.onCandidateBehind(askedTerm);
            reply.accept(new Response(before, term, granted && rejoin.mayGrant(askedTerm, theirLast), 0));
        });
    }

    private void countVote(String voter, long standingFor) {
        if (!candidate || term != standingFor) return;
        votes.add(voter);
        if (!isMajority(voters(), votes::contains)) return;
        candidate = false;
        cluster.checker.onElected(id, term, log.entries());
        leader = new StandInLeader(process, cluster, term);
        leader.takeOffice();
    }

    /** Counted here and not by {@link Quorum}, so that a mistake there cannot hide itself. */
    static boolean isMajority(Voters voters, Predicate<String> agrees) {
        Predicate<List<String>> carried =
                group -> 2 * group.stream().filter(agrees).count() > group.size();
        return carried.test(voters.current()) && (!voters.isChanging() || carried.test(voters.outgoing()));
    }

    void onEntries(
            String from,
            long leaderTerm,
            LogPoint previous,
            List<Entry> entries,
            long commitIndex,
            Consumer<@Nullable Response> reply) {
        Incarnation before = rejoin.incarnation();
        hearOf(leaderTerm);
        if (leaderTerm == term) {
            stepDown();
            process.core.onEntriesFrom(from, term);
        }
        if (leaderTerm < term || !log.holds(previous)) {
            reply.accept(new Response(before, term, false, log.entries().size()));
            return;
        }
        int lastIndex = (int) previous.index() + entries.size();
        log.merge((int) previous.index(), entries);
        commitThrough(Math.min(commitIndex, lastIndex));
        learnCommit(knownCommit);
        if (entries.isEmpty()) reply.accept(new Response(before, term, true, lastIndex));
        else log.sync(_ -> reply.accept(new Response(before, term, term == leaderTerm, lastIndex)));
    }

    @Override
    public void learnCommit(LogPoint committed) {
        if (committed.index() > knownCommit.index()) knownCommit = committed;
        boolean believed = log.holds(knownCommit) || cluster.has(Bug.COMMITS_ARE_BELIEVED_BY_INDEX);
        if (believed && leader == null) commitThrough(Math.min(knownCommit.index(), lastIndex()));
    }

    void commitThrough(long index) {
        if (log.commitThrough(index)) process.after(cluster.random.nextLong(Scheduler.MILLISECOND), this::apply);
    }

    private void apply() {
        long before = appliedIndex();
        while (log.applyNext() instanceof Entry entry) {
            int index = log.appliedIndex();
            process.onCommitted(new LogPoint(index, entry.term()));
            cluster.checker.onApplied(id, index, entry);
            if (entry.isSale()) appliedSales++;
            if (entry.barrier() instanceof Barrier barrier)
                rejoin.onApplied(barrier, new LogPoint(index, entry.term()));
            if (leader != null && entry.term() == term) {
                startedTerm = term;
                leader.onApplied(index, entry);
            }
        }
        if (appliedIndex() > before) process.core.onApplied(appliedIndex());
    }

    @Override
    public boolean hasOutsizeBatchInFlight() {
        return leader != null && leader.hasHugeSaleInFlight();
    }

    void proposeSale() {
        if (leader != null) leader.appendSale();
    }

    @Override
    public void propose(long proposedIn, Barrier barrier, Consumer<Completion> onApplied) {
        // JRaft drops a proposal when its queue is full.
        boolean dropped = cluster.dropsBarriers || cluster.random.nextDouble() < cluster.network.unreliability;
        asLeader(dropped ? 0 : proposedIn, onApplied, office -> office.propose(barrier, onApplied));
    }

    @Override
    public void resign(long ledTerm, String reason) {
        asLeader(ledTerm, _ -> {}, _ -> stepDown());
    }

    @Override
    public void handOver(String successor, Consumer<Completion> onBegun) {
        asLeader(term, onBegun, office -> onBegun.accept(office.handOver(successor)));
    }

    @Override
    public void startFeeding(long ledTerm, String learner) {
        asLeader(ledTerm, _ -> {}, office -> office.feed(learner));
    }

    @Override
    public void stopFeeding(long ledTerm, String learner, Runnable onStopped) {
        asLeader(ledTerm, _ -> {}, office -> office.stopFeeding(learner));
        process.after(0, onStopped);
    }

    @Override
    public void changeVoters(long ledTerm, List<String> next, Consumer<Completion> onChanged) {
        asLeader(ledTerm, onChanged, office -> office.changeVoters(next, onChanged));
    }

    private void asLeader(long ledTerm, Consumer<Completion> onRefused, Consumer<StandInLeader> work) {
        process.after(0, () -> {
            if (leader != null && term == ledTerm) work.accept(leader);
            else onRefused.accept(new Completion.TryLater("Raft refused"));
        });
    }

    @Override
    public long term() {
        return term;
    }

    @Override
    public long leadingTerm() {
        return leader == null ? 0 : term;
    }

    @Override
    public boolean isInOffice() {
        return leader != null && !leader.isHandingOver();
    }

    @Override
    public boolean hasStarted(long ledTerm) {
        return startedTerm == ledTerm || cluster.has(Bug.LEADERS_START_AT_ONCE);
    }

    @Override
    public Voters voters() {
        return log.votersAt(lastIndex());
    }

    @Override
    public LogPoint lastEntry() {
        return log.last();
    }

    @Override
    public long lastIndex() {
        return log.entries().size();
    }

    @Override
    public long commitIndex() {
        return log.commitIndex();
    }

    @Override
    public long appliedIndex() {
        return log.appliedIndex();
    }

    @Override
    public long appliedTerm() {
        return log.termAt(appliedIndex());
    }

    @Override
    public long durableIndex() {
        return cluster.has(Bug.APPLIED_COUNTS_AS_DURABLE) ? appliedIndex() : log.durableIndex();
    }

    @Override
    public long entriesBehind() {
        return Math.max(0, knownCommit.index() - appliedIndex());
    }
}

package io.kestrel.consensus.core;

import static io.kestrel.model.Invariants.check;

import io.kestrel.consensus.rejoin.Campaign;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One voter's state machine, and the only way into this package's. Each call is a step, as is each callback from the {@link
 * Environment}. Steps must not overlap. See the package's description for why it is safe.
 */
public final class VoterCore {
    private final Environment env;
    private final ElectionTimer timer;
    private final Fitness fitness;
    private final LeaderSearch search;
    private final MembershipChanges changes;
    private final SwapPolicy swaps;
    private final CallWatch callWatch;
    private final ZonePreference zones;
    private final StallTimer applying = new StallTimer();

    /** Of the last term that this node has led. */
    private @Nullable Leader lastLeader;

    /** For how long this node had applied nothing, at its last tick. */
    private long pauseNanos;

    private boolean reachesFitMajority;

    public VoterCore(Environment env, PeerPoller poller) {
        this.env = env;
        timer = new ElectionTimer(env);
        fitness = new Fitness(env);
        search = new LeaderSearch(env, poller, this::status);
        changes = new MembershipChanges(env);
        swaps = new SwapPolicy(env, poller, changes);
        callWatch = new CallWatch(env);
        zones = new ZonePreference(env);
    }

    /** Call it every few milliseconds. */
    public void tick() {
        fitness.tick(leader() != null);
        if (leader() instanceof Leader leader) {
            timer.onHeartbeat(env.id(), leader.term);
            leader.tick();
            leader.heed(zones);
        }
        if (leader() == null) timer.onGone(env.id());
        reviewHandOver();
        changes.tick();
        swaps.tick(timer.leader() != null, leader());
        if (wantsLeader() && lastLeader != null) lastLeader.onDeposed();
        if (wantsLeader()) search.search();
        else search.rest(timer.leader());
        pauseNanos = applying.stalledNanos(true, env.raft().appliedIndex(), env.now());
        reachesFitMajority = search.reachesFitMajorityWithout(timer.leader());
        callWatch.tick(timer.leader());
    }

    public HeartbeatResponse onHeartbeat(Heartbeat heartbeat) {
        // Rejoin rule 1: the standing from before anything that this request could change.
        Incarnation before = env.rejoin().incarnation();
        long term = env.raft().term();
        if (heartbeat.resigning()) {
            timer.onResigned(heartbeat.leader(), heartbeat.term());
        } else if (heartbeat.term() >= term) {
            timer.onHeartbeat(heartbeat.leader(), heartbeat.term());
            env.raft().learnCommit(new LogPoint(heartbeat.commitIndex(), heartbeat.term()));
        }
        return new HeartbeatResponse(
                before,
                term,
                env.raft().durableIndex(),
                fitness.healthAsFollower(),
                reachesFitMajority,
                !env.node().diagnosis().poorLeaders().contains(env.id()),
                env.now(),
                callWatch.reportTo(heartbeat.leader()),
                fitness.hasStalledInHugeAppend());
    }

    /** Raft has taken entries, or a heartbeat of its own, from this leader. */
    public void onEntriesFrom(String leader, long term) {
        timer.onEntriesFrom(leader, term);
    }

    /** This node has been asked for its vote, or is standing. */
    public void onElection() {
        timer.onElection();
    }

    /** This node has refused a candidate whose log ends before its own, and has voted for no other in that term. */
    public void onCandidateBehind(long term) {
        if (term == env.raft().term()) timer.onCandidateBehind(term);
    }

    public void onAskedForStatusBy(PeerStatus caller) {
        callWatch.onAskedBy(caller.id());
    }

    /** The first sign that a peer's process has died. */
    public void onDisconnected(String peer) {
        // No tick may have seen it lead yet.
        if (peer.equals(timer.leader())) search.onLost(peer);
        timer.onGone(peer);
        if (wantsLeader()) search.search();
    }

    public void onApplied(long index) {
        if (leader() instanceof Leader leader) leader.onApplied(index);
        else reviewHandOver();
    }

    /** Succeeds with an index that covers all that was committed before this call. It may not be applied yet. */
    public void readIndex(Consumer<Completion> onEnd) {
        if (leader() instanceof Leader leader) leader.readIndex(onEnd);
        else onEnd.accept(Leader.NOT_LEADING);
    }

    public void change(MembershipChange.Command command, Consumer<Completion> onEnd) {
        if (leader() instanceof Leader leader) changes.begin(leader, command, onEnd);
        else onEnd.accept(new Completion.TryLater("there is no leader just now"));
    }

    /** Whether this node leads, and sends that one its log in order to add it. */
    public boolean isAdding(String node) {
        return leader() instanceof Leader leader && leader.followers.isLearner(node);
    }

    /** Whether this node is confirmed, has a leader, and knows of nothing for which that spare should keep a voter's folder. */
    public boolean hasNoUseFor(String spare) {
        return timer.leader() != null
                && env.rejoin().standing() == Standing.CONFIRMED
                && !env.raft().voters().contains(spare)
                && !isAdding(spare)
                && !swaps.unfinished().containsKey(spare);
    }

    /** Whether its own log does not count this node among the voters, and never has. No acknowledgement of its has counted then. */
    public boolean isOutsider() {
        return !env.node().hasVoted(env.id()) && !env.raft().voters().contains(env.id());
    }

    public SwapStatus swapStatus() {
        return swaps.status();
    }

    /** Hands leadership over, if this node has it and another is fit, because the process is about to stop. */
    public void retire(Runnable onEnd) {
        if (leader() instanceof Leader leader && leader.followers.bestSuccessor(_ -> true) instanceof String successor)
            leader.handOverTo(successor, _ -> onEnd.run());
        else onEnd.run();
    }

    public PeerStatus status() {
        Replication raft = env.raft();
        return new PeerStatus(
                env.id(),
                env.rejoin().incarnation(),
                env.node().profile(),
                raft.term(),
                raft.lastEntry(),
                raft.voters(),
                Objects.requireNonNullElse(timer.leader(), ""),
                // A vote would queue behind that write, and an election that counted on it would fail.
                wantsLeader()
                        && !fitness.isWritingSlowly()
                        && !env.node().awaitsItsArchive()
                        && !env.rejoin().abstains(),
                fitness.health(),
                !env.rejoin().candidacy().mayVote(env.rejoin().standing()));
    }

    /** Whom this node believes to lead. */
    public @Nullable String knownLeader() {
        return timer.leader();
    }

    /** The voter that this node is handing over to. */
    public @Nullable String heir() {
        return lastLeader != null && lastLeader.lastHandOver() instanceof HandOver handOver ? handOver.heir() : null;
    }

    /** A term that this node no longer leads, whatever Raft still says; or 0. */
    public long resignedTerm() {
        return lastLeader != null && lastLeader.hasResigned() ? lastLeader.term : 0;
    }

    /** Whether the cluster is known to go on without this node. */
    public boolean isRemoved() {
        return search.isRemoved();
    }

    /** Why another should lead rather than this node, or null. */
    public @Nullable String impairment() {
        return fitness.impairment();
    }

    private boolean wantsLeader() {
        return timer.hasExpired() && leader() == null;
    }

    private void reviewHandOver() {
        if (lastLeader != null && lastLeader.lastHandOver() instanceof HandOver handOver) handOver.review();
    }

    /** Null unless this node leads. */
    private @Nullable Leader leader() {
        long term = env.raft().leadingTerm();
        long ledTerm = lastLeader == null ? 0 : lastLeader.term;
        check(term == 0 || term >= ledTerm, "this node leads term %d after term %d", term, ledTerm);
        if (term > ledTerm && env.rejoin().campaignFor(term) instanceof Campaign<?> won) {
            if (lastLeader != null && lastLeader.lastHandOver() instanceof HandOver overtaken) overtaken.fail();
            lastLeader = new Leader(env, timer, fitness, won, pauseNanos);
        }
        return lastLeader != null && lastLeader.isCurrent() ? lastLeader : null;
    }
}

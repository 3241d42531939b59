package io.kestrel.consensus.core;

import static io.kestrel.model.Invariants.check;

import io.kestrel.consensus.rejoin.Campaign;
import io.kestrel.consensus.rejoin.Voters;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A leader's duties in one term: it sends heartbeats, confirms the processes that it meets, and knows when to give up. */
final class Leader {
    static final Completion NOT_LEADING = new Completion.TryLater("this node does not lead");

    private static final int HEARTBEATS_PER_TIMEOUT = 12;

    /** A voter that starts is confirmed only after it has answered a heartbeat, however patient elections are. */
    private static final long LONGEST_HEARTBEAT_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long AWAIT_CANDIDATE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long NEVER = Long.MAX_VALUE;

    final long term;
    final Followers followers;

    private final Environment env;
    private final ElectionTimer timer;
    private final ReadIndexBatcher reads;
    private final Confirmations confirmations;
    private final StepDownPolicy policy;
    private final StaleRosterDetector roster;
    private @Nullable HandOver handOver;
    private boolean resigned;
    private boolean hasSaidItIsDeposed;
    private long nextHeartbeatNanos;
    private long inTouchUntilNanos;
    private long resignAtNanos = NEVER;
    private long announcedIndex;

    /** @param pauseNanos for how long nothing had committed before this term */
    Leader(Environment env, ElectionTimer timer, Fitness fitness, Campaign<?> campaign, long pauseNanos) {
        this.env = env;
        this.timer = timer;
        term = campaign.term();
        followers = new Followers(env, campaign);
        policy = new StepDownPolicy(env, fitness, followers, pauseNanos);
        roster = new StaleRosterDetector(env, campaign, followers);
        confirmations = new Confirmations(env, campaign);
        reads = new ReadIndexBatcher(onEnd -> proveLeadership(env.raft()::voters, onEnd));
        inTouchUntilNanos = env.now() + env.electionTimeoutNanos();
    }

    boolean isCurrent() {
        return !resigned && env.raft().leadingTerm() == term;
    }

    boolean hasResigned() {
        return resigned;
    }

    void tick() {
        long now = env.now();
        if (now >= nextHeartbeatNanos) {
            nextHeartbeatNanos =
                    now + Math.min(env.electionTimeoutNanos() / HEARTBEATS_PER_TIMEOUT, LONGEST_HEARTBEAT_GAP_NANOS);
            sendHeartbeats();
        }
        confirmations.proposeFor(followers.incarnations());

        // A response counts for one timeout, so this is one and a half after the last.
        if (followers.areInTouch()) inTouchUntilNanos = now + env.electionTimeoutNanos() / 2;
        // Perhaps only the roster is out of date, and then the next election mends it.
        if (now > inTouchUntilNanos) resign("too few confirmed voters answer");
        else if (roster.isStale()) resign("commits need a voter that has restarted, which counts after an election");
        else if (now >= resignAtNanos) resign("its handover did not end in time");
        else if (policy.decide(isHandingOver() || resignAtNanos != NEVER) instanceof StepDownPolicy.StepDown stepDown)
            stepDown(stepDown);
    }

    /**
     * Tells followers of a commit at once, since their clients wait to read it. Every entry that is sent tells them too. So with
     * several in flight this is left out: then entries leave several times in a round trip, and the last one's commit is told.
     */
    void onApplied(long index) {
        if (env.raft().lastIndex() > index + 1) return;
        long commitIndex = ownCommitIndex();
        if (isCurrent()) followers.announce(commitIndex);
    }

    private void sendHeartbeats() {
        long commitIndex = ownCommitIndex();
        if (isCurrent()) followers.sendToAll(commitIndex, false);
    }

    /**
     * A committed entry of this term, or 0 before there is one. Until then, the commit index here may be behind what an
     * earlier leader acknowledged. Raft moves on by itself, so the number is good only if this node still leads afterwards.
     */
    private long ownCommitIndex() {
        return env.raft().hasStarted(term) ? env.raft().commitIndex() : 0;
    }

    /** Succeeds with an index that covers all that was committed before this call. */
    void readIndex(Consumer<Completion> onEnd) {
        reads.join(onEnd);
    }

    void proveLeadership(Supplier<Voters> among, Consumer<Completion> onEnd) {
        long commitIndex = ownCommitIndex();
        Voters voters = among.get();
        if (commitIndex == 0 || !isCurrent()) {
            onEnd.accept(NOT_LEADING);
            return;
        }
        check(commitIndex >= announcedIndex, "the commit index fell from %d to %d", announcedIndex, commitIndex);
        announcedIndex = commitIndex;
        LeadershipProof.seek(env, followers, voters, commitIndex, onEnd);
    }

    /** If that handover fails, this node goes on leading. */
    void heed(ZonePreference zones) {
        if (resigned || resignAtNanos != NEVER || isHandingOver()) return;
        if (!(zones.successor(term, followers) instanceof String successor)) return;
        env.node().warn("%s hands leadership to %s, which is in the --leader-zone".formatted(env.id(), successor));
        handOverTo(successor, _ -> {});
    }

    private boolean isHandingOver() {
        return handOver != null && !handOver.hasEnded();
    }

    /** The last one, which outlasts this term. */
    @Nullable
    HandOver lastHandOver() {
        return handOver;
    }

    /** Joins the handover that is under way, if there is one. */
    void handOverTo(String successor, Consumer<Completion> onEnd) {
        if (handOver == null || handOver.hasEnded()) handOver = new HandOver(env, timer, followers, term, successor);
        handOver.whenEnded(onEnd);
    }

    private void stepDown(StepDownPolicy.StepDown stepDown) {
        String successor = stepDown.successor();
        if (successor == null) {
            resign(stepDown.reason());
            return;
        }
        env.node().warn("%s hands leadership to %s: %s".formatted(env.id(), successor, stepDown.reason()));
        resignAtNanos = env.now() + stepDown.limitNanos();
        handOverTo(successor, _ -> {
            // That successor turned out to be gone or unfit before anything was tried. Another may do, or none.
            if (handOver != null && !handOver.wasTried()) resignAtNanos = NEVER;
        });
    }

    /**
     * Raft has ended its term, and no election is known. The others would wait a whole timeout for its next heartbeat. But a
     * candidate's request may be on its way, above all its own successor's, and a second election would only defeat that one.
     */
    void onDeposed() {
        if (resigned || hasSaidItIsDeposed || handOver != null) return;
        if (env.now() < nextHeartbeatNanos + AWAIT_CANDIDATE_NANOS) return;
        hasSaidItIsDeposed = true;
        followers.sendToAll(0, true);
    }

    /** The heartbeats stop here and now, so the others elect a leader even if Raft's lock never comes free. */
    private void resign(String reason) {
        resigned = true;
        env.node().warn("%s gives up leading term %d: %s".formatted(env.id(), term, reason));
        followers.sendToAll(0, true);
        env.raft().resign(term, reason);
    }
}

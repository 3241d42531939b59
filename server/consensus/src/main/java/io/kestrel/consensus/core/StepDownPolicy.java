package io.kestrel.consensus.core;

import io.kestrel.consensus.core.HeartbeatResponse.Calls;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.slow.Diagnosis;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader that still has its quorum should let another lead. It goes by known causes, which are quick to see,
 * and by the result, which covers the causes that nobody has thought of. With nobody fitter, the leader stays: it can still
 * answer reads.
 *
 * <p>A node is elected while unfit only if no fitter one could win. To give way again on the same grounds would bring the
 * same election, for ever. So until it has been fit in this term, it needs evidence that another can really take over.
 */
final class StepDownPolicy {
    /** A leader that was serving is given this long to get over a hiccup. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int HUGE_APPEND_TIMEOUTS = 10;

    /** Voters that start together become warm within seconds of each other. */
    private static final int COLD_TIMEOUTS = 5;

    /**
     * @param successor null to resign at once, and leave it to an election
     * @param limitNanos after this, a handover that has not ended becomes a resignation
     */
    record StepDown(@Nullable String successor, long limitNanos, String reason) {}

    private record Stall(boolean mayBeItsLoad, String reason) {}

    private final Environment env;
    private final Fitness fitness;
    private final Followers followers;
    private final SequencerShare share;
    private final StallTimer applying = new StallTimer();
    private final StallTimer sequencing = new StallTimer();
    private final StallTimer outdone = new StallTimer();
    private final StallTimer colder = new StallTimer();
    private final long firstIndex;
    private final long electedNanos;
    private final long pauseBeganNanos;
    private long outsizeNanos = Long.MIN_VALUE;
    private @Nullable Long excusedRound;
    private boolean hasServed;
    private long coldTimeouts = COLD_TIMEOUTS;

    StepDownPolicy(Environment env, Fitness fitness, Followers followers, long pauseNanos) {
        this.env = env;
        this.fitness = fitness;
        this.followers = followers;
        share = new SequencerShare(env);
        firstIndex = env.raft().lastIndex();
        electedNanos = env.now();
        pauseBeganNanos = electedNanos - pauseNanos;
    }

    /** Ask at every tick. Null to go on leading. */
    @Nullable
    StepDown decide(boolean handingOver) {
        // Each of these keeps time, so each is asked.
        Stall stall = stall(handingOver);
        StepDown unfit = forBeingUnfit();
        String warmer = warmerForLong();
        if (handingOver) return null;
        if (stall != null && forStalling(stall) instanceof StepDown stepDown) return stepDown;
        if (forBeingUncallable() instanceof StepDown stepDown) return stepDown;
        if (unfit != null) return unfit;
        if (warmer != null) {
            // Each handover that fails pauses commits.
            coldTimeouts *= 2;
            return new StepDown(warmer, 4 * env.electionTimeoutNanos(), "its index is still loading or building");
        }
        return forBeingSlow();
    }

    private @Nullable StepDown forBeingSlow() {
        if (!(env.node().diagnosis().giveWay() instanceof Diagnosis.GiveWay due)
                || !due.leader().equals(env.id())
                || due.term() != env.raft().term()
                || env.raft().voters().isChanging()) return null;
        String quicker = followers.bestSuccessorAmong(due.why().quicker(), HeartbeatResponse::quick);
        return quicker == null
                ? null
                : new StepDown(
                        quicker, 4 * env.electionTimeoutNanos(), due.why().describe());
    }

    private @Nullable Stall stall(boolean handingOver) {
        long applied = env.raft().appliedIndex();
        long inLog = applying.stalledNanos(!handingOver && env.raft().lastIndex() > applied, applied, env.now());
        long beforeLog = sequencing.stalledNanos(
                !handingOver && env.node().hasAppendsWaiting(), env.node().sequencingProgress(), env.now());
        boolean starved = share.isStarved();
        if (env.raft().hasOutsizeBatchInFlight()) outsizeNanos = env.now();
        if (isTooLong(fitness.pendingReadNanos()))
            return new Stall(false, "a read from its disk has not returned. Check the device");
        if (!isTooLong(inLog) && (!isTooLong(beforeLog) || shouldFinishHugeAppend(beforeLog, starved))) return null;
        // A batch that has committed can still hold up the sequencer, which waits for the index.
        long loadSinceNanos = env.now() - (beforeLog > inLog ? beforeLog + env.electionTimeoutNanos() : 0);
        return new Stall(
                outsizeNanos >= loadSinceNanos,
                "appends wait and none commits, though a majority is healthy. Check its disk, and its network for large packets");
    }

    /**
     * A successor would have to begin it anew, and others have stalled in such an append already. Their penalties do not
     * make a leader stay here, for they can run out before the append has been sent and resolved again. It stays for one
     * such append only, or a client could keep a slow leader in office. And one that is starved stays only once all have tried.
     */
    private boolean shouldFinishHugeAppend(long stalledNanos, boolean starved) {
        if (starved && followers.anyIsUntriedWithAHugeAppend()) return false;
        if (!env.node().isSequencingHugeAppend() || !followers.majorityNeedsOneThatStalledInHugeAppend()) return false;
        long round = env.node().sequencingProgress();
        if (excusedRound == null) excusedRound = round;
        return excusedRound == round && stalledNanos < HUGE_APPEND_TIMEOUTS * env.electionTimeoutNanos();
    }

    /** Where leaders have stalled before, all may be short of cores. So it waits longer before it counts on those. */
    private boolean isTooLong(long stalledNanos) {
        long timeout = env.electionTimeoutNanos();
        return stalledNanos > timeout * 11 / 6
                || (stalledNanos > timeout * 3 / 2 && !followers.majorityNeedsASuspect())
                || prolongsThePause(stalledNanos);
    }

    /**
     * Commits must resume within two seconds even if two leaders in a row are sick, and two full waits would leave no time
     * for the elections. So a leader that has been stalled since its election gives way 1.65 s into the whole pause, provided
     * that it has had one timeout. After two seconds haste saves nothing, and would only unseat leaders that are merely slow.
     * These times are for the default timeout.
     */
    private boolean prolongsThePause(long stalledNanos) {
        long timeout = env.electionTimeoutNanos();
        long pauseNanos = env.now() - pauseBeganNanos;
        boolean sinceItsElection = env.now() - stalledNanos < electedNanos + timeout / 2;
        return sinceItsElection
                && stalledNanos > timeout
                && pauseNanos > timeout * 11 / 4
                && pauseNanos < timeout * 10 / 3;
    }

    /** The leader is to blame only if there is a healthy majority. Otherwise no other leader would do better. */
    private @Nullable StepDown forStalling(Stall stall) {
        String successor = followers.bestSuccessor(HeartbeatResponse::reachesFitMajority);
        boolean othersCanElect = successor != null;
        if (!othersCanElect
                && env.isMajority(
                        env.raft().voters(), voter -> voter.equals(env.id()) || followers.isFit(voter, _ -> true)))
            successor = successorThatHolds(env.raft().lastIndex());
        if (successor == null) return null;
        fitness.onStalledAsLeader(stall.mayBeItsLoad);
        // A handover must first bring the successor level, and sending entries may be just what this node cannot do.
        boolean resigns =
                othersCanElect && env.raft().commitIndex() < env.raft().lastIndex();
        return new StepDown(resigns ? null : successor, handOverLimitNanos(), stall.reason);
    }

    /**
     * Its own connections may work while nobody gets in, and then no append arrives to stall. One follower's word is never
     * enough: as long as those that can call make a majority with this node, it stays.
     */
    private @Nullable StepDown forBeingUncallable() {
        if (followers.canBeCalledByAMajority()) return null;
        String successor = followers.bestSuccessor(
                response -> response.calls() == Calls.REACH_ONLY_THIS_NODE && response.reachesFitMajority());
        if (successor == null) return null;
        fitness.onStalledAsLeader(false);
        return new StepDown(
                successor,
                handOverLimitNanos(),
                "the other voters cannot call it. Check its firewall, its network for large packets, and the address that they have for it");
    }

    private @Nullable StepDown forBeingUnfit() {
        hasServed |= fitness.impairment() == null && env.rejoin().standing() == Standing.CONFIRMED;
        String impairment = hasServed ? fitness.impairment() : fitness.presentImpairment();
        String successor = impairment == null ? null : successorThatHolds(firstIndex);
        // After a cold start all voters become ready at about the same time, and the first is no better than the rest.
        long graceNanos = hasServed ? GRACE_NANOS : env.electionTimeoutNanos();
        if (outdone.stalledNanos(successor != null, 0, env.now()) < graceNanos || impairment == null) return null;
        return new StepDown(successor, handOverLimitNanos(), impairment);
    }

    /** A slow one would hand the lead back. */
    private @Nullable String warmerForLong() {
        String warmer = env.node().isCold()
                ? followers.bestSuccessor(response -> response.health() == Health.FIT && response.quick())
                : null;
        return colder.stalledNanos(warmer != null, 0, env.now()) > coldTimeouts * env.electionTimeoutNanos()
                ? warmer
                : null;
    }

    /** Where the last election had no fitter winner, resigning too soon takes the votes from a slow successor. */
    private long handOverLimitNanos() {
        return (hasServed ? 1 : 2) * env.electionTimeoutNanos();
    }

    /** Any fit voter is worth one try if this leader has been fit, or if the next election would have a new voter. */
    private @Nullable String successorThatHolds(long index) {
        boolean worthATry = hasServed || followers.hasAnyStartedSince(electedNanos);
        return followers.bestSuccessor(response -> worthATry || response.durableIndex() >= index);
    }
}

package io.kestrel.node.poll;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.RuleSet;
import io.kestrel.node.api.Caller;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Runner;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.Waitlist;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, polls the other voters about findings that no front and witness have agreed on. It asks the voter that last
 * agreed, and all of them if that one is slow or does not agree. A {@link Poll} decides.
 *
 * <p>If no other voter of its majority has an index to ask, the leader's own has to do. It then says so in its status.
 */
public final class CrossCheck implements AutoCloseable {
    private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Now and then all are asked, so that the nearest comes to be preferred. */
    private static final long BETWEEN_RACES_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A question that has waited this long after a large call brings probes no larger than that. Its caller may not wait until it is overdue. */
    private static final long UNTIL_PROBES_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** Longer than a leader may stall. They must end, since one that is lost holds up the small questions behind it. */
    private static final long PROBES_GO_ON_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final long REMEMBERED_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final NodeEnvironment env;
    private final Consensus consensus;
    private final Peers network;
    private final IndexedLog indexed;
    private final Function<ChainHash, @Nullable RuleSet> rulesAt;
    private final IndexDisputes disputes;
    private final Deadlines deadlines;
    private final Runner loop;

    /** The memory account bounds both. */
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    private final List<OpenQuestion> open = new ArrayList<>();
    private final LongAdder agreed = new LongAdder();
    private final LongAdder onOneIndex = new LongAdder();

    private List<PolledVoter> voters = List.of();
    private String preferred = "";
    private long racedNanos;
    private long largeOnesWaitedNanos;
    private int probeBytes;
    private boolean isSweepDue;
    private volatile boolean reachesNobody;
    private volatile long wentAloneNanos;

    /** @param rulesAt those that this leader has at one of its recent heads */
    public CrossCheck(
            Consensus consensus,
            Peers network,
            IndexedLog indexed,
            Function<ChainHash, @Nullable RuleSet> rulesAt,
            IndexDisputes disputes,
            Workers workers) {
        this.env = workers.env();
        this.racedNanos = env.nanoTime();
        this.largeOnesWaitedNanos = env.nanoTime() - PROBES_GO_ON_NANOS;
        this.wentAloneNanos = env.nanoTime() - REMEMBERED_NANOS;
        this.consensus = consensus;
        this.network = network;
        this.indexed = indexed;
        this.rulesAt = rulesAt;
        this.disputes = disputes;
        this.deadlines = workers.deadlines();
        this.loop = env.newLoop("poll", this::step, workers.onFatal());
        loop.start();
    }

    /** False on a sole voter. */
    public boolean areNeeded() {
        return consensus.members().size() > 1;
    }

    /**
     * Gives true once the findings may be judged, and false if they must be advanced first. It fails if they are refuted, or the
     * deadline passes. Whatever happens, the caller takes them off the waitlist before it touches them again.
     *
     * @param dissenter a voter whose index is already known to differ on them
     */
    public CompletableFuture<Boolean> poll(
            Findings findings, Waitlist waitlist, Caller caller, @Nullable String dissenter) {
        if (!areNeeded()) return CompletableFuture.completedFuture(joins(findings, waitlist));
        var question = new OpenQuestion(findings, waitlist, caller, env.nanoTime());
        if (!joins(findings, waitlist)) return CompletableFuture.completedFuture(false);
        if (dissenter != null) question.stances.put(dissenter, OpenQuestion.Stance.DIFFERS);
        post(() -> begin(question));
        return question.mayBeJudged;
    }

    private static boolean joins(Findings findings, Waitlist waitlist) {
        if (waitlist.add(findings)) return true;
        waitlist.reservation.onSentBack(findings);
        return false;
    }

    /** Whether every other voter has yet to answer a large probe. If that lasts, large appends cannot commit under this leader. */
    public boolean reachesNobody() {
        return reachesNobody;
    }

    public Map<String, Object> details() {
        return Map.of("confirmed", agreed.sum(), "unconfirmed", onOneIndex.sum(), "fenced", disputes.fenced());
    }

    public List<String> warnings() {
        if (env.nanoTime() - wentAloneNanos >= REMEMBERED_NANOS) return List.of();
        return List.of("No other voter can check appends against its index, so they rest on this node's alone."
                + " Bring the others back, and give them as much heap as this one.");
    }

    private void post(Runnable task) {
        tasks.add(task);
        loop.signal();
    }

    private long step() {
        if (tasks.isEmpty()) return Loop.UNTIL_SIGNALLED;
        voters = consensus.members().stream()
                .filter(member -> !member.id().equals(network.self().id()))
                .map(this::voterOf)
                .toList();
        for (int left = tasks.size(); left > 0; left--) tasks.remove().run();
        for (PolledVoter voter : voters) voter.send(indexed.end());
        reachesNobody = env.nanoTime() - largeOnesWaitedNanos < PROBES_GO_ON_NANOS
                && !voters.isEmpty()
                && voters.stream().allMatch(PolledVoter::owesALargeAnswer)
                && consensus.role() == NodeStatus.Role.LEADER;
        if (!isSweepDue && (!open.isEmpty() || reachesNobody)) {
            isSweepDue = true;
            deadlines.after(Duration.ofNanos(SWEEP_NANOS), () -> post(this::sweep));
        }
        return Loop.AGAIN;
    }

    private PolledVoter voterOf(Member member) {
        for (PolledVoter known : voters) {
            if (known.id().equals(member.id()) && known.member.peerAddress().equals(member.peerAddress())) return known;
        }
        return new PolledVoter(env, member, network, PolledVoter.MOST_UNANSWERED_BYTES, this::post, this::onOpinion);
    }

    private void begin(OpenQuestion question) {
        open.add(question);
        if (question.openedNanos - racedNanos > BETWEEN_RACES_NANOS) {
            racedNanos = question.openedNanos;
            preferred = "";
        }
        question.isForAll = true;
        for (PolledVoter voter : voters) {
            if (!voter.id().equals(preferred) || !question.stances.isEmpty()) continue;
            question.isForAll = false;
            voter.ask(question);
        }
        if (question.isForAll) askAll(question, env.nanoTime());
    }

    /** A voter that was busy is asked again only in the next sweep. */
    private void onOpinion(OpenQuestion question, PolledVoter voter, Opinion opinion) {
        boolean wasForAll = question.isForAll;
        question.hear(voter.id(), opinion, rulesAt);
        if (question.mayBeJudged.isDone()) {
            if (question.stances.containsValue(OpenQuestion.Stance.AGREES))
                dissenters(question).forEach(disputes::accuse);
            return;
        }
        if (question.stances.get(voter.id()) == OpenQuestion.Stance.AGREES) preferred = voter.id();
        long nowNanos = env.nanoTime();
        if (decide(question, nowNanos, false)) return;
        if (opinion == Opinion.None.NEEDS_TIME) voter.ask(question);
        else if (!wasForAll) askAll(question, nowNanos);
    }

    private void sweep() {
        isSweepDue = false;
        long nowNanos = env.nanoTime();
        for (OpenQuestion question : open) {
            if (question.mayBeJudged.isDone()) continue;
            if (question.caller.deadlineNanos() - nowNanos <= 0
                    || question.caller.charge().isAbandoned())
                question.mayBeJudged.completeExceptionally(Unavailable.timedOut());
            else if (question.waitlist.isClosed()) question.mayBeJudged.complete(false);
            else if (!decide(question, nowNanos, true) && (question.isForAll || question.isOverdue(nowNanos)))
                askAll(question, nowNanos);
        }
        open.removeIf(question -> question.mayBeJudged.isDone());
        int largestBytes = open.stream()
                .filter(question -> nowNanos - question.openedNanos > UNTIL_PROBES_NANOS)
                .mapToInt(question -> question.callBytes)
                .max()
                .orElse(0);
        boolean largeOnesWait = largestBytes >= PolledVoter.LEAST_LARGE_BYTES;
        if (largeOnesWait) {
            largeOnesWaitedNanos = nowNanos;
            probeBytes = largestBytes;
        }
        if (largeOnesWait || reachesNobody) voters.forEach(voter -> voter.probeWithALargeCall(probeBytes, nowNanos));
    }

    private void askAll(OpenQuestion question, long nowNanos) {
        if (!question.mayBeSentAgain(nowNanos)) return;
        for (PolledVoter voter : voters) {
            voter.ask(question);
            voter.probe(nowNanos);
        }
    }

    /** Returns whether it is over. What is unclear waits for a sweep, or it would be asked again without a pause. */
    private boolean decide(OpenQuestion question, long nowNanos, boolean inSweep) {
        switch (question.poll(voters, nowNanos).result()) {
            case OPEN -> {}
            case AGREED -> {
                if (question.stances.size() > 1) dissenters(question).forEach(disputes::accuse);
                agreed.increment();
                question.mayBeJudged.complete(true);
            }
            case LEADER_IS_WRONG -> {
                disputes.accuseThisNode();
                question.mayBeJudged.completeExceptionally(Unavailable.indexesDiffer());
            }
            case EITHER_IS_WRONG -> {
                dissenters(question).forEach(disputes::raiseWith);
                question.mayBeJudged.completeExceptionally(Unavailable.indexesDiffer());
            }
            case UNCLEAR -> {
                if (inSweep) question.mayBeJudged.complete(false);
            }
            case NO_SECOND_INDEX -> goAlone(question, nowNanos);
        }
        return question.mayBeJudged.isDone();
    }

    private void goAlone(OpenQuestion question, long nowNanos) {
        if (indexed.current() == null) {
            question.mayBeJudged.completeExceptionally(Unavailable.notReady());
            return;
        }
        // A sole voter has nothing to put right.
        if (!voters.isEmpty()) wentAloneNanos = nowNanos;
        onOneIndex.increment();
        question.mayBeJudged.complete(true);
    }

    private List<String> dissenters(OpenQuestion question) {
        return voters.stream()
                .filter(voter -> question.stances.get(voter.id()) == OpenQuestion.Stance.DIFFERS)
                .map(PolledVoter::id)
                .toList();
    }

    @Override
    public void close() {
        loop.close();
    }
}

package io.kestrel.client;

import com.google.common.collect.MapMaker;
import io.kestrel.client.decision.Decider;
import io.kestrel.client.flow.Promise;
import io.kestrel.client.flow.Task;
import io.kestrel.model.AddressList;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Causes;
import io.kestrel.model.Consistency;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.loop.Tick;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends each call to the best node and tries again until its deadline. An attempt that looks stuck is not withdrawn but
 * joined by another elsewhere, so a wrong suspicion costs one more request and no time.
 */
final class ClusterRoute extends Route {
    private static final int READ_PATIENCE_TICKS = Loop.ticksIn(150);
    private static final int LONE_READ_PATIENCE_TICKS = Loop.ticksIn(1_000);
    private static final int RECONNECT_AFTER_TICKS = Loop.ticksIn(10_000);
    /**
     * A front that has heard of an election answers what it had passed to the old leader, and takes the rest to the new one.
     * Copies of those would be duplicates, which cost the new leader most. See journal/separate-machines-on-sale.md.
     */
    private static final int FRONT_PATIENCE_TICKS = Loop.ticksIn(500);

    private static final int REPLICA_PATIENCE_MILLIS = 5;
    private static final int MOST_SLACK_MILLIS = 1_000;

    final Members members;
    private final Discovery discovery;
    private final LineageSearch lineageSearch = new LineageSearch(this);
    private final Strays strays = new Strays(this);
    private final Retries appendRetries = new Retries(this::resend);
    private final Retries readRetries = new Retries(this::resend);
    private final TagOrder tagOrder = new TagOrder(this);
    private final CallLimits limits;
    private final SlowHome slowHome = new SlowHome(new SplittableRandom());
    private long leaderSinceTick;
    private long appendAnsweredTick;

    // What had been seen one and two reviews ago. A healthy read replica lags by less than that.
    private long seenLately;
    private long seenLongAgo;

    private final Map<AppendCall.Options, Decider> deciders =
            new MapMaker().weakValues().makeMap();

    /** It is kept between decisions, with what it has learned of used-up limits. */
    private volatile @Nullable Decider latestDecider;

    ClusterRoute(
            Loop loop,
            AddressList seeds,
            String zone,
            Credentials credentials,
            @Nullable UUID history,
            int mostCalls,
            boolean shedsExcess) {
        super(loop, credentials, new Pin(history));
        this.limits = new CallLimits(mostCalls, shedsExcess);
        this.members = new Members(this, seeds.addresses(), zone);
        this.discovery = new Discovery(this, members, seeds, history);
    }

    @Override
    @Nullable
    RuntimeException obstacleToLineage() {
        return discovery.isDone() ? lineageSearch.obstacle() : discovery.obstacle();
    }

    @Override
    boolean hasLineage() {
        return pin.lineage().history != null;
    }

    /** Asked on the caller's thread before anything else is done, since most calls of an overload end here. */
    @Nullable
    Refused refusalOfNewWrites() {
        return limits.writes.refusesNewCall() ? limits.writes.refusal() : null;
    }

    @Nullable
    Refused refusalOfNewReads() {
        return limits.reads.refusesNewCall() ? limits.reads.refusal() : null;
    }

    @Override
    int slackTicks() {
        return Loop.ticksIn((int) Math.min(MOST_SLACK_MILLIS, 2 * TimeUnit.NANOSECONDS.toMillis(limits.queueNanos())));
    }

    @Override
    void begin(Task task) {
        limits.offer(task);
    }

    /** Decisions share a read or a group only if their options are the same. */
    Decider decider(AppendCall.Options options) {
        Decider decider = deciders.computeIfAbsent(
                options, same -> new Decider(new DecisionCalls(this, same), loop::later, loop::inATurnOfItsOwn));
        if (!decider.equals(latestDecider)) latestDecider = decider;
        return decider;
    }

    /** The limit starts calls that share a tag in their order, so this is where every append gets its place. */
    @Override
    void start(Call<?> call) {
        if (call instanceof AppendCall append) tagOrder.enter(append);
        dispatch(call);
    }

    @Override
    void dispatch(Call<?> call) {
        if (call instanceof AppendCall append && append.isSentNoMore()) return;
        if (!discovery.isDone()) {
            discovery.hold(call);
            return;
        }
        if (!hasLineage() && !call.internal) {
            lineageSearch.hold(call);
            return;
        }
        Invalid objection = call.internal ? null : pin.objectionToCalls();
        if (objection == null) objection = pin.objectionUnlessIn(call.onlyIn);
        if (objection != null) {
            turnAway(call, objection);
            return;
        }
        Invalid lost = call.convertPositions();
        if (lost != null) {
            if (call instanceof AppendCall append) turnAwayUnlessItsKeyIsUsed(append, lost);
            else turnAway(call, lost);
            return;
        }
        if (call instanceof AppendCall append && append.place != null && append.place.isTooLateToLead()) {
            call.giveUp(null);
            return;
        }
        Node node = call instanceof ReadCall<?> read ? nodeForRead(read) : members.forAppends();
        if (node != null && call instanceof AppendCall append && tagOrder.holds(append)) {
            if (call.attempts == 0) call.setBack("an earlier append on one of its tags has no answer yet");
        } else if (node != null) {
            node.exchange().send(call);
            if (!node.voter && call instanceof ReadCall<?> read && read.ofADecision && call.attempts == 1)
                loop.eventLoop.schedule(() -> askAVoterToo(call), REPLICA_PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            if (call.attempts == 0) call.setBack("no node can be reached");
            retry(call);
        }
    }

    /** It may be a resend of one that the fork has kept, and its caller must not be told that it failed. */
    private void turnAwayUnlessItsKeyIsUsed(AppendCall call, Invalid lost) {
        UUID askedIn = history();
        call.setBack("its key could not be looked up, and " + lost.message());
        Promise<KeyLookup> lookup = new Promise<>();
        lookup.whenComplete((found, failure) -> {
            if (call.isDone() || (failure != null && Causes.unwrap(failure) instanceof UnavailableException)) return;
            if (failure == null && (found.committed() != null || found.declined() != null)) call.keyIsUsedIn = askedIn;
            if (Objects.equals(call.keyIsUsedIn, askedIn) || !pin.isPinned(askedIn)) dispatch(call);
            else turnAway(call, lost);
        });
        var read = new ReadCall.OfAKey(this, call.firstKey(), Consistency.FRESH, call.deadlineNanos, lookup);
        read.internal = true;
        startAtOnce(read);
    }

    /** Reads go to a read replica, unless a buyer would have to wait there for events that a voter has already. */
    private @Nullable Node nodeForRead(ReadCall<?> call) {
        Node replica = call.attempts == 0 ? members.replicaReader() : null;
        boolean suits =
                replica != null && (!call.ofADecision || call.isSatisfiedBy(Math.max(seenLongAgo, replica.reached)));
        return suits ? replica : members.home();
    }

    /** A buyer should not sit out a read replica's pause, or its lag. The first answer counts. */
    private void askAVoterToo(Call<?> call) {
        if (call.isDone() || call.attempts != 1) return;
        Node other = members.home();
        if (other != null && other.voter) other.exchange().send(call);
    }

    private void resend(Call<?> call) {
        counters.count(Counters.Of.RESENDS);
        dispatch(call);
    }

    private void retry(Call<?> call) {
        // From here on, no attempt that is still out is the latest.
        call.attempts++;
        if (call instanceof AppendCall append && append.place != null && append.place.onAttemptFailed()) return;
        alert = true;
        retries(call.kind).add(call, System.nanoTime());
    }

    @Override
    void attemptFailed(Call<?> call, Node node) {
        // No node is to blame for an attempt that met a change of leader.
        if (call.attemptTick >= leaderSinceTick && !node.isMerelyBusy(call)) avoid(node);
        limits.of(call).onAttemptFailed(call.kind == Call.Kind.APPEND, call.setback.reason());
        limits.of(call).onToldToWait(call.setback.retryAfter().toNanos());
        retry(call);
    }

    @Override
    void succeeded(Call<?> call, long reach) {
        see(reach, call.answerTerm);
        long tookNanos = System.nanoTime() - call.startedNanos;
        if (call instanceof AppendCall append && append.lostToARival()) counters.count(Counters.Of.CONFLICTS);
        else if (!call.internal) limits.of(call).onAnswer(call.kind == Call.Kind.APPEND, tookNanos);
        if (call instanceof AppendCall append && append.hasCommitted())
            Tick.ofThisThread().committed(tookNanos);
        if (call.kind == Call.Kind.APPEND) appendAnsweredTick = loop.ticks();
        retries(call.kind).succeeded();
    }

    @Override
    void heard(Node node, Wire.Replies replies, boolean fromAnotherHistory) {
        if (fromAnotherHistory) {
            avoid(node);
        } else if (members.learn(node, replies)) {
            // The first one that a client hears of has replaced nobody.
            if (counters.snapshot().leaderChanges() > 0) leaderSinceTick = loop.ticks();
            counters.count(Counters.Of.LEADER_CHANGES);
            limits.onNewLeader();
            appendRetries.startAfresh();
            readRetries.startAfresh();
        }
    }

    @Override
    void tick(long nowNanos) {
        if (!discovery.isDone()) discovery.tick();
        else if (!hasLineage()) lineageSearch.tick();
        else members.refreshIfDue();
        if (isReviewing()) review();
        appendRetries.tick(nowNanos);
        readRetries.tick(nowNanos);
        super.tick(nowNanos);
        if (limits.reviewIfDue() && slowHome.shouldLeave(limits.latencyNanos())) members.tryAnotherHome();
    }

    private void review() {
        alert = !hasLineage() || !appendRetries.isEmpty() || !readRetries.isEmpty() || limits.hasWaiting();
        seenLongAgo = seenLately;
        seenLately = lastSeen();
        boolean appendsStuck = !appendRetries.isEmpty() && loop.ticks() - appendAnsweredTick >= slackTicks();
        for (Node node : members.all()) {
            Exchange exchange = node.openExchange();
            if (exchange == null) continue;
            if (!exchange.isTransferring()) {
                appendsStuck |= reviewAppends(node, exchange);
                reviewReads(node, exchange);
            }
            exchange.review(RECONNECT_AFTER_TICKS);
        }
        if (appendsStuck) members.probe();
    }

    /**
     * Sends appends again that date from an earlier leader, or wait on a node that is silent or cannot reach the leader.
     * Returns whether to ask who leads.
     */
    private boolean reviewAppends(Node node, Exchange exchange) {
        long stalledTicks = exchange.stalledTicks(Call.Kind.APPEND) - slackTicks();
        if (stalledTicks < REVIEW_EVERY_TICKS || members.all().size() == 1) return false;
        boolean lost = exchange.isSilent() || isCutOff(node, exchange);
        if (stalledTicks < Exchange.PATIENCE_TICKS) return false;
        long sinceNewLeader = loop.ticks() - leaderSinceTick + 1;
        if (!lost && !node.isShunned() && sinceNewLeader < FRONT_PATIENCE_TICKS) return true;
        List<Call<?>> moved = exchange.overdue(Call.Kind.APPEND, call -> lost ? 0 : sinceNewLeader);
        if (lost && !moved.isEmpty()) avoid(node);
        Node better = members.forAppends();
        if (better == null || !better.isResponsive() || (lost && better.equals(node))) return true;
        moved.forEach(call -> moveOn(call, node));
        if (!moved.isEmpty()) appendRetries.startAfresh();
        return !exchange.isSilent();
    }

    /** A slow append proves nothing, since the leader holds losers until their turn. Nobody holds an empty fresh read. */
    private boolean isCutOff(Node node, Exchange exchange) {
        Node leader = members.leader();
        if (leader == null || leader.equals(node)) return false;
        long stalledSinceTick = loop.ticks() - exchange.stalledTicks(Call.Kind.APPEND);
        if (exchange.probe != null && exchange.probedTick >= Math.max(leaderSinceTick, stalledSinceTick))
            return loop.ticks() - exchange.probedTick >= Exchange.PATIENCE_TICKS + slackTicks()
                    && leader.exchange().silentTicks() < REVIEW_EVERY_TICKS;
        exchange.probe = exchange.sendProbe(Consistency.FRESH, deadline(HeadSearch.TIMEOUT));
        exchange.probedTick = loop.ticks();
        leader.exchange().ping();
        return false;
    }

    /** A node that is cut off still answers pings, but cannot reach the head that a read asks for. */
    private void reviewReads(Node node, Exchange exchange) {
        if (members.all().size() == 1) return;
        boolean stalled = exchange.stalledTicks(Call.Kind.READ) >= READ_PATIENCE_TICKS + slackTicks();
        int patience = stalled ? READ_PATIENCE_TICKS : LONE_READ_PATIENCE_TICKS;
        if (!stalled && !exchange.hasBeenOvertakenBy(patience)) return;
        for (Call<?> call : exchange.overdue(Call.Kind.READ, read -> (long) patience * read.attempts)) {
            if (!exchange.isSilent() && ((ReadCall<?>) call).isLikelyAtWork(exchange)) continue;
            call.setBack(node.address + " did not answer in time");
            attemptFailed(call, node);
        }
    }

    private void moveOn(Call<?> call, Node from) {
        call.setBack(from.address + " did not answer in time");
        retry(call);
    }

    @Override
    void avoid(Node node) {
        members.avoid(node, Node.SHUN_TICKS);
    }

    private Retries retries(Call.Kind kind) {
        return kind == Call.Kind.APPEND ? appendRetries : readRetries;
    }

    @Override
    Collection<Node> nodes() {
        return members.all();
    }

    @Override
    @Nullable
    Node nodeForFeed() {
        return members.forFeed(feeds.size() <= 1);
    }

    @Override
    @Nullable
    Node nodeForAppends() {
        Node leader = members.leader();
        return leader != null && !leader.isShunned() ? leader : members.forAppends();
    }

    @Override
    boolean triesAgain() {
        return true;
    }

    @Override
    @Nullable
    Discovery discovery() {
        return discovery.isDone() ? null : discovery;
    }

    @Override
    void learn(NodeStatus status) {
        if (isClosed()) return;
        if (pin.follow(status)) startOver();
        if (hasLineage()) lineageSearch.finish();
    }

    private void startOver() {
        // Nothing more may be heard of the history that was left: it could lie beyond the fork point.
        headSearch.startOver();
        members.startOver();
        List.copyOf(feeds).forEach(Feed::startOver);
        appendRetries.startAfresh();
        readRetries.startAfresh();
    }

    @Override
    CompletableFuture<Boolean> isStray(Node foreign) {
        return strays.include(foreign);
    }

    @Override
    void see(long position, long term) {
        pin.see(position, term);
    }
}

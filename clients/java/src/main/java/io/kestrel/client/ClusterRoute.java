package io.kestrel.client;

import io.kestrel.client.decision.Decider;
import io.kestrel.client.flow.ConcurrencyLimit;
import io.kestrel.client.flow.Task;
import io.kestrel.model.AddressList;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Causes;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.protocol.Wire;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends each call to the best node and tries again until its deadline. An attempt that looks stuck is not withdrawn but
 * joined by another elsewhere, so a wrong suspicion costs one more request and no time.
 */
final class ClusterRoute extends Route {
    private static final int READ_PATIENCE_TICKS = Loop.ticksIn(150);
    private static final int LONE_READ_PATIENCE_TICKS = Loop.ticksIn(1_000);
    private static final int APPEND_PATIENCE_TICKS = Loop.ticksIn(100);
    private static final int REVIEW_EVERY_TICKS = Loop.ticksIn(50);
    private static final int RECONNECT_AFTER_TICKS = Loop.ticksIn(10_000);
    private static final int FIND_HEAD_MILLIS = 900;
    private static final int REPLICA_PATIENCE_MILLIS = 5;
    private static final int MOST_SLACK_MILLIS = 1_000;

    /** One may come from a stray address, which the next search avoids. */
    private static final int OTHER_HISTORIES_TO_BELIEVE = 3;

    private final Members members;
    private final Discovery discovery;
    private final Strays strays = new Strays(this);
    private final Retries appendRetries = new Retries(this::resend);
    private final Retries readRetries = new Retries(this::resend);
    private final ConcurrencyLimit limit;
    private final SlowReads slowReads = new SlowReads(new SplittableRandom());
    // Clients on one loop take their turns to review, so that their probes do not arrive together.
    private final int reviewPhase = ThreadLocalRandom.current().nextInt(REVIEW_EVERY_TICKS);
    private long leaderSinceTick;
    private long appendAnsweredTick;
    private long findHeadAtTick;
    private Position headFound = Position.END;
    private long headSoughtAtTick;

    // How often the search for the head has met another history since it last succeeded, and the latest such answer.
    private int otherHistories;
    private @Nullable InvalidRequestException otherHistory;
    private long otherHistorySoughtAtTick;

    // What had been seen one and two reviews ago. A healthy read replica lags by less than that.
    private long seenLately;
    private long seenLongAgo;

    final Decider decider;

    ClusterRoute(
            Loop loop,
            AddressList seeds,
            Credentials credentials,
            @Nullable UUID history,
            int mostCalls,
            boolean shedsExcess) {
        super(loop, credentials, new Pin(history), mostCalls);
        this.limit = new ConcurrencyLimit(shedsExcess, System::nanoTime);
        this.members = new Members(this, seeds.addresses());
        this.discovery = new Discovery(this, members, seeds, history);
        this.decider = new Decider(new WholeReads(this, true), loop::later);
    }

    /** Asked on the caller's thread before anything else is done, since most calls of an overload end here. */
    boolean refusesNewCalls() {
        return limit.refusesNewCall();
    }

    @Override
    int slackTicks() {
        return Loop.ticksIn((int) Math.min(MOST_SLACK_MILLIS, 2 * TimeUnit.NANOSECONDS.toMillis(limit.queueNanos())));
    }

    @Override
    void begin(Task task) {
        limit.offer(task);
    }

    @Override
    void dispatch(Call<?> call) {
        if (!discovery.isDone()) {
            discovery.hold(call);
            return;
        }
        Invalid objection = call.internal ? null : objectionTo(call.madeIn, call::furthestGiven);
        if (objection != null) {
            turnAway(call, objection);
            return;
        }
        Node node = call instanceof ReadCall<?> read ? nodeForRead(read) : members.forAppends();
        if (node != null) {
            node.exchange().send(call);
            if (!node.voter && call instanceof ReadCall<?> read && read.ofADecision && call.attempts == 1)
                loop.eventLoop.schedule(() -> askAVoterToo(call), REPLICA_PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            if (call.attempts == 0) call.setBack("no node can be reached");
            retry(call);
        }
    }

    /** Reads go to a read replica, unless a buyer would have to wait there for events that a voter has already. */
    private @Nullable Node nodeForRead(ReadCall<?> call) {
        Node replica = call.attempts == 0 ? members.replicaReader() : null;
        boolean suits =
                replica != null && (!call.ofADecision || call.isSatisfiedBy(Math.max(seenLongAgo, replica.reached)));
        return suits ? replica : members.forReads();
    }

    /** A buyer should not sit out a read replica's pause, or its lag. The first answer counts. */
    private void askAVoterToo(Call<?> call) {
        if (call.answer.isDone() || call.attempts != 1) return;
        Node other = members.forReads();
        if (other != null && other.voter) other.exchange().send(call);
    }

    private void resend(Call<?> call) {
        counters.count(Counters.Of.RESENDS);
        dispatch(call);
    }

    private void retry(Call<?> call) {
        // From here on, no attempt that is still out is the latest.
        call.attempts++;
        retries(call.kind).add(call, System.nanoTime());
    }

    @Override
    void attemptFailed(Call<?> call, Node node) {
        if (call.kind == Call.Kind.READ || !node.equals(members.leader())) avoid(node);
        retry(call);
    }

    @Override
    void succeeded(Call<?> call, long reach) {
        see(reach);
        if (call instanceof AppendCall append && append.lostToARival()) counters.count(Counters.Of.CONFLICTS);
        else limit.onAnswer(call.kind == Call.Kind.APPEND, System.nanoTime() - call.startedNanos);
        if (call.kind == Call.Kind.APPEND) appendAnsweredTick = loop.ticks();
        retries(call.kind).succeeded();
    }

    @Override
    void heard(Node node, Wire.Replies replies, boolean fromAnotherHistory) {
        if (fromAnotherHistory) {
            avoid(node);
        } else if (members.learn(node, replies)) {
            counters.count(Counters.Of.LEADER_CHANGES);
            leaderSinceTick = loop.ticks();
            limit.onNewLeader();
            appendRetries.startAfresh();
            readRetries.startAfresh();
        }
    }

    @Override
    void tick(long nowNanos) {
        if (discovery.isDone()) members.refreshIfDue();
        else discovery.tick();
        boolean reviewing = loop.ticks() % REVIEW_EVERY_TICKS == reviewPhase;
        if (reviewing) {
            seenLongAgo = seenLately;
            seenLately = lastSeen();
        }
        boolean appendsStuck = !appendRetries.isEmpty() && loop.ticks() - appendAnsweredTick >= slackTicks();
        for (Node node : members.all()) {
            Exchange exchange = node.openExchange();
            if (exchange == null) continue;
            exchange.tick();
            if (!reviewing) continue;
            appendsStuck |= reviewAppends(node, exchange);
            reviewReads(node, exchange);
            if (exchange.silentTicks() >= RECONNECT_AFTER_TICKS) exchange.end("it has gone silent");
        }
        if (reviewing && appendsStuck) members.probe();
        appendRetries.tick(nowNanos);
        readRetries.tick(nowNanos);
        super.tick(nowNanos);
        if (limit.reviewIfDue()
                && slowReads.shouldLeave(limit.queueNanos(false), limit.queueNanos(true), members.readsAtLeader()))
            members.tryAnotherReader();
    }

    /** Moves appends that wait on a silent node or date from an earlier leader. Returns whether to ask who leads. */
    private boolean reviewAppends(Node node, Exchange exchange) {
        if (exchange.stalledTicks(Call.Kind.APPEND) < APPEND_PATIENCE_TICKS + slackTicks()) return false;
        Node better = members.forAppends();
        if (better == null || better.equals(node) || !better.isResponsive()) return true;
        int sinceNewLeader = (int) Math.min(loop.ticks() - leaderSinceTick, Integer.MAX_VALUE);
        int patience = exchange.isSilent() ? 0 : sinceNewLeader;
        List<Call<?>> moved = exchange.overdue(Call.Kind.APPEND, call -> patience);
        moved.forEach(call -> moveOn(call, node));
        if (!moved.isEmpty()) appendRetries.startAfresh();
        return !exchange.isSilent();
    }

    /** A node that is cut off still answers pings, but cannot reach the head that a read asks for. */
    private void reviewReads(Node node, Exchange exchange) {
        if (members.all().size() == 1) return;
        boolean stalled = exchange.stalledTicks(Call.Kind.READ) >= READ_PATIENCE_TICKS + slackTicks();
        int patience = stalled ? READ_PATIENCE_TICKS : LONE_READ_PATIENCE_TICKS;
        if (!stalled && !exchange.hasBeenOvertakenBy(patience)) return;
        for (Call<?> call : exchange.overdue(Call.Kind.READ, read -> patience * read.attempts)) {
            if (!exchange.isSilent() && ((ReadCall<?>) call).isLikelyAtWork(this, exchange)) continue;
            moveOn(call, node);
            avoid(node);
        }
    }

    private void moveOn(Call<?> call, Node from) {
        call.setBack(from.address + " did not answer in time");
        retry(call);
    }

    @Override
    void avoid(Node node) {
        node.shun(Node.SHUN_TICKS);
        if (node.equals(members.forReads())) members.reconsiderReader();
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
        Node replica = feeds.size() > 1 ? members.chooseReplica() : members.replicaReader();
        return replica != null ? replica : members.choose();
    }

    @Override
    @Nullable
    Node nodeForAppends() {
        return members.forAppends();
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
        if (isClosed() || !pin.follow(status)) return;
        // Nothing more may be heard of the history that was left: it could lie beyond the fork point.
        otherHistories = 0;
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
    void see(long position) {
        pin.see(position);
    }

    @Override
    void findHead() {
        if (loop.ticks() < findHeadAtTick) return;
        findHeadAtTick = loop.ticks() + Loop.ticksIn(FIND_HEAD_MILLIS);
        long soughtAtTick = loop.ticks();
        ReadCall<ReadResult> call = ReadCall.of(
                this, Read.of(), false, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(FIND_HEAD_MILLIS));
        call.internal = true;
        submit(call);
        call.answer.whenComplete((fresh, failure) -> {
            if (failure == null) {
                headFound = fresh.head();
                headSoughtAtTick = soughtAtTick;
                otherHistories = 0;
            } else if (Causes.unwrap(failure) instanceof InvalidRequestException invalid
                    && invalid.answer().kind() == Invalid.Kind.OTHER_HISTORY) {
                otherHistories++;
                otherHistory = invalid;
                otherHistorySoughtAtTick = soughtAtTick;
            }
        });
    }

    @Override
    @Nullable
    InvalidRequestException otherHistoryFoundSince(long tick) {
        return otherHistories >= OTHER_HISTORIES_TO_BELIEVE && otherHistorySoughtAtTick > tick ? otherHistory : null;
    }

    @Override
    Position headFoundSince(long tick) {
        return headSoughtAtTick > tick ? headFound : Position.END;
    }
}

package io.kestrel.client;

import io.kestrel.client.flow.ConcurrencyLimit;
import io.kestrel.client.flow.Deadlines;
import io.kestrel.client.flow.Task;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.Answer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a client's calls go, and what happens when an attempt fails. This half is common to a whole cluster and a single
 * node: it bounds the calls under way, and answers each by its deadline.
 *
 * <p>Only the methods that make a call, and {@code close}, may be called off the loop.
 */
abstract class Route {
    static final String CLOSED = "the client is closed";

    private static final Logger LOG = LoggerFactory.getLogger(KestrelClient.class);
    private static final int WARN_EVERY_TICKS = Loop.ticksIn(30_000);
    private static final Refused CLOSING = new Refused(CLOSED, Duration.ZERO);

    final Loop loop;
    final Credentials credentials;
    final Pin pin;
    final Counters counters = new Counters();
    final Set<Feed<?>> feeds = new HashSet<>();

    private final int mostCalls;
    final Deadlines deadlines = new Deadlines();

    /** What other threads have submitted. */
    private final Queue<Task> inbox = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean inboxIsDue = new AtomicBoolean();
    private boolean closed;
    private long warnAtTick;

    Route(Loop loop, Credentials credentials, Pin pin, int mostCalls) {
        this.pin = pin;
        this.loop = loop;
        this.credentials = credentials;
        this.mostCalls = mostCalls;
    }

    abstract void dispatch(Call<?> call);

    /** Takes on a new call or decision. */
    void begin(Task task) {
        task.start();
    }

    /** Added to every patience while answers are slow. Suspecting a node that is merely busy only adds to its work. */
    int slackTicks() {
        return 0;
    }

    /** The call's latest attempt was refused, is in doubt or was lost. */
    abstract void attemptFailed(Call<?> call, Node node);

    /** Every node known, those that the user named first. */
    abstract Collection<Node> nodes();

    /** A node for a scan or a subscription, or null if none is worth trying now. */
    abstract @Nullable Node nodeForFeed();

    /** The leader, if it is known and well. */
    abstract @Nullable Node nodeForAppends();

    abstract boolean triesAgain();

    final @Nullable UUID history() {
        return pin.history();
    }

    /** A node has told of itself. The client may take its history. */
    void learn(NodeStatus status) {}

    /** Null once calls may be sent. */
    @Nullable
    Discovery discovery() {
        return null;
    }

    /**
     * Why a call may not be sent, or null.
     *
     * @param madeIn the history that its positions belong to
     */
    final @Nullable Invalid objectionTo(@Nullable UUID madeIn, Supplier<Position> furthest) {
        Invalid toAll = pin.objectionToCalls();
        return toAll != null || !pin.isOrigin(madeIn) ? toAll : pin.objectionToReader(madeIn, furthest.get());
    }

    /** Answers as a node would that turns this attempt away. An earlier one stays in doubt. */
    final void turnAway(Call<?> call, Invalid why) {
        call.countAsSent();
        settle(call, new Answer.ToAnyCall(why), ++call.attempts);
    }

    /** Whether a node that has another history is merely to be passed over. It completes on the loop. */
    CompletableFuture<Boolean> isStray(Node foreign) {
        return CompletableFuture.completedFuture(false);
    }

    /** The node answers, but others should come first for a while. */
    void avoid(Node node) {}

    /** A message arrived, with whatever it says about the cluster. */
    void heard(Node node, Wire.Replies replies, boolean fromAnotherHistory) {}

    /** The call has its final answer, which its caller has not seen yet. */
    void succeeded(Call<?> call, long reach) {}

    void see(long position) {}

    /** A subscription stands still. Only a fresh head can tell a quiet log from a node that is cut off. */
    void findHead() {}

    /** What {@link #findHead} last found, if it began to look after this tick, and otherwise {@code Position.END}. */
    Position headFoundSince(long tick) {
        return Position.END;
    }

    /** Set if {@link #findHead} keeps finding a cluster of another history, and last began to look after this tick. */
    @Nullable
    InvalidRequestException otherHistoryFoundSince(long tick) {
        return null;
    }

    /** One line for all of a client's subscriptions, which may be thousands. */
    final void warnOfStuckSubscription(String why) {
        if (loop.ticks() < warnAtTick) return;
        warnAtTick = loop.ticks() + WARN_EVERY_TICKS;
        LOG.warn("No node is serving a subscription, which keeps trying. The last failure: {}", why);
    }

    final long lastSeen() {
        return pin.lastSeen();
    }

    /** @param ofADecision the decision has had its wait, and its read would go stale in another */
    final CompletableFuture<List<AppendResult>> append(Group group, boolean ofADecision, long deadlineNanos) {
        try {
            return submit(AppendCall.of(this, group, deadlineNanos), ofADecision);
        } catch (InvalidRequestException invalid) {
            if (group.members().isEmpty()) return CompletableFuture.failedFuture(invalid);
            return CompletableFuture.completedFuture(group.answerAll(invalid.answer()));
        }
    }

    final CompletableFuture<List<AppendResult>> abandon(String key, boolean ofADecision, long deadlineNanos) {
        try {
            return submit(AppendCall.abandoning(this, key, deadlineNanos), ofADecision);
        } catch (InvalidRequestException invalid) {
            return CompletableFuture.completedFuture(List.of(invalid.answer()));
        }
    }

    final CompletableFuture<ReadResult> read(Read read, boolean ofADecision, long deadlineNanos) {
        try {
            return submit(ReadCall.of(this, read, ofADecision, deadlineNanos), ofADecision);
        } catch (InvalidRequestException invalid) {
            return CompletableFuture.failedFuture(invalid);
        }
    }

    final CompletableFuture<KeyLookup> lookUp(
            String key, Consistency consistency, boolean ofADecision, long deadlineNanos) {
        try {
            return submit(ReadCall.of(this, key, consistency, deadlineNanos), ofADecision);
        } catch (InvalidRequestException invalid) {
            return CompletableFuture.failedFuture(invalid);
        }
    }

    final Consistency notGoingBack(Consistency wanted) {
        long seen = lastSeen();
        boolean behind = wanted instanceof Consistency.AtLeast atLeast
                && atLeast.position().value() < seen;
        return behind ? Consistency.atLeast(Position.of(seen)) : wanted;
    }

    final void submit(Task task) {
        if (loop.eventLoop.inEventLoop()) {
            admit(task, false);
            return;
        }
        inbox.add(task);
        if (inboxIsDue.getAndSet(true) || loop.later(this::admitInbox)) return;
        inboxIsDue.set(false);
        for (Task left = inbox.poll(); left != null; left = inbox.poll()) left.giveUp(CLOSING);
    }

    /** All in one go. As tasks of the loop they would queue where no limit sees them, and ahead of its timer. */
    private void admitInbox() {
        inboxIsDue.set(false);
        for (int due = inbox.size(); due > 0; due--) {
            Task task = inbox.poll();
            if (task != null) admit(task, false);
        }
    }

    private <T> CompletableFuture<T> submit(Call<T> call, boolean ofADecision) {
        if (ofADecision) admit(call, true);
        else submit(call);
        return call.answer;
    }

    private void admit(Task task, boolean ofADecision) {
        if (closed) {
            task.giveUp(CLOSING);
        } else if (!ofADecision && deadlines.size() >= mostCalls) {
            String why = "this client already has " + mostCalls + " calls under way";
            task.giveUp(new Refused(why, ConcurrencyLimit.OVERLOADED.retryAfter()));
        } else {
            deadlines.add(task);
            if (ofADecision) task.start();
            else begin(task);
        }
    }

    /** Returns false if the reply is not final. The first final reply to any attempt is the answer. */
    final <T> boolean settle(Call<T> call, Answer reply, int attempt) {
        if (call.isDone()) {
            call.end();
            return true;
        }
        T value;
        try {
            value = call.interpret(reply, attempt);
        } catch (InvalidRequestException invalid) {
            call.end();
            call.answer.completeExceptionally(invalid);
            return true;
        }
        if (value == null) return false;
        succeeded(call, call.reach(value));
        call.end();
        call.answer.complete(value);
        return true;
    }

    void tick(long nowNanos) {
        if (!feeds.isEmpty()) List.copyOf(feeds).forEach(Feed::tick);
        deadlines.expire(nowNanos);
    }

    final boolean isClosed() {
        return closed;
    }

    final void start() {
        if (!loop.later(() -> loop.add(this))) throw new IllegalStateException("the client runtime is closed");
    }

    final void close() {
        loop.later(() -> {
            if (closed) return;
            closed = true;
            loop.remove(this);
            deadlines.giveUpAll(CLOSING);
            Discovery unfinished = discovery();
            if (unfinished != null) unfinished.close();
            List.copyOf(feeds).forEach(Feed::close);
            List.copyOf(nodes()).forEach(node -> node.close(CLOSED));
        });
    }
}

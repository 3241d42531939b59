package io.kestrel.client;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Where a client's calls go, and what happens when an attempt fails. This half is common to a whole cluster and a single
 * node: it bounds the calls under way, and answers each by its deadline.
 *
 * <p>Only {@code append}, {@code read}, {@code lookUp} and {@code close} may be called off the loop.
 */
abstract class Route {
    static final String CLOSED = "the client is closed";
    static final AppendResult.Refused OVERLOADED =
            new AppendResult.Refused("the cluster is overloaded, so the call was not sent", Duration.ofMillis(100));

    private static final long SWEEP_REST_NANOS_PER_CALL = 200_000;
    private static final long LONGEST_SWEEP_REST_NANOS = 100_000_000;

    final Loop loop;
    final Credentials credentials;
    final Counters counters = new Counters();
    final Set<Feed<?>> feeds = new HashSet<>();
    private final int mostCalls;
    private final Set<Call<?>> calls = new LinkedHashSet<>();
    private long earliestDeadlineNanos;
    private boolean closed;

    Route(Loop loop, Credentials credentials, int mostCalls) {
        this.loop = loop;
        this.credentials = credentials;
        this.mostCalls = mostCalls;
    }

    abstract void dispatch(Call<?> call);

    /** Takes on a new call. */
    void begin(Call<?> call) {
        dispatch(call);
    }

    void onClosed() {}

    /** Added to every patience while answers are slow. Suspecting a node that is merely busy only adds to its work. */
    int slackTicks() {
        return 0;
    }

    /** The call is over, with or without an answer. */
    void ended(Call<?> call) {}

    /** The call's latest attempt was refused, is in doubt or was lost. */
    abstract void attemptFailed(Call<?> call, Node node);

    /** Every node known, those that the user named first. */
    abstract Collection<Node> nodes();

    /** A node for a scan or a subscription, or null if none is worth trying now. */
    abstract @Nullable Node nodeForFeed();

    /** The leader, if it is known and well. */
    abstract @Nullable Node nodeForAppends();

    abstract boolean triesAgain();

    @Nullable
    UUID history() {
        return null;
    }

    /** Returns false if the client is pinned to another history. */
    boolean acceptHistory(String history) {
        return true;
    }

    /** A message arrived, with whatever it says about the cluster. */
    void heard(Node node, Wire.Replies replies, boolean fromAnotherHistory) {}

    /** The call has its final answer, which its caller has not seen yet. */
    void succeeded(Call<?> call, long reach) {}

    void see(long position) {}

    /** A subscription stands still. Only a fresh head can tell a quiet log from a node that is cut off. */
    void findHead() {}

    long lastSeen() {
        return 0;
    }

    final CompletableFuture<List<AppendResult>> append(Group group, long deadlineNanos) {
        return append(group, false, deadlineNanos);
    }

    final CompletableFuture<List<AppendResult>> append(Group group, boolean decided, long deadlineNanos) {
        try {
            AppendCall call = new AppendCall(group, deadlineNanos);
            call.finishesEarlierWork = decided;
            return submit(call);
        } catch (InvalidRequestException invalid) {
            if (group.members().isEmpty()) return CompletableFuture.failedFuture(invalid);
            return CompletableFuture.completedFuture(group.answerAll(invalid.answer()));
        }
    }

    final CompletableFuture<AppendResult> abandon(String key, long deadlineNanos) {
        return submit(new AppendCall(key, deadlineNanos)).thenApply(answers -> answers.get(0));
    }

    final CompletableFuture<ReadResult> read(Read read, long deadlineNanos) {
        return read(read, false, deadlineNanos);
    }

    final CompletableFuture<ReadResult> read(Read read, boolean hurried, long deadlineNanos) {
        try {
            Consistency floor = notGoingBack(read.consistency());
            return submit(ReadCall.of(read.with(floor), deadlineNanos).hurriedTo(hurried ? floor : Consistency.ANY));
        } catch (InvalidRequestException invalid) {
            return CompletableFuture.failedFuture(invalid);
        }
    }

    final CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency, long deadlineNanos) {
        return lookUp(key, consistency, false, deadlineNanos);
    }

    final CompletableFuture<KeyLookup> lookUp(
            String key, Consistency consistency, boolean hurried, long deadlineNanos) {
        try {
            Consistency floor = notGoingBack(consistency);
            return submit(ReadCall.of(key, floor, deadlineNanos).hurriedTo(hurried ? floor : Consistency.ANY));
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

    private <T> CompletableFuture<T> submit(Call<T> call) {
        if (!loop.run(() -> admit(call))) refuse(call, CLOSED);
        return call.answer;
    }

    private void admit(Call<?> call) {
        if (closed || calls.size() >= mostCalls) {
            refuse(call, closed ? CLOSED : "this client already has " + mostCalls + " calls under way");
            return;
        }
        if (calls.isEmpty() || call.deadlineNanos - earliestDeadlineNanos < 0)
            earliestDeadlineNanos = call.deadlineNanos;
        calls.add(call);
        counters.count(call.kind == Call.Kind.APPEND ? Counters.Of.APPENDS : Counters.Of.READS);
        begin(call);
    }

    /** Refuses a call that was admitted but never sent. */
    final void shed(Call<?> call) {
        forget(call);
        call.setback = OVERLOADED;
        call.giveUp();
    }

    private static void refuse(Call<?> call, String why) {
        call.setback = new AppendResult.Refused(why, Duration.ofMillis(100));
        call.giveUp();
    }

    /** Returns false if the reply is not final. The first final reply to any attempt is the answer. */
    final <T> boolean settle(Call<T> call, Answer reply) {
        if (call.answer.isDone()) return true;
        T value;
        try {
            value = call.interpret(reply);
        } catch (InvalidRequestException invalid) {
            forget(call);
            call.answer.completeExceptionally(invalid);
            return true;
        }
        if (value == null) return false;
        forget(call);
        succeeded(call, call.reach(value));
        call.answer.complete(value);
        return true;
    }

    final void giveUp(Call<?> call) {
        forget(call);
        call.giveUp();
    }

    private void forget(Call<?> call) {
        calls.remove(call);
        ended(call);
    }

    void tick(long nowNanos) {
        if (!feeds.isEmpty()) List.copyOf(feeds).forEach(Feed::tick);
        if (calls.isEmpty() || nowNanos - earliestDeadlineNanos < 0) return;
        List<Call<?>> late = new ArrayList<>();
        earliestDeadlineNanos = nowNanos + TimeUnit.HOURS.toNanos(1);
        for (Call<?> call : calls) {
            if (nowNanos - call.deadlineNanos >= 0) late.add(call);
            else if (call.deadlineNanos - earliestDeadlineNanos < 0) earliestDeadlineNanos = call.deadlineNanos;
        }
        // Under a backlog some deadline is always due, and the walk must not take the time that would clear it.
        long restedNanos = nowNanos + Math.min(calls.size() * SWEEP_REST_NANOS_PER_CALL, LONGEST_SWEEP_REST_NANOS);
        if (earliestDeadlineNanos - restedNanos < 0) earliestDeadlineNanos = restedNanos;
        late.forEach(this::giveUp);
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
            for (Call<?> call : List.copyOf(calls)) {
                call.setBack(CLOSED);
                giveUp(call);
            }
            onClosed();
            List.copyOf(feeds).forEach(Feed::close);
            List.copyOf(nodes()).forEach(node -> node.close(CLOSED));
        });
    }
}

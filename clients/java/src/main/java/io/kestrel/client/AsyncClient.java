package io.kestrel.client;

import io.kestrel.client.decision.Decider;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Outcome;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/**
 * The calls of {@link KestrelClient}, which describes them, without blocking. Futures complete on the client's event
 * loop, so what depends on them must not block either. The exception is an append that was made on another thread, and whose
 * deadline the loop is too busy to keep: the JDK's timer answers that.
 */
public final class AsyncClient {
    private final ClusterRoute route;
    private final WholeReads reads;
    private final Duration timeout;

    AsyncClient(ClusterRoute route, Duration timeout) {
        this.route = route;
        this.reads = new WholeReads(route, false);
        this.timeout = timeout;
    }

    /** This future never fails. */
    public CompletableFuture<AppendResult> append(Append append) {
        return append(Group.of(append)).thenApply(answers -> answers.get(0));
    }

    public CompletableFuture<List<AppendResult>> append(Group group) {
        if (route.refusesNewCalls()) return CompletableFuture.completedFuture(group.answerAll(Route.OVERLOADED));
        CompletableFuture<List<AppendResult>> answers = route.append(group, deadlineNanos());
        return route.loop.eventLoop.inEventLoop() ? answers : Backstop.limitAppend(answers, group, timeout);
    }

    /** This future never fails. */
    public CompletableFuture<AppendResult> abandon(String key) {
        return route.abandon(key, deadlineNanos());
    }

    /** This future fails only if the decision's own rule throws. */
    public <R> CompletableFuture<Outcome<R>> decide(Decision<R> decision) {
        if (route.refusesNewCalls())
            return CompletableFuture.completedFuture(Decider.refused(decision, Route.OVERLOADED));
        CompletableFuture<Outcome<R>> outcome = new CompletableFuture<>();
        long deadlineNanos = deadlineNanos();
        if (!route.loop.run(() -> route.decider.decide(decision, deadlineNanos, outcome))) {
            outcome.complete(Decider.refused(decision, new AppendResult.Refused(Route.CLOSED, Duration.ZERO)));
        }
        return outcome;
    }

    public CompletableFuture<ReadResult> read(Read read) {
        if (route.refusesNewCalls())
            return CompletableFuture.failedFuture(
                    new UnavailableException(Route.OVERLOADED.reason(), Route.OVERLOADED.retryAfter()));
        return reads.read(read, deadlineNanos());
    }

    public CompletableFuture<Long> count(Query query) {
        return read(Read.of(Selection.count(query)))
                .thenApply(result -> result.first().count());
    }

    public CompletableFuture<KeyLookup> lookUp(String key) {
        return lookUp(key, Consistency.FRESH);
    }

    public CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency) {
        return route.lookUp(key, consistency, deadlineNanos());
    }

    public Subscription subscribe(Query query, Position after) {
        return new Subscription(route, query, after);
    }

    public CompletableFuture<NodeStatus> status() {
        return new Admin(route, timeout).status();
    }

    public Position lastSeen() {
        return Position.of(route.lastSeen());
    }

    public ClientStats stats() {
        return route.counters.snapshot();
    }

    public AsyncClient withTimeout(Duration newTimeout) {
        return new AsyncClient(route, newTimeout);
    }

    /** The client's event loop. Calls made from it need no hand-off between threads. */
    public ScheduledExecutorService executor() {
        return route.loop.eventLoop;
    }

    private long deadlineNanos() {
        return System.nanoTime() + timeout.toNanos();
    }
}

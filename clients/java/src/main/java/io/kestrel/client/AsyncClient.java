package io.kestrel.client;

import static io.kestrel.client.flow.ConcurrencyLimit.OVERLOADED;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.PendingDecision;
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
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/**
 * The calls of {@link KestrelClient}, which describes them, without blocking. Futures complete on the client's event
 * loop, so what depends on them must not block either. The exception is a call that was made on another thread, and whose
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
        if (route.refusesNewCalls()) return CompletableFuture.completedFuture(group.answerAll(OVERLOADED));
        return backed(
                route.append(unmarked(group), false, deadlineNanos()),
                group.members().size());
    }

    /** This future never fails. */
    public CompletableFuture<AppendResult> abandon(String key) {
        return backed(route.abandon(key, false, deadlineNanos()), 1).thenApply(answers -> answers.get(0));
    }

    /** This future fails only if the decision's own code throws. */
    public <R> CompletableFuture<Outcome<R>> decide(Decision<R> decision) {
        PendingDecision<R> call = new PendingDecision<>(route.decider, decision, deadlineNanos());
        if (route.refusesNewCalls()) {
            call.giveUp(OVERLOADED);
            return call.outcome;
        }
        route.submit(call);
        if (route.loop.eventLoop.inEventLoop()) return call.outcome;
        return Backstop.limit(call.outcome, timeout, () -> call.inDoubt(Backstop.UNKNOWN));
    }

    public CompletableFuture<ReadResult> read(Read read) {
        if (!route.refusesNewCalls()) return backed(reads.read(read, deadlineNanos()));
        return CompletableFuture.failedFuture(new UnavailableException(OVERLOADED.reason(), OVERLOADED.retryAfter()));
    }

    public CompletableFuture<Long> count(Query query) {
        return read(Read.of(Selection.count(query)))
                .thenApply(result -> result.first().count());
    }

    public CompletableFuture<KeyLookup> lookUp(String key) {
        return lookUp(key, Consistency.FRESH);
    }

    public CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency) {
        return backed(route.lookUp(key, consistency, false, deadlineNanos()));
    }

    public Subscription subscribe(Query query, Position after) {
        return new Subscription(route, query, after);
    }

    public Subscription subscribe(Query query, Position after, UUID history) {
        return new Subscription(route, query, after, Objects.requireNonNull(history, "history"), null);
    }

    /**
     * A subscription for a busy log, which makes no objects for its events. Cancel the future to end it. That completes when
     * the client is closed, and fails if the subscription or the visitor does.
     */
    public CompletableFuture<Void> follow(Query query, Position after, EventVisitor visitor) {
        Subscription subscription = new Subscription(route, query, after, route.pin.historyOf(after), visitor);
        CompletableFuture<Void> done = subscription.forEach(never -> {}, Runnable::run);
        done.whenComplete((closed, failure) -> subscription.close());
        return done;
    }

    public CompletableFuture<NodeStatus> status() {
        return new Admin(route, timeout).status();
    }

    public Position lastSeen() {
        return Position.of(route.lastSeen());
    }

    public Optional<UUID> history() {
        return Optional.ofNullable(route.history());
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

    /** The caller knows the key and may send it again, so it cannot count as never sent. */
    private static Group unmarked(Group group) {
        if (group.members().size() != 1 || !group.members().get(0).neverSent()) return group;
        return new Group(group.shared(), List.of(group.members().get(0).withNeverSent(false)));
    }

    private CompletableFuture<List<AppendResult>> backed(CompletableFuture<List<AppendResult>> answers, int members) {
        return route.loop.eventLoop.inEventLoop() ? answers : Backstop.limitAppend(answers, members, timeout);
    }

    private <T> CompletableFuture<T> backed(CompletableFuture<T> read) {
        return route.loop.eventLoop.inEventLoop() ? read : Backstop.limitRead(read, timeout);
    }

    private long deadlineNanos() {
        return System.nanoTime() + timeout.toNanos();
    }
}

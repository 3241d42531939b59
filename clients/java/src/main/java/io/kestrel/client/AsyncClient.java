package io.kestrel.client;

import io.kestrel.client.decision.Decider;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.PendingDecision;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.TimeRange;
import io.kestrel.model.UnavailableException;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * The calls of {@link KestrelClient}, which describes them, without blocking. Futures complete on the client's event
 * loop, so what depends on them must not block either. The exception is a call that was made on another thread, and whose
 * deadline the loop is too busy to keep: the JDK's timer answers that.
 */
public final class AsyncClient {
    private final ClusterRoute route;
    private final Duration timeout;
    private final AppendCall.Options options;

    /** Null in one that is {@link #onlyIn} a history, which is mostly made for a single append. */
    private final @Nullable Decider decider;

    AsyncClient(ClusterRoute route, Duration timeout, AppendCall.Options options) {
        this.options = options;
        this.route = route;
        this.timeout = timeout;
        this.decider = options.onlyIn() == null ? route.decider(options) : null;
    }

    /** This future never fails. */
    public CompletableFuture<AppendResult> append(Append append) {
        Refused refusal = route.refusalOfNewWrites();
        if (refusal != null) return CompletableFuture.completedFuture(refusal);
        return route.append(Traces.capture().apply(unmarked(append)), options, timeout);
    }

    public CompletableFuture<List<AppendResult>> append(Group group) {
        Refused refusal = route.refusalOfNewWrites();
        if (refusal != null) return CompletableFuture.completedFuture(group.answerAll(refusal));
        if (group.members().size() != 1) return route.append(Traces.addTo(group), options, timeout);
        return route.append(
                Traces.addTo(new Group(
                        group.shared(), List.of(unmarked(group.members().get(0))))),
                options,
                timeout);
    }

    /** This future never fails. */
    public CompletableFuture<AppendResult> abandon(String key) {
        return route.abandon(key, timeout);
    }

    /** This future fails only if the decision's own code throws. */
    public <R> CompletableFuture<Outcome<R>> decide(Decision<R> decision) {
        PendingDecision<R> call = new PendingDecision<>(
                decider != null ? decider : route.decider(options),
                decision,
                Traces.capture(),
                Route.deadline(timeout));
        Refused refusal = route.refusalOfNewWrites();
        if (refusal == null) return route.loop.submit(call, call.outcome);
        call.giveUp(refusal);
        return call.outcome;
    }

    public CompletableFuture<ReadResult> read(Read read) {
        Refused refusal = route.refusalOfNewReads();
        if (refusal == null) return route.read(read, timeout);
        return CompletableFuture.failedFuture(new UnavailableException(refusal.reason(), refusal.retryAfter()));
    }

    public CompletableFuture<Long> count(Query query) {
        return read(Read.of(Selection.count(query)))
                .thenApply(result -> result.first().count());
    }

    public CompletableFuture<BigInteger> sum(Query query) {
        return read(Read.of(Selection.sum(query)))
                .thenApply(result -> result.first().sum());
    }

    public CompletableFuture<KeyLookup> lookUp(String key) {
        return lookUp(key, Consistency.FRESH);
    }

    public CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency) {
        return route.lookUp(key, consistency, timeout);
    }

    public Subscription subscribe(Query query, Position after) {
        return new Subscription(route, query, after);
    }

    public Subscription subscribeSince(Query query, Instant since, Position after) {
        return new Subscription(route, query, after, TimeRange.ALWAYS.since(since));
    }

    public Subscription subscribe(Query query, Position after, long term) {
        return new Subscription(route, query, after, TimeRange.ALWAYS, null, term, null);
    }

    public Subscription subscribe(Query query, Position after, UUID history) {
        return subscribe(query, after, history, 0);
    }

    public Subscription subscribe(Query query, Position after, UUID history, long term) {
        return new Subscription(
                route, query, after, TimeRange.ALWAYS, Objects.requireNonNull(history, "history"), term, null);
    }

    /**
     * A subscription for a busy log, which makes no objects for its events. Cancel the future to end it. That completes when
     * the client is closed, and fails if the subscription or the visitor does.
     */
    public CompletableFuture<Void> follow(Query query, Position after, EventVisitor visitor) {
        Subscription subscription = new Subscription(route, query, after, TimeRange.ALWAYS, null, 0, visitor);
        CompletableFuture<Void> done = subscription.forEach(never -> {}, Runnable::run);
        done.whenComplete((closed, failure) -> subscription.close());
        return done;
    }

    public CompletableFuture<NodeStatus> status() {
        return new Admin(route, timeout).status();
    }

    public Position lastSeen() {
        // In this order, since what has been seen holds in any later history.
        Position seen = Position.of(route.lastSeen());
        return route.pin.lineage().handOut(seen);
    }

    public Optional<UUID> history() {
        return Optional.ofNullable(route.history());
    }

    public Position positionIn(UUID history, Position position) {
        return route.pin.lineage().positionIn(history, position.value());
    }

    public Optional<Position> positionOf(Position given) {
        return positionOf(given, 0);
    }

    public Optional<Position> positionOf(Position given, long term) {
        Lineage lineage = route.pin.lineage();
        if (lineage.history == null) return Optional.empty();
        return Optional.of(lineage.handOut(Position.of(lineage.valueOf("position", given, term))));
    }

    public long lastSeenTerm() {
        return history().map(route.pin::termIn).orElse(0L);
    }

    public ClientStats stats() {
        return route.counters.snapshot();
    }

    public AsyncClient withTimeout(Duration newTimeout) {
        return new AsyncClient(route, newTimeout, options);
    }

    /** The same client, for appends that have nothing to do with each other. None waits for an earlier one that shares a tag. */
    public AsyncClient inAnyOrder() {
        return new AsyncClient(route, timeout, new AppendCall.Options(TagOrder.Mode.ANY_ORDER, options.onlyIn()));
    }

    /**
     * The same client, for appends and decisions that rest on a position which it has not seen itself. They commit only in that position's history,
     * and are Invalid if the client is in another, or moves on while they wait.
     */
    public AsyncClient onlyIn(UUID history) {
        return new AsyncClient(
                route, timeout, new AppendCall.Options(options.mode(), Objects.requireNonNull(history, "history")));
    }

    /** The client's event loop. Calls made from it need no hand-off between threads. */
    public ScheduledExecutorService executor() {
        return route.loop.eventLoop;
    }

    /** The caller knows the key and may send it again, so it cannot count as never sent. */
    private static Append unmarked(Append append) {
        return append.neverSent() ? append.withNeverSent(false) : append;
    }
}

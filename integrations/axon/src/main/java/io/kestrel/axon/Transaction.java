package io.kestrel.axon;

import io.kestrel.client.AsyncClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.axonframework.eventsourcing.eventstore.AppendCondition;
import org.axonframework.eventsourcing.eventstore.AppendEventsTransactionRejectedException;
import org.axonframework.eventsourcing.eventstore.ConsistencyMarker;
import org.axonframework.eventsourcing.eventstore.EventStorageEngine;
import org.axonframework.eventsourcing.eventstore.EventStoreException;
import org.axonframework.eventsourcing.eventstore.GlobalIndexConsistencyMarker;
import org.axonframework.messaging.core.unitofwork.ProcessingContext;
import org.jspecify.annotations.Nullable;

/** One append. The client sends it again under one key for as long as its outcome is in doubt, so it commits at most once. */
final class Transaction implements EventStorageEngine.AppendTransaction<ConsistencyMarker> {
    private final AsyncClient client;
    private final List<Event> events;
    private final ConsistencyMarker marker;
    private final Condition condition;
    private final AtomicBoolean finished = new AtomicBoolean();

    Transaction(AsyncClient client, List<Event> events, AppendCondition condition) {
        this.client = client;
        this.events = events;
        this.marker = condition.consistencyMarker();
        long after = Math.max(0, GlobalIndexConsistencyMarker.position(marker));
        this.condition = marker.equals(ConsistencyMarker.INFINITY)
                ? Condition.NONE
                : Condition.of(Clause.noneAfter(Translation.query(condition.criteria()), Position.of(after)));
    }

    @Override
    public CompletableFuture<ConsistencyMarker> commit(@Nullable ProcessingContext context) {
        if (finished.getAndSet(true))
            return CompletableFuture.failedFuture(new IllegalStateException("this transaction has ended already"));
        // Nothing is written, so there is nothing for the condition to protect.
        if (events.isEmpty()) return CompletableFuture.completedFuture(ConsistencyMarker.ORIGIN);

        Append append = Append.of(events).onlyIf(condition);
        return client.append(append)
                .thenApplyAsync(result -> markerOf(result, append.key()), KestrelEventStorageEngine.HANDLERS);
    }

    @Override
    public void rollback(@Nullable ProcessingContext context) {
        finished.set(true);
    }

    @Override
    public CompletableFuture<ConsistencyMarker> afterCommit(
            ConsistencyMarker committed, @Nullable ProcessingContext context) {
        return CompletableFuture.completedFuture(committed);
    }

    /** Axon's own exceptions here are the kind that it does not retry. Only a refusal is safe to. */
    private ConsistencyMarker markerOf(AppendResult result, String key) {
        return switch (result) {
            case AppendResult.Committed committed ->
                new GlobalIndexConsistencyMarker(committed.last().value());
            case AppendResult.Conflict conflict ->
                throw AppendEventsTransactionRejectedException.conflictingEventsDetected(marker);
            case AppendResult.Refused refused -> throw new UnavailableException(refused.reason(), refused.retryAfter());
            case AppendResult.Invalid invalid ->
                throw new EventStoreException(
                        "Kestrel rejects these events. " + invalid.field() + ": " + invalid.message());
            case AppendResult.Declined declined -> throw new AppendDeclinedException(declined);
            case AppendResult.Unknown unknown ->
                throw new EventStoreException(
                        "These events may or may not commit (%s). Look up the key %s before sending them again."
                                .formatted(unknown.reason(), key));
        };
    }
}

package io.kestrel.axon;

import io.kestrel.client.AsyncClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.axonframework.eventsourcing.eventstore.AppendCondition;
import org.axonframework.eventsourcing.eventstore.AppendEventsTransactionRejectedException;
import org.axonframework.eventsourcing.eventstore.ConsistencyMarker;
import org.axonframework.eventsourcing.eventstore.EventStorageEngine;
import org.axonframework.eventsourcing.eventstore.EventStoreException;
import org.axonframework.eventsourcing.eventstore.TaggedEventMessage;
import org.axonframework.messaging.core.unitofwork.ProcessingContext;
import org.axonframework.messaging.core.unitofwork.ProcessingLifecycle.DefaultPhases;
import org.axonframework.messaging.core.unitofwork.ProcessingLifecycle.Phase;
import org.jspecify.annotations.Nullable;

/** One append. The client sends it again under one key for as long as its outcome is in doubt, so it commits at most once. */
final class Transaction implements EventStorageEngine.AppendTransaction<ConsistencyMarker> {
    private static final Phase JUST_BEFORE_THE_COMMIT = () -> DefaultPhases.COMMIT.order() - 1;

    private final AsyncClient client;
    private final Translation translation;

    /** Axon's own list, to which subscribing handlers add until the commit. */
    private final List<TaggedEventMessage<?>> events;

    private final ConsistencyMarker marker;

    /** Null if there is no condition. */
    private final @Nullable Query query;

    /** What those handlers read, after Axon has made the condition, and how many events there were by then. */
    private final Map<History, Integer> lateReads = new ConcurrentHashMap<>();

    private final AtomicBoolean finished = new AtomicBoolean();
    private volatile int sentEvents;
    private volatile @Nullable ConsistencyMarker storedEarly;
    private @Nullable CompletableFuture<ConsistencyMarker> sent;

    Transaction(
            AsyncClient client,
            Translation translation,
            List<TaggedEventMessage<?>> events,
            AppendCondition condition) {
        this.client = client;
        this.translation = translation;
        this.events = events;
        this.marker = condition.consistencyMarker();
        this.query = marker.equals(ConsistencyMarker.INFINITY) ? null : Translation.query(condition.criteria());
    }

    void dependOn(History read) {
        lateReads.put(read, events.size());
    }

    /**
     * Axon runs every step of its commit even if one fails. So a database would commit a processor's token, or a projection,
     * although these events were rejected.
     */
    void storeBeforeOthersCommit(ProcessingContext unit) {
        try {
            unit.on(
                    JUST_BEFORE_THE_COMMIT,
                    context -> finished.get() ? CompletableFuture.completedFuture(null) : sendOnce());
        } catch (IllegalStateException tooLate) {
            // Only its caller's commit is left.
        }
    }

    /** For a caller that will not wait for the commit. */
    CompletableFuture<EventStorageEngine.AppendTransaction<?>> storeNow() {
        return send().thenApply(stored -> {
            storedEarly = stored;
            return this;
        });
    }

    @Override
    public CompletableFuture<ConsistencyMarker> commit(@Nullable ProcessingContext context) {
        if (finished.getAndSet(true))
            return CompletableFuture.failedFuture(new IllegalStateException("this transaction has ended already"));
        return storedEarly instanceof ConsistencyMarker stored ? CompletableFuture.completedFuture(stored) : sendOnce();
    }

    private synchronized CompletableFuture<ConsistencyMarker> sendOnce() {
        if (sent == null) sent = send();
        return sent;
    }

    private CompletableFuture<ConsistencyMarker> send() {
        try {
            List<Event> translated = events.stream().map(translation::toKestrel).toList();
            sentEvents = translated.size();
            // Nothing is written, so there is nothing for the condition to protect.
            if (translated.isEmpty()) return CompletableFuture.completedFuture(ConsistencyMarker.ORIGIN);
            List<Clause> late = new ArrayList<>();
            lateReads.forEach((read, eventsBefore) -> {
                if (translated.size() > eventsBefore) read.stillHolds().ifPresent(late::add);
            });
            Append append = Append.of(translated);
            return appendOnTheMarker(append, new Condition(late))
                    .thenApplyAsync(result -> markerOf(result, append.key()), KestrelEventStorageEngine.HANDLERS);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<AppendResult> appendOnTheMarker(Append append, Condition late) {
        if (!(query instanceof Query guarded)) return client.append(append.onlyIf(late));
        return translation
                .markerCheck()
                .check(marker)
                .thenCompose(checked -> checked.sender()
                        .append(append.onlyIf(Clause.noneAfter(guarded, checked.after()))
                                .onlyIf(late)));
    }

    @Override
    public void rollback(@Nullable ProcessingContext context) {
        if (storedEarly != null)
            throw new IllegalStateException("these events are stored, since they had no unit of work and no condition");
        finished.set(true);
    }

    @Override
    public CompletableFuture<ConsistencyMarker> afterCommit(
            ConsistencyMarker committed, @Nullable ProcessingContext context) {
        if (events.size() == sentEvents) return CompletableFuture.completedFuture(committed);
        return CompletableFuture.failedFuture(new EventStoreException(
                "Only the first %d events are stored. The others were appended during the commit, and need a new unit of work."
                        .formatted(sentEvents)));
    }

    /** Axon's own exceptions here are the kind that it does not retry. Only a refusal is safe to. */
    private ConsistencyMarker markerOf(AppendResult result, String key) {
        return switch (result) {
            case AppendResult.Committed committed -> translation.marker(committed.last());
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

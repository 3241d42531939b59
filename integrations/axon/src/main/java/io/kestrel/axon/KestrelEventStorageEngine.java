package io.kestrel.axon;

import io.kestrel.client.AsyncClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.axonframework.common.infra.ComponentDescriptor;
import org.axonframework.eventsourcing.eventstore.AppendCondition;
import org.axonframework.eventsourcing.eventstore.EventStorageEngine;
import org.axonframework.eventsourcing.eventstore.GlobalIndexPosition;
import org.axonframework.eventsourcing.eventstore.SourcingCondition;
import org.axonframework.eventsourcing.eventstore.TaggedEventMessage;
import org.axonframework.messaging.core.Context;
import org.axonframework.messaging.core.MessageStream;
import org.axonframework.messaging.core.unitofwork.ProcessingContext;
import org.axonframework.messaging.eventhandling.EventMessage;
import org.axonframework.messaging.eventhandling.conversion.EventConverter;
import org.axonframework.messaging.eventhandling.processing.streaming.token.TrackingToken;
import org.axonframework.messaging.eventhandling.processing.streaming.token.WrappedToken;
import org.axonframework.messaging.eventstreaming.StreamingCondition;
import org.jspecify.annotations.Nullable;

/**
 * Stores Axon's events in Kestrel. A tracking token and a consistency marker both hold the cursor of the last event that has
 * been seen, so every plain number that Axon keeps is a cursor.
 */
public final class KestrelEventStorageEngine implements EventStorageEngine {
    /** Axon runs handlers wherever a future completes. They may block, which the client's event loop must not. */
    static final Executor HANDLERS =
            task -> Thread.ofVirtual().name("kestrel-axon").start(task);

    private final Context.ResourceKey<Transaction> open = Context.ResourceKey.withLabel("kestrelTransaction");
    private final AsyncClient client;
    private final Translation translation;
    private final Query readable;

    /** @param converter turns payloads into bytes. They come back as bytes, for Axon to convert as handlers need. */
    public KestrelEventStorageEngine(KestrelClient client, EventConverter converter) {
        this(client, converter, Query.ALL);
    }

    /** @param readable for a client whose token reads only some types: those that its processors stream. {@link #tokenAt} searches them. */
    public KestrelEventStorageEngine(KestrelClient client, EventConverter converter, Query readable) {
        SupportedAxon.require(KestrelEventStorageEngine.class, Transaction.class);
        this.readable = readable;
        this.client = client.async();
        this.translation = new Translation(converter, client);
    }

    /**
     * Nothing is sent until the unit of work is about to commit, which is when the condition is checked. But when Axon publishes outside a
     * unit of work, it waits only for this call, so those events are stored here.
     */
    @Override
    public CompletableFuture<AppendTransaction<?>> appendEvents(
            AppendCondition condition, @Nullable ProcessingContext context, List<TaggedEventMessage<?>> events) {
        try {
            var transaction = new Transaction(client, translation, events, condition);
            if (context != null) {
                context.putResource(open, transaction);
                transaction.storeBeforeOthersCommit(context);
            } else if (AppendCondition.none().equals(condition)) return transaction.storeNow();
            return CompletableFuture.completedFuture(transaction);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public MessageStream<EventMessage> source(SourcingCondition condition, @Nullable ProcessingContext context) {
        // Axon counts from 0, so the first index that it wants is the last position that it does not.
        Position after = Position.of(Math.max(0, GlobalIndexPosition.toIndex(condition.start())));
        var read = new History(client, translation, Translation.query(condition.criteria()), after);
        if (context != null && context.getResource(open) instanceof Transaction transaction) transaction.dependOn(read);
        return PagedStream.of(read);
    }

    @Override
    public MessageStream<EventMessage> stream(StreamingCondition condition, @Nullable ProcessingContext context) {
        Query query = Translation.query(condition.criteria());
        return PagedStream.of(new LiveEvents(
                positionOf(condition.position()).thenApply(after -> client.subscribe(query, after)), translation));
    }

    @Override
    public CompletableFuture<TrackingToken> firstToken(@Nullable ProcessingContext context) {
        return head().thenApplyAsync(head -> translation.token(Position.START), HANDLERS);
    }

    @Override
    public CompletableFuture<TrackingToken> latestToken(@Nullable ProcessingContext context) {
        return tokenOf(head());
    }

    /** Goes by the time of commit, which never decreases along the log as the times in Axon's messages may. */
    @Override
    public CompletableFuture<TrackingToken> tokenAt(Instant at, @Nullable ProcessingContext context) {
        Instant moment = at.truncatedTo(ChronoUnit.MILLIS);
        return tokenOf(head().thenCompose(head -> lastBefore(moment, 0, head.value()))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(withRemedy(failure))));
    }

    /** The node's refusal speaks of a query, which the caller of {@link #tokenAt} never wrote. */
    private static Throwable withRemedy(Throwable failure) {
        if (!(failure.getCause() instanceof InvalidRequestException refusal)
                || refusal.answer().kind() != Invalid.Kind.FORBIDDEN) return failure;
        return new InvalidRequestException(new Invalid(
                Invalid.Kind.FORBIDDEN,
                refusal.answer().field(),
                refusal.answer().message()
                        + " (tokenAt searches the types that are the engine's third argument, or else all)"));
    }

    @Override
    public void describeTo(ComponentDescriptor descriptor) {
        descriptor.describeProperty("lastSeen", client.lastSeen().value());
    }

    private CompletableFuture<Position> head() {
        return client.read(Read.of()).thenApply(ReadResult::head);
    }

    private CompletableFuture<TrackingToken> tokenOf(CompletableFuture<Position> position) {
        return position.thenApplyAsync(translation::token, HANDLERS);
    }

    private CompletableFuture<Position> positionOf(@Nullable TrackingToken token) {
        if (TrackingToken.LATEST.equals(token)) {
            // It waits, or the head could include what the caller appends next. A failure goes to the stream.
            CompletableFuture<Position> head = head();
            head.exceptionally(failure -> Position.START).join();
            return head;
        }
        long cursor = token == null ? 0 : token.position().orElse(0);
        if (token == null || !(WrappedToken.unwrapLowerBound(token) instanceof KestrelTrackingToken own))
            return CompletableFuture.completedFuture(Position.of(Math.max(0, cursor)));
        return client.read(Read.of().with(Consistency.ANY))
                .thenApplyAsync(
                        answered -> {
                            Position after = translation.requireValid(own);
                            if (WrappedToken.unwrapUpperBound(token) instanceof KestrelTrackingToken upper)
                                translation.requireValid(upper);
                            return after;
                        },
                        HANDLERS);
    }

    /** A binary search. Every readable event through {@code low} is earlier than the moment, and none after {@code high} is. */
    private CompletableFuture<Position> lastBefore(Instant moment, long low, long high) {
        if (low >= high) return CompletableFuture.completedFuture(Position.of(high));
        long middle = low + (high - low) / 2;
        Read next = Read.of(Selection.events(readable)
                        .after(translation.ownPosition(middle))
                        .limit(1))
                .with(Consistency.atLeast(translation.ownPosition(high)));
        return client.read(next).thenCompose(result -> {
            StoredEvent event = result.first().events().stream().findFirst().orElse(null);
            return event != null
                            && event.position().value() <= high
                            && event.timestamp().isBefore(moment)
                    ? lastBefore(moment, event.position().value(), high)
                    : lastBefore(moment, low, middle);
        });
    }
}

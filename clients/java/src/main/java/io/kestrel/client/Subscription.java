package io.kestrel.client;

import io.kestrel.client.transport.Stream;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Cursors;
import io.kestrel.model.Delivery;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TimeRange;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.direct.AppliedTerm;
import io.kestrel.protocol.direct.EventPage;
import io.kestrel.protocol.direct.EventReader;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * History and then live events, in order, with no gap and no duplicate. Nothing is fetched much before it is asked for.
 * Once it is closed, by itself or with its client, waiting for more throws a {@link CancellationException}. If it was to
 * begin beyond the end of the log, that throws an {@link InvalidRequestException} instead.
 */
public final class Subscription implements AutoCloseable {
    /** Nodes report progress twice a second. */
    private static final int IDLE_TIMEOUT_TICKS = Loop.ticksIn(1_200);

    private static final int SINGLE_NODE_IDLE_TIMEOUT_TICKS = Loop.ticksIn(30_000);

    /** It has a thread for each consumer that is busy at the moment. */
    private static final Executor CONSUMERS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("kestrel-subscriber", true));

    private final Feed<Delivery> feed;

    Subscription(Route route, Query query, Position after) {
        this(route, query, after, TimeRange.ALWAYS);
    }

    /** @param times has no end */
    Subscription(Route route, Query query, Position after, TimeRange times) {
        this(route, query, after, times, null, 0, null);
    }

    /**
     * @param history the one that {@code after} belongs to; null if that is a cursor, or keeps its own
     * @param term of an entry that was committed at or after {@code after}, or 0
     * @param visitor is shown the events as they arrive, in place of any delivery
     */
    Subscription(
            Route route,
            Query query,
            Position after,
            TimeRange times,
            @Nullable UUID history,
            long term,
            @Nullable EventVisitor visitor) {
        Limits.validate(query);
        feed = new Feed<>(
                route,
                new Source(route, query, after, times, history, term, visitor),
                route.triesAgain() ? IDLE_TIMEOUT_TICKS : SINGLE_NODE_IDLE_TIMEOUT_TICKS,
                null);
    }

    /** Blocks for the next delivery, which may hold no events and only report progress. */
    public Delivery next() {
        return Loop.await(this::nextAsync);
    }

    /**
     * As {@link #next()}, for a limited time. A node that serves the subscription reports its progress twice a second.
     *
     * @throws UnavailableException with the reason, if nothing came. The subscription carries on, and has lost nothing.
     */
    public Delivery next(Duration timeout) {
        return Objects.requireNonNull(feed.await(timeout));
    }

    /** If the future is cancelled or times out, the next call gets its delivery. */
    public CompletableFuture<Delivery> nextAsync() {
        CompletableFuture<Delivery> next = new CompletableFuture<>();
        feed.take(next);
        return next;
    }

    /** Why no node is serving it at the moment, if that is so. */
    public Optional<String> problem() {
        return Optional.ofNullable(feed.problem());
    }

    /**
     * Hands every delivery to {@code consumer}, one at a time, on a daemon thread that it may block. The future completes
     * when the subscription is closed, and fails if the subscription or the consumer does.
     */
    public CompletableFuture<Void> forEach(Consumer<Delivery> consumer) {
        return forEach(consumer, CONSUMERS);
    }

    /**
     * The same on your own executor. {@code Runnable::run} saves the change of thread, but runs the consumer on the client's
     * event loop, where a slow one delays every call.
     */
    public CompletableFuture<Void> forEach(Consumer<Delivery> consumer, Executor executor) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        pump(consumer, executor, done);
        return done;
    }

    private void pump(Consumer<Delivery> consumer, Executor executor, CompletableFuture<Void> done) {
        CompletableFuture<Delivery> next = new CompletableFuture<>();
        next.thenAcceptAsync(consumer, executor).whenComplete((nothing, failure) -> {
            if (failure == null) {
                pump(consumer, executor, done);
                return;
            }
            // The exception's type proves nothing: a consumer or a visitor can throw a CancellationException too.
            boolean wasClosed = next.isCompletedExceptionally() && feed.isClosed();
            close();
            if (wasClosed) done.complete(null);
            else done.completeExceptionally(failure);
        });
        feed.take(next);
    }

    @Override
    public void close() {
        feed.close();
    }

    private static final class Source implements Feed.Source<Delivery> {
        private final Route route;
        private final Query query;
        private final TimeRange times;
        private final @Nullable EventVisitor visitor;
        private LastMatch lastMatch;

        /** A cursor, or a position that keeps its history. Until the subscription has advanced, it is converted anew. */
        private @Nullable Position given;

        private Position through;
        private @Nullable UUID history;
        private long term;
        private boolean advanced;
        private long beganAtTick = Long.MAX_VALUE;

        Source(
                Route route,
                Query query,
                Position after,
                TimeRange times,
                @Nullable UUID history,
                long term,
                @Nullable EventVisitor visitor) {
            this.history = history;
            this.term = term;
            this.visitor = visitor;
            this.route = route;
            this.query = query;
            this.times = times;
            this.through = after;
            boolean isNamed = history != null && after.origin() == null && !Cursors.isBeyondPositions(after.value());
            this.given = isNamed ? null : after;
            this.lastMatch = new LastMatch(route, query, after, times);
        }

        @Override
        public Stream open(Node node, Stream.Listener listener) {
            Stream stream = node.call(StoreGrpc.getSubscribeMethod(), null, listener);
            stream.sendOnly(ToWire.subscribe(query, through, route.history()).toBuilder()
                    .setSinceMillis(times.sinceMillis())
                    .build()
                    .toByteArray());
            return stream;
        }

        @Override
        public EventPage parse(byte[] message, int length) throws IOException {
            return visitor == null ? EventReader.delivery(message, length) : EventReader.bareDelivery(message, length);
        }

        @Override
        public @Nullable Delivery decode(EventPage message, byte[] bytes, int length) throws IOException {
            Lineage lineage = route.pin.lineage();
            Delivery delivery = new Delivery(
                    Handouts.events(lineage, message.matches().events()), lineage.handOut(message.reach()));
            advanced = delivery.through().isAfter(through);
            if (advanced) through = delivery.through();
            else route.headSearch.begin();
            route.see(delivery.through().value(), AppliedTerm.in(bytes, length));
            if (advanced) {
                term = history == null ? 0 : route.pin.termIn(history);
                given = null;
            }
            lastMatch.note(delivery.events());
            if (visitor == null) return delivery;
            EventReader.visit(bytes, length, visitor);
            visitor.through(lineage.handOut(through));
            return null;
        }

        @Override
        public Delivery join(List<Delivery> deliveries) {
            List<StoredEvent> events = new ArrayList<>();
            for (Delivery delivery : deliveries) events.addAll(delivery.events());
            return new Delivery(events, deliveries.get(deliveries.size() - 1).through());
        }

        @Override
        public boolean keepsUp() {
            return advanced || through.value() >= route.lastSeen();
        }

        /** A node cannot tell a position that does not exist from one that it has yet to reach. A fresh read can. */
        @Override
        public @Nullable RuntimeException checkPosition() {
            beganAtTick = Math.min(beganAtTick, route.loop.ticks());
            // Nor can a read replica tell a quiet log from a cluster that has been restored out of its reach.
            RuntimeException restored = route.headSearch.otherHistoryFoundSince(beganAtTick);
            if (restored != null && !advanced) return restored;
            try {
                if (given != null) beginAt(Position.of(route.pin.lineage().valueOf("after", given, term)));
            } catch (InvalidRequestException lost) {
                return lost;
            }
            if (mustCompare()) {
                RuntimeException refusal = lastMatch.refusal();
                if (refusal != null) return refusal;
                LastMatch.Comparison found = lastMatch.compare(through);
                if (found == LastMatch.Comparison.PENDING) return null;
                if (found == LastMatch.Comparison.SAME) history = route.pin.lineage().history;
            }
            Invalid objection = history == null ? null : route.pin.lineage().objectionToReader(history, through, term);
            if (objection != null) return new InvalidRequestException(objection);
            history = route.pin.lineage().history;
            if (through.value() <= route.lastSeen()) return null;
            route.headSearch.begin();
            Position head = route.headSearch.headFoundSince(beganAtTick);
            if (!through.isAfter(head)) return null;
            return new InvalidRequestException(new Invalid(
                    Invalid.Kind.BEYOND_HEAD,
                    "after",
                    "is " + through + ", but the log ends at " + head + ", so the events between would be skipped"));
        }

        private void beginAt(Position position) {
            if (!position.equals(through)) lastMatch = new LastMatch(route, query, position, times);
            through = position;
            history = route.pin.lineage().history;
        }

        @Override
        public boolean mayOpen() {
            return !mustCompare();
        }

        /** A visitor's events are never built, so none is kept. */
        private boolean mustCompare() {
            return visitor == null && given == null && lastMatch.decides(history, through);
        }

        @Override
        public boolean isFinite() {
            return false;
        }
    }
}

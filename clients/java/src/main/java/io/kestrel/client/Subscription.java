package io.kestrel.client;

import io.kestrel.client.transport.Stream;
import io.kestrel.model.Delivery;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.direct.EventPage;
import io.kestrel.protocol.direct.EventReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * History and then live events, in order, with no gap and no duplicate. Nothing is fetched much before it is asked for.
 * Once it is closed, by itself or with its client, waiting for more throws a {@link CancellationException}.
 */
public final class Subscription implements AutoCloseable {
    /** Nodes report progress twice a second. */
    private static final int PATIENCE_TICKS = Loop.ticksIn(1_200);

    private static final int SINGLE_NODE_PATIENCE_TICKS = Loop.ticksIn(30_000);

    private final Feed<Delivery> feed;

    Subscription(Route route, Query query, Position after) {
        this(route, query, after, null);
    }

    /** @param visitor is shown the events as they arrive, in place of any delivery */
    Subscription(Route route, Query query, Position after, @Nullable EventVisitor visitor) {
        Limits.validate(query);
        feed = new Feed<>(
                route,
                new Source(route, query, after, visitor),
                route.triesAgain() ? PATIENCE_TICKS : SINGLE_NODE_PATIENCE_TICKS,
                null);
    }

    /** Blocks for the next delivery, which may hold no events and only report progress. */
    public Delivery next() {
        return Loop.await(nextAsync());
    }

    public CompletableFuture<Delivery> nextAsync() {
        return feed.take().thenApply(Optional::orElseThrow);
    }

    /**
     * Hands every delivery to {@code consumer} on the client's event loop, so it must not block. The future completes
     * when the subscription is closed, and fails if the subscription or the consumer does.
     */
    public CompletableFuture<Void> forEach(Consumer<Delivery> consumer) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        pump(consumer, done);
        return done;
    }

    private void pump(Consumer<Delivery> consumer, CompletableFuture<Void> done) {
        CompletableFuture<Optional<Delivery>> next = new CompletableFuture<>();
        next.thenAccept(delivery -> consumer.accept(delivery.orElseThrow())).whenComplete((nothing, failure) -> {
            if (failure == null) {
                pump(consumer, done);
                return;
            }
            close();
            if (failure.getCause() instanceof CancellationException) done.complete(null);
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
        private final @Nullable EventVisitor visitor;
        private Position through;
        private boolean advanced;

        Source(Route route, Query query, Position after, @Nullable EventVisitor visitor) {
            this.visitor = visitor;
            this.route = route;
            this.query = query;
            this.through = after;
        }

        @Override
        public Stream open(Node node, Stream.Listener listener) {
            Stream stream = node.call(StoreGrpc.getSubscribeMethod(), null, listener);
            stream.sendOnly(ToWire.subscribe(query, through, route.history()).toByteArray());
            return stream;
        }

        @Override
        public EventPage parse(byte[] message, int length) throws IOException {
            return visitor == null ? EventReader.delivery(message, length) : EventReader.bareDelivery(message, length);
        }

        @Override
        public @Nullable Delivery decode(EventPage message, byte[] bytes, int length) throws IOException {
            Delivery delivery = new Delivery(message.matches().events(), message.reach());
            advanced = delivery.through().isAfter(through);
            if (advanced) through = delivery.through();
            else route.findHead();
            route.see(delivery.through().value());
            if (visitor == null) return delivery;
            EventReader.visit(bytes, length, visitor);
            visitor.through(through);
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

        @Override
        public boolean isFinite() {
            return false;
        }
    }
}

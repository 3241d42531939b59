package io.kestrel.lab.torture.load;

import io.kestrel.model.Append;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * A pause in the load, in which an episode makes a few calls of its own. They are recorded and judged like any others. Some
 * races need that: under load each round has a batch of its own, and each new leader is far ahead at once. For one thread.
 */
public final class Lull implements AutoCloseable {
    /** Longer than any lull, so that a call is still waiting when a stalled thread comes to it. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Doors doors;
    private final Calls calls;
    private final Vocabulary words;
    private final Dice dice;
    private final Executor errands;
    private final Runnable onEnd;
    private final List<Order> orders = new ArrayList<>();

    Lull(Doors doors, Calls calls, Vocabulary words, Dice dice, Executor errands, Runnable onEnd) {
        this.doors = doors;
        this.calls = calls;
        this.words = words;
        this.dice = dice;
        this.errands = errands;
        this.onEnd = onEnd;
    }

    /** An append that is sent only when the episode says so, and settled after the lull. */
    public final class Order {
        private final Exchange exchange;
        private final List<CompletableFuture<Boolean>> attempts = new ArrayList<>();

        private Order(Exchange exchange) {
            this.exchange = exchange;
            orders.add(this);
        }

        /** One attempt. It completes with whether that was acknowledged. */
        public CompletableFuture<Boolean> sendThrough(String node) {
            Door door = doors.to(node, dice);
            attempts.add(CompletableFuture.supplyAsync(() -> calls.attempt(exchange, door, TIMEOUT), errands));
            return attempts.getLast();
        }

        private void settle(Dice own) {
            attempts.forEach(CompletableFuture::join);
            calls.settle(exchange, own);
            calls.record(exchange);
        }
    }

    public Order order(int events) {
        return new Order(new Exchange(words.append(
                dice, dice.several(events, events, () -> words.event(dice, "Viewed", List.of())))));
    }

    /** Its events have about so many bytes of data in all. */
    public Order order(int events, int bytes) {
        return new Order(new Exchange(words.append(
                dice,
                dice.several(
                        events,
                        events,
                        () -> Event.of("Viewed")
                                .withData(words.unique("torture/") + "/" + "x".repeat(bytes / events))))));
    }

    /** It is Declined, and since its key was never sent before, the log records nothing of that. */
    public Order orderBeyondItsLimit() {
        String tag = words.unique("none:");
        Event sale = words.event(dice, "Sold", List.of(tag));
        return new Order(Exchange.neverSent(
                Append.of(sale).withKey(Keys.next()).within(Limit.atMost(0, Query.typeAndTags("Sold", tag)))));
    }

    /** As far as this node has come by itself, or 0 if it does not say. */
    public long headOf(String node) {
        return calls.read(
                        doors.to(node, dice),
                        Read.of(Selection.latest(Query.ALL)).with(Consistency.ANY))
                .map(read -> read.head().value())
                .orElse(0L);
    }

    /** The highest position that any answer has shown. */
    public long highestSeen() {
        return calls.highestSeen();
    }

    public void awaitAnswers() {
        orders.forEach(order -> order.attempts.forEach(CompletableFuture::join));
    }

    @Override
    public void close() {
        for (Order order : orders) {
            Dice own = dice.split();
            if (!order.attempts.isEmpty()) errands.execute(() -> order.settle(own));
        }
        onEnd.run();
    }
}

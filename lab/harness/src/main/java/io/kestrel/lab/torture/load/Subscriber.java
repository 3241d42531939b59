package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Call;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.model.Delivery;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Follows one query for the whole run. It moves to another node when its own fails it, and now and then for no reason. */
final class Subscriber {
    private static final int SILENCE_SECONDS = 3;

    private final Doors doors;
    private final HistoryWriter history;
    private final Query query;
    private final boolean throughClient;
    private final Dice dice;
    private volatile long through;
    private volatile boolean stopped;

    Subscriber(Doors doors, HistoryWriter history, Query query, Position after, boolean throughClient, Dice dice) {
        this.doors = doors;
        this.history = history;
        this.query = query;
        this.through = after.value();
        this.throughClient = throughClient;
        this.dice = dice;
    }

    long through() {
        return through;
    }

    void stop() {
        stopped = true;
    }

    void run() {
        while (!stopped) {
            Door door = throughClient ? doors.anyClient(dice) : doors.anyNode(dice);
            follow(door, door.subscribe(query, Position.of(through)));
            // Time to fall behind, so that the next subscription passes from history to live events.
            dice.pause(20, dice.percent(20) ? 2_000 : 200);
        }
    }

    private void follow(Door door, Feed feed) {
        long leaveAt = throughClient ? Long.MAX_VALUE : history.now() + dice.between(500, 10_000) * 1_000L;
        long start = history.now();
        try {
            while (!stopped && history.now() < leaveAt) {
                CompletableFuture<Delivery> next = feed.next().get();
                // The full client is left to find another node by itself, however long that takes.
                while (!arrives(next)) {
                    if (stopped || !throughClient) return;
                }
                Delivery delivery = next.join();
                var call = new Call(door.node(), door.route(), start, history.now());
                history.record(new Fact.Delivered(
                        call, Facts.filter(query), through, delivery.through().value(), Facts.seen(delivery.events())));
                through = delivery.through().value();
            }
        } catch (CompletionException e) {
            history.record(new Fact.Unanswered(
                    new Call(door.node(), door.route(), start, history.now()), null, "subscription: " + e.getCause()));
        } finally {
            feed.close().run();
        }
    }

    private static boolean arrives(CompletableFuture<Delivery> next) {
        return next.thenApply(_ -> true)
                .completeOnTimeout(false, SILENCE_SECONDS, TimeUnit.SECONDS)
                .join();
    }
}

package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Call;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.torture.Stage;
import io.kestrel.model.Append;
import io.kestrel.model.Consistency;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The scenes about reads, look-ups and subscriptions. */
public final class ReadScenes {
    private static final int SEATS = 20;

    private final Stage stage;
    private final Cast cast;

    public ReadScenes(Stage stage) {
        this.stage = stage;
        cast = stage.cast();
    }

    /** Each step pushes the earlier sales further out of the index's memory, until only its files can answer. */
    public void keysInTheFiles() {
        List<String> keys = new ArrayList<>();
        stage.reach(() -> stage.awaitTheBug("a key is not found", () -> {
            Append sale = cast.append(cast.event("Sold"));
            cast.commit(cast.door(), sale);
            keys.add(sale.key());
            cast.sendBulk();
            return keys.stream().anyMatch(this::isMissing);
        }));
    }

    public void countsFromTheFiles() {
        List<String> rows = new ArrayList<>();
        stage.reach(() -> stage.awaitTheBug("a count is wrong", () -> {
            String row = cast.words.unique("row:");
            List<Event> seats = cast.dice.several(SEATS, SEATS, () -> cast.event("Sold", row));
            cast.commit(cast.door(), cast.words.append(cast.dice, seats));
            rows.add(row);
            cast.sendBulk();
            return rows.stream()
                    .flatMap(sold -> cast.count(Query.tagged(sold)).stream())
                    .anyMatch(count -> count != SEATS);
        }));
    }

    /** Each sale is made once the subscriber has passed the last, so that it soon waits at the head when one comes. */
    public void saleWhileASubscriberWaits() {
        String show = cast.words.unique("show:");
        Query query = Query.tagged(show);
        DirectDoor door = cast.door();
        long start = cast.history.now();
        Feed feed = door.subscribe(query, Position.START);
        var through = new AtomicLong();
        stage.reach(() -> stage.awaitTheBug("the subscriber passes a sale unseen", () -> {
            long sold = cast.commit(door, cast.append(cast.event("Sold", show)))
                    .last()
                    .value();
            boolean seen = false;
            while (through.get() < sold) {
                Delivery delivery = feed.next()
                        .get()
                        .orTimeout(Stage.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                        .join();
                long reached = delivery.through().value();
                var call = new Call(door.node(), door.route(), start, cast.history.now());
                cast.history.record(new Fact.Delivered(
                        call, Facts.filter(query), through.getAndSet(reached), reached, Facts.seen(delivery.events())));
                seen |= !delivery.events().isEmpty();
            }
            return !seen;
        }));
        feed.close().run();
    }

    private boolean isMissing(String key) {
        return cast.calls
                .find(cast.door(), key, Consistency.FRESH)
                .filter(found -> found.committed() == null)
                .isPresent();
    }
}

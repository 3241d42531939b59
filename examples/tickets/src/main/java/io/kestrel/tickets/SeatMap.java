package io.kestrel.tickets;

import io.kestrel.client.Balances;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.Subscription;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Delivery;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TagBalance;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Which seats of one show are taken, as a view of the log. One thread feeds it; any may ask. */
public final class SeatMap implements AutoCloseable {
    public enum State {
        FREE,
        HELD,
        SOLD
    }

    private final String show;
    private final Map<String, State> taken = new HashMap<>();
    private final int[] counts = new int[State.values().length];
    private Position through = Position.START;
    private @Nullable Subscription subscription;
    private @Nullable Throwable failure;

    public SeatMap(String show) {
        this.show = show;
    }

    /** A map that keeps itself up to date until it is closed. If the store has the rule on seats, it begins with their balances. */
    public static SeatMap follow(KestrelClient client, String show) {
        SeatMap map = new SeatMap(show);
        if (client.admin().rules().stream().anyMatch(rule -> rule.name().equals(Rules.SEAT_RULE))) map.load(client);
        map.subscription = client.subscribe(TicketEvents.ofShow(show), map.through());
        map.subscription.forEach(map::apply).whenComplete((closed, failure) -> map.stop(failure));
        return map;
    }

    private synchronized void load(KestrelClient client) {
        var seats = new BalanceQuery(Rules.SEAT_RULE, TicketEvents.seatTag(show, ""), TicketEvents.STEPS);
        try (Balances balances = client.balances(seats)) {
            for (TagBalance seat : balances) {
                if (seat.newest() != null) note(seat.tag(), seat.newest().type());
            }
            through = balances.head();
        }
    }

    public synchronized void apply(Delivery delivery) {
        for (StoredEvent stored : delivery.events()) {
            String seat = TicketEvents.tag(stored.event(), TicketEvents.SEAT);
            if (seat != null && TicketEvents.STEPS.contains(stored.event().type()))
                note(seat, stored.event().type());
        }
        through = delivery.through();
        notifyAll();
    }

    private void note(String seat, String step) {
        State state = switch (step) {
            case TicketEvents.HELD -> State.HELD;
            case TicketEvents.PAID, TicketEvents.SOLD -> State.SOLD;
            default -> State.FREE;
        };
        State before = state == State.FREE ? taken.remove(seat) : taken.put(seat, state);
        if (before != null) counts[before.ordinal()]--;
        counts[state.ordinal()]++;
    }

    /** Named within the show. */
    public synchronized List<String> soldSeats() {
        return taken.entrySet().stream()
                .filter(seat -> seat.getValue() == State.SOLD)
                .map(seat -> TicketEvents.seatIn(seat.getKey()))
                .toList();
    }

    public synchronized State stateOf(String seat) {
        return taken.getOrDefault(TicketEvents.seatTag(show, seat), State.FREE);
    }

    public synchronized int held() {
        return counts[State.HELD.ordinal()];
    }

    public synchronized int sold() {
        return counts[State.SOLD.ordinal()];
    }

    /** The map shows the log up to here. */
    public synchronized Position through() {
        return through;
    }

    /** Waits until the map shows {@code position}, such as that of one's own purchase. Returns false on a timeout. */
    public synchronized boolean awaitThrough(Position position, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (position.isAfter(through)) {
            if (failure != null) throw new IllegalStateException("the seat map has stopped following the log", failure);
            long nanosLeft = deadlineNanos - System.nanoTime();
            if (nanosLeft <= 0) return false;
            TimeUnit.NANOSECONDS.timedWait(this, nanosLeft);
        }
        return true;
    }

    private synchronized void stop(@Nullable Throwable why) {
        failure = why;
        notifyAll();
    }

    @Override
    public void close() {
        if (subscription != null) subscription.close();
    }
}

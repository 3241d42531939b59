package io.kestrel.stadium;

import io.kestrel.client.decision.Outcome;
import io.kestrel.stadium.Stadium.Seat;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Refusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/** A crowd at one show. Three buyers order each seat at the same moment, and only the store keeps them apart. */
final class Rush implements AutoCloseable {
    /** @param answers how many orders were SOLD, had each {@link Refusal}, or ended in some OTHER way */
    record Progress(boolean running, Map<String, Integer> answers) {}

    /** Slow enough to watch. This is not a benchmark. */
    private static final Duration BETWEEN_SEATS = Duration.ofMillis(6);

    private static final int MOST_IN_FLIGHT = 300;

    private final BoxOffice boxOffice;
    private final String show;
    private final Random random = new Random();
    private final Semaphore inFlight = new Semaphore(MOST_IN_FLIGHT);
    private final Map<String, Integer> answers = new ConcurrentHashMap<>();
    private volatile boolean running;
    private volatile boolean closed;

    Rush(BoxOffice boxOffice, String show) {
        this.boxOffice = boxOffice;
        this.show = show;
    }

    /** Does nothing while it is running. */
    synchronized void start() {
        if (running) return;
        answers.clear();
        running = true;
        Thread.startVirtualThread(() -> {
            try {
                orderEverySeat();
            } finally {
                running = false;
            }
        });
    }

    Progress progress() {
        return new Progress(running, Map.copyOf(answers));
    }

    @Override
    public void close() {
        closed = true;
    }

    private void orderEverySeat() {
        for (Seat seat : roughlyBestFirst()) {
            if (closed) return;
            for (Order order : rivalsFor(seat.name())) {
                inFlight.acquireUninterruptibly();
                boxOffice.sell(order).whenComplete((outcome, failure) -> {
                    answers.merge(failure == null ? nameOf(outcome) : "OTHER", 1, Integer::sum);
                    inFlight.release();
                });
            }
            LockSupport.parkNanos(BETWEEN_SEATS.toNanos());
        }
        // It is over when the last answer is in.
        inFlight.acquireUninterruptibly(MOST_IN_FLIGHT);
        inFlight.release(MOST_IN_FLIGHT);
    }

    /** An ordinary fan, a fan with the code, and one of a few touts who want every seat. */
    private List<Order> rivalsFor(String seat) {
        List<Order> orders = new ArrayList<>(List.of(
                Order.of(show + "-" + seat + "-a", show, seat),
                Order.of(show + "-" + seat + "-b", show, seat).withPromo(Stadium.codeOf(show)),
                Order.of(show + "-tout-" + random.nextInt(10), show, seat)));
        Collections.shuffle(orders, random);
        return orders;
    }

    private List<Seat> roughlyBestFirst() {
        Map<Seat, Double> distances = new HashMap<>();
        for (Seat seat : Stadium.SEATS) distances.put(seat, Math.hypot(seat.x(), seat.y()) + random.nextGaussian(0, 3));
        return Stadium.SEATS.stream()
                .sorted(Comparator.comparing(distances::get))
                .toList();
    }

    private static String nameOf(Outcome<Refusal> outcome) {
        return switch (outcome) {
            case Outcome.Accepted<Refusal> _ -> "SOLD";
            case Outcome.Declined<Refusal> no -> no.reason().name();
            case Outcome.KeyReused<Refusal> _, Outcome.Failed<Refusal> _ -> "OTHER";
        };
    }
}

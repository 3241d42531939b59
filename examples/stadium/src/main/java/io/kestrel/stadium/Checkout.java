package io.kestrel.stadium;

import io.kestrel.client.decision.Outcome;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Position;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Refusal;
import io.kestrel.views.RunningView;
import java.time.Duration;

/** The write side: sells an order, and tells the buyer how it went once the seat map agrees. */
final class Checkout {
    enum Result {
        BOUGHT,
        REFUSED,
        /** It may have been sold. The same order with the same key finds out, and cannot buy twice. */
        UNKNOWN
    }

    record Answer(Result result, String message) {}

    private static final Duration WAIT_FOR_THE_VIEW = Duration.ofSeconds(10);

    private final BoxOffice boxOffice;
    private final RunningView view;

    Checkout(BoxOffice boxOffice, RunningView view) {
        this.boxOffice = boxOffice;
        this.view = view;
    }

    Answer buy(Order order) throws InterruptedException {
        return switch (boxOffice.sell(order).join()) {
            case Outcome.Accepted<Refusal> sale ->
                onceVisible(sale.committed().last(), Result.BOUGHT, "You bought " + seatsOf(order) + ".");
            case Outcome.Declined<Refusal> no ->
                onceVisible(no.head(), Result.REFUSED, explain(no.reason(), order) + " Nothing was bought.");
            case Outcome.KeyReused<Refusal> _ ->
                new Answer(Result.REFUSED, "That key belongs to another order. Nothing was bought.");
            case Outcome.Failed<Refusal> failed
            when failed.answer() instanceof AppendResult.Declined ->
                new Answer(Result.REFUSED, "A rule that is set in the store forbids this order. Nothing was bought.");
            // Even if this call wrote nothing, an earlier one with the same key may have.
            case Outcome.Failed<Refusal> _ ->
                new Answer(Result.UNKNOWN, "We could not confirm your order. Press Buy again: it cannot count twice.");
        };
    }

    /** This is how a buyer reads their own write. The answer stands even if the view is late. */
    private Answer onceVisible(Position position, Result result, String message) throws InterruptedException {
        boolean visible = view.await(position, WAIT_FOR_THE_VIEW);
        return new Answer(result, visible ? message : message + " The seat map is behind, and does not show it yet.");
    }

    private static String explain(Refusal refusal, Order order) {
        return switch (refusal) {
            case SEAT_TAKEN ->
                (order.seats().size() == 1 ? "Seat " : "At least one of ") + seatsOf(order) + " is already taken.";
            case FAN_LIMIT ->
                "A fan may have at most %d tickets, over all shows.".formatted(Stadium.RULES.ticketsPerFan());
            case PROMO_USED_UP ->
                "The code %s is used up%s."
                        .formatted(order.promo(), order.seats().size() == 1 ? "" : ", or has too few uses left");
            case ORDER_CLOSED -> "That order was turned down earlier.";
        };
    }

    private static String seatsOf(Order order) {
        return String.join(", ", order.seats());
    }
}

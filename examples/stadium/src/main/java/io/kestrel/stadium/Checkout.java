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
        HELD,
        REFUSED,
        /** It may have been sold. The same order with the same key finds out, and cannot buy twice. */
        UNKNOWN
    }

    record Answer(Result result, String message) {}

    /** Short enough to watch. A real shop would give some minutes. */
    static final Duration HOLD_TIME = Duration.ofSeconds(20);

    private static final Duration WAIT_FOR_THE_VIEW = Duration.ofSeconds(10);

    private final BoxOffice boxOffice;
    private final RunningView view;

    Checkout(BoxOffice boxOffice, RunningView view) {
        this.boxOffice = boxOffice.withHoldTime(HOLD_TIME);
        this.view = view;
    }

    Answer buy(Order order) throws InterruptedException {
        return answer(boxOffice.sell(order).join(), order, Result.BOUGHT, "You bought ");
    }

    /** The store frees the seats by itself, even if this application has died by then. */
    Answer hold(Order order) throws InterruptedException {
        return answer(boxOffice.hold(order).join(), order, Result.HELD, "You hold ");
    }

    /** The order's key has made its hold already, so sending that again only tells where it is. */
    Answer pay(Order order) throws InterruptedException {
        Outcome<Refusal> outcome = boxOffice.hold(order).join();
        if (!(outcome instanceof Outcome.Accepted<Refusal> hold)) return answer(outcome, order, Result.HELD, "");
        return switch (boxOffice
                .pay(boxOffice.booking(order, hold.committed().last()))
                .join()) {
            case AppendResult.Committed paid ->
                onceVisible(paid.last(), Result.BOUGHT, "You bought " + seatsOf(order) + ".");
            case AppendResult.Conflict _ -> new Answer(Result.REFUSED, "Your hold has run out. Nothing was bought.");
            default ->
                new Answer(
                        Result.UNKNOWN, "We could not confirm your payment. Press Pay again: it cannot count twice.");
        };
    }

    private Answer answer(Outcome<Refusal> outcome, Order order, Result success, String verb)
            throws InterruptedException {
        return switch (outcome) {
            case Outcome.Accepted<Refusal> taken ->
                onceVisible(taken.committed().last(), success, verb + seatsOf(order) + ".");
            case Outcome.Declined<Refusal> no ->
                onceVisible(no.head(), Result.REFUSED, explain(no.reason(), order) + " Nothing was bought.");
            case Outcome.KeyReused<Refusal> _ ->
                new Answer(Result.REFUSED, "That key belongs to another order. Nothing was bought.");
            case Outcome.Failed<Refusal> failed
            when failed.answer() instanceof AppendResult.Declined ->
                new Answer(Result.REFUSED, "A rule that is set in the store forbids this order. Nothing was bought.");
            // Even if this call wrote nothing, an earlier one with the same key may have.
            case Outcome.Failed<Refusal> _ ->
                new Answer(
                        Result.UNKNOWN,
                        "We could not confirm your order. Press %s again: it cannot count twice."
                                .formatted(success == Result.HELD ? "Hold" : "Buy"));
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

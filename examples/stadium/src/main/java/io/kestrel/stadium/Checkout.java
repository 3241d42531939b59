package io.kestrel.stadium;

import io.kestrel.client.decision.Outcome;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Refusal;
import io.kestrel.tickets.Rules;
import io.kestrel.tickets.TicketEvents;
import io.kestrel.views.RunningView;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import javax.sql.DataSource;

/** The write side: sells an order, and tells the buyer how it went once the seat map agrees. */
final class Checkout {
    enum Result {
        BOUGHT,
        HELD,
        REFUSED,
        /** It may have been sold. The same order with the same key finds out, and cannot buy twice. */
        UNKNOWN
    }

    /** @param hold the position of a hold's last event, by which the page tells it from a later one on the same seat */
    record Answer(Result result, String message, long hold) {
        Answer(Result result, String message) {
            this(result, message, 0);
        }
    }

    /** Short enough to watch. A real shop would give some minutes. */
    static final Duration HOLD_TIME = Duration.ofSeconds(20);

    static final String TOO_MANY_TICKETS =
            "A fan may have at most %d tickets, over all shows.".formatted(Stadium.RULES.ticketsPerFan());

    private static final Answer OF_ANOTHER_ORDER =
            new Answer(Result.REFUSED, "That key belongs to another order. Nothing was bought.");

    private static final Duration WAIT_FOR_THE_VIEW = Duration.ofSeconds(10);

    private final BoxOffice boxOffice;
    private final RunningView view;
    private final DataSource database;

    Checkout(BoxOffice boxOffice, RunningView view, DataSource database) {
        this.database = database;
        this.boxOffice = boxOffice.withHoldTime(HOLD_TIME);
        this.view = view;
    }

    Answer buy(Order order) throws InterruptedException {
        return answer(boxOffice.sell(order).join(), order, "Buy", sale -> bought(order, sale));
    }

    /** The store chooses the seats, so rivals for the best ones cause no retries. */
    Answer buyBest(OrderForm form, String show) throws InterruptedException {
        int count = form.checkedCount();
        String fan = OrderForm.checkedFan(form.fan());
        String promo = form.promoAt(show);
        return switch (boxOffice
                .sellBest(fan, show, count, promo, form.orderKey())
                .join()) {
            case AppendResult.Committed sale ->
                bought(
                        Order.of(
                                fan,
                                show,
                                sale.picked().stream().map(TicketEvents::seatIn).toArray(String[]::new)),
                        sale.last());
            case AppendResult.Declined no -> {
                String why = switch (Rules.refusal(no)) {
                    case SEAT_TAKEN ->
                        count == 1 ? "No seat is left." : "No row has " + count + " free seats together.";
                    case FAN_LIMIT -> TOO_MANY_TICKETS;
                    case PROMO_USED_UP -> "The code " + promo + " has too few uses left.";
                    case ORDER_CLOSED -> "That order was turned down earlier.";
                    case null -> "The store's rules or pools forbid this order.";
                };
                yield onceVisible(no.position(), Result.REFUSED, why + " Nothing was bought.");
            }
            case AppendResult.Invalid invalid
            when invalid.kind() == AppendResult.Invalid.Kind.KEY_REUSED -> OF_ANOTHER_ORDER;
            default -> unconfirmed("Best available");
        };
    }

    /** The store frees the seats by itself, even if this application has died by then. */
    Answer hold(Order order) throws InterruptedException {
        return answer(boxOffice.hold(order).join(), order, "Hold", hold -> stateOfHold(order, hold));
    }

    /** The order's key has made its hold already, so sending that again only tells where it is. */
    Answer pay(Order order) throws InterruptedException {
        return answer(boxOffice.hold(order).join(), order, "Pay", hold -> payFor(order, hold));
    }

    private Answer payFor(Order order, Position hold) throws InterruptedException {
        return switch (boxOffice.pay(boxOffice.booking(order, hold)).join()) {
            case AppendResult.Committed paid -> bought(order, paid.last());
            case AppendResult.Conflict _ -> runOut(order);
            default -> unconfirmed("Pay");
        };
    }

    /** An order that is sent again is told where its hold committed, however long ago that has ended. */
    private Answer stateOfHold(Order order, Position hold) throws InterruptedException {
        Optional<StoredEvent> next;
        try {
            next = boxOffice.stepAfter(order, hold).join();
        } catch (CompletionException unread) {
            return unconfirmed("Hold");
        }
        if (next.isEmpty()) return onceVisible(hold, Result.HELD, "You hold " + seatsOf(order) + ".");
        return next.get().event().type().equals(TicketEvents.PAID)
                ? bought(order, next.get().position())
                : runOut(order);
    }

    private Answer bought(Order order, Position position) throws InterruptedException {
        return onceVisible(position, Result.BOUGHT, "You bought " + seatsOf(order) + ".");
    }

    private static Answer runOut(Order order) {
        return new Answer(Result.REFUSED, "Your hold has run out, so you did not buy " + seatsOf(order) + ".");
    }

    private static Answer unconfirmed(String button) {
        return new Answer(
                Result.UNKNOWN,
                "We could not confirm your order. Press %s again: it cannot count twice.".formatted(button));
    }

    private interface OnceTaken {
        Answer at(Position last) throws InterruptedException;
    }

    private Answer answer(Outcome<Refusal> outcome, Order order, String button, OnceTaken onceTaken)
            throws InterruptedException {
        return switch (outcome) {
            case Outcome.Accepted<Refusal> taken ->
                onceTaken.at(taken.committed().last());
            case Outcome.Declined<Refusal> no -> refused(order, no);
            case Outcome.KeyReused<Refusal> _ -> OF_ANOTHER_ORDER;
            case Outcome.Failed<Refusal> failed
            when failed.answer() instanceof AppendResult.Declined ->
                new Answer(Result.REFUSED, "A rule that is set in the store forbids this order. Nothing was bought.");
            // Even if this call wrote nothing, an earlier one with the same key may have.
            case Outcome.Failed<Refusal> _ -> unconfirmed(button);
        };
    }

    private Answer refused(Order order, Outcome.Declined<Refusal> no) throws InterruptedException {
        Answer plain = onceVisible(no.head(), Result.REFUSED, explain(no.reason(), order) + " Nothing was bought.");
        List<String> own = no.reason() == Refusal.SEAT_TAKEN ? heldByTheSameFan(order) : List.of();
        return own.isEmpty()
                ? plain
                : new Answer(
                        Result.REFUSED,
                        "You hold %s already. Press Pay to buy what you hold.".formatted(String.join(", ", own)));
    }

    private List<String> heldByTheSameFan(Order order) {
        try {
            return TicketsView.holdsFor(order.show(), database).stream()
                    .filter(hold ->
                            hold.fan().equals(order.fan()) && order.seats().contains(hold.seat()))
                    .map(TicketsView.Hold::seat)
                    .toList();
        } catch (SQLException unread) {
            // The refusal stands without the table.
            return List.of();
        }
    }

    /** This is how a buyer reads their own write. The answer stands even if the view is late. */
    private Answer onceVisible(Position position, Result result, String message) throws InterruptedException {
        boolean visible = view.await(position, WAIT_FOR_THE_VIEW);
        return new Answer(
                result,
                visible ? message : message + " The seat map is behind, and does not show it yet.",
                result == Result.HELD ? position.value() : 0);
    }

    private static String explain(Refusal refusal, Order order) {
        return switch (refusal) {
            case SEAT_TAKEN ->
                (order.seats().size() == 1 ? "Seat " : "At least one of ") + seatsOf(order) + " is already taken.";
            case FAN_LIMIT -> TOO_MANY_TICKETS;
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

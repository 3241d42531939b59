package io.kestrel.stadium;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.stadium.Checkout.Answer;
import io.kestrel.stadium.Checkout.Result;
import io.kestrel.tickets.TicketEvents;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Standing tickets, paid for with a gift card. The floor and the card sum amounts. The fan's limit counts events, so each ticket is one. */
record StandingRoom(KestrelClient client, String show) {
    /** As the browser sends it. Looking at a card needs only its fan, and loading one needs no tickets. */
    record Form(@Nullable String fan, int tickets, @Nullable String key) {}

    record State(long placesLeft, long price, long onTheCard) {}

    private static final String LOADED = "CardLoaded";
    private static final String CHARGED = "CardCharged";

    private static final long PLACES = 40;
    private static final long PRICE = 20;
    private static final long LOAD = 250;
    private static final long MOST_ON_A_CARD = 1_000;

    /** It reads nothing. The store works out all three balances as it commits, and takes all of the events or none. */
    Answer buy(Form form) {
        if (form.tickets() < 1) throw new BadRequest("Say how many tickets you want.");
        if (form.tickets() > PLACES) throw new BadRequest("That is too many tickets for one order.");
        String fan = OrderForm.checkedFan(form.fan());
        String card = cardOf(form);
        Event ticket = Event.of(TicketEvents.STANDING, floor(), TicketEvents.fanTag(fan), card)
                .withAmount(floor(), 1);
        List<Event> events = new ArrayList<>(Collections.nCopies(form.tickets(), ticket));
        events.add(Event.of(CHARGED, card).withAmount(card, form.tickets() * PRICE));
        Append order = Append.of(events).within(TicketEvents.ticketsOf(fan, Stadium.RULES), places(), balanceOf(card));
        return send(order, form, "You bought %d standing for €%d.".formatted(form.tickets(), form.tickets() * PRICE));
    }

    Answer load(Form form) {
        String card = cardOf(form);
        return send(
                Append.of(Event.of(LOADED, card).withAmount(card, LOAD)).within(balanceOf(card)),
                form,
                "You loaded €%d.".formatted(LOAD));
    }

    /** The page keeps looking while a name is half typed. Nobody can have the card with no name, so that one is empty. */
    State look(Form form) {
        Limit card = balanceOf(OrderForm.isName(form.fan()) ? cardOf(form) : "card:");
        Read sums =
                Read.of(Selection.sum(places().taken()), Selection.sum(card.taken()), Selection.sum(card.returned()));
        List<Long> found = client.read(sums.with(Consistency.ANY)).matches().stream()
                .map(matches -> matches.sum().longValueExact())
                .toList();
        return new State(PLACES - found.get(0), PRICE, found.get(1) - found.get(2));
    }

    private Limit places() {
        return Limit.atMost(PLACES, Query.typeAndTags(TicketEvents.STANDING, floor()))
                .summing();
    }

    /** No balance may fall below zero, so this also keeps the card from being overdrawn. */
    private static Limit balanceOf(String card) {
        return Limit.atMost(MOST_ON_A_CARD, Query.typeAndTags(LOADED, card))
                .less(Query.typeAndTags(CHARGED, card))
                .summing();
    }

    private Answer send(Append append, Form form, String success) {
        return switch (client.append(append.withKey("standing-" + OrderForm.checkedKey(form.key())))) {
            case AppendResult.Committed _ -> new Answer(Result.BOUGHT, success);
            case AppendResult.Declined no -> new Answer(Result.REFUSED, explain(no, append));
            case AppendResult.Invalid _, AppendResult.Conflict _ ->
                new Answer(Result.REFUSED, "The store did not accept that order.");
            case AppendResult.Refused _, AppendResult.Unknown _ ->
                new Answer(Result.UNKNOWN, "We could not confirm that. Press again: it cannot count twice.");
        };
    }

    private String explain(AppendResult.Declined no, Append append) {
        if (!(no.reason() instanceof AppendResult.BrokenLimit broken))
            return "A rule that is set in the store forbids this.";
        if (broken.tag().startsWith(TicketEvents.fanTag(""))) return Checkout.TOO_MANY_TICKETS;
        if (broken.tag().equals(floor()))
            return "The floor has room for only %d more.".formatted(PLACES - broken.balance());
        return append.events().getFirst().type().equals(LOADED)
                ? "A card holds at most €%d.".formatted(MOST_ON_A_CARD)
                : "Your card has only €%d.".formatted(broken.balance());
    }

    private String floor() {
        return "standing:" + show;
    }

    private static String cardOf(Form form) {
        return "card:" + OrderForm.checkedFan(form.fan());
    }
}

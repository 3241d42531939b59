package io.kestrel.tickets;

import io.kestrel.client.AsyncClient;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Facts;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Causes;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Pick;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sells tickets under three rules: a seat has one holder, a fan has few tickets, and a promo code has limited uses. */
public final class BoxOffice {
    private static final List<String> ALL_BUT_A_HOLD =
            List.of(TicketEvents.PAID, TicketEvents.SOLD, TicketEvents.RELEASED, TicketEvents.REFUNDED);
    private static final List<String> ALL_BUT_A_PURCHASE =
            List.of(TicketEvents.HELD, TicketEvents.RELEASED, TicketEvents.REFUNDED);

    private static final Invalid OF_ANOTHER_HISTORY = new Invalid(
            Invalid.Kind.OTHER_HISTORY,
            "booking",
            "is from another history, and the present one may have lost it; look up the order's key, and make its booking again");

    private final AsyncClient client;
    private final Rules rules;
    private final Checks checks;
    private final @Nullable Supplier<String> keys;
    private final @Nullable Duration holdTime;

    public BoxOffice(AsyncClient client, Rules rules) {
        this(client, rules, Checks.CONDITIONS);
    }

    public BoxOffice(AsyncClient client, Rules rules, Checks checks) {
        this(client, rules, checks, null);
    }

    /** @param keys makes the key of a call whose order has none. If null, the client does, and its keys cost the store least. */
    public BoxOffice(AsyncClient client, Rules rules, Checks checks, @Nullable Supplier<String> keys) {
        this(client, rules, checks, keys, null);
    }

    private BoxOffice(
            AsyncClient client,
            Rules rules,
            Checks checks,
            @Nullable Supplier<String> keys,
            @Nullable Duration holdTime) {
        this.holdTime = holdTime;
        this.keys = keys;
        this.checks = checks;
        this.client = client;
        this.rules = rules;
    }

    /** The same office, but the store releases each of its holds that is neither paid for nor released within this time. */
    public BoxOffice withHoldTime(Duration time) {
        return new BoxOffice(client, rules, checks, keys, time);
    }

    /** Null if its holds last until they are released. */
    public @Nullable Duration holdTime() {
        return holdTime;
    }

    /** Takes the seats until they are paid for or released. */
    public CompletableFuture<Outcome<Refusal>> hold(Order order) {
        List<Event> held = TicketEvents.held(order);
        if (holdTime == null) return client.decide(take(order, held));
        // Every step of an order is on all of its seats, so one of them tells whether there has been another.
        FollowUp expiry = FollowUp.after(holdTime, TicketEvents.released(order))
                .unless(TicketEvents.stepsOn(TicketEvents.seatOf(held.get(0))));
        return client.decide(take(order, held).followedBy(expiry));
    }

    /** Takes the seats and the payment in one step. */
    public CompletableFuture<Outcome<Refusal>> sell(Order order) {
        return client.decide(take(order, TicketEvents.sold(order)));
    }

    /**
     * Sells the best free neighbours of the show's {@linkplain Rules#poolOf pool}, in one call however many rivals want them. The
     * rules must be set in the store. A resend with the same key is told the same seats.
     */
    public CompletableFuture<AppendResult> sellBest(
            String fan, String show, int seats, @Nullable String promo, String key) {
        return client.append(Append.of(TicketEvents.soldPerSeat(fan, show, promo))
                .picking(Pick.of(seats, show))
                .withKey(key));
    }

    /** What to keep of a step that has committed through this office, for the step after it. {@code last} may be a cursor. */
    public Booking booking(Order order, Position last) {
        UUID history = client.history().orElseThrow();
        return new Booking(order, history, client.positionOf(last).orElseThrow());
    }

    /** Conflicts if the hold has already been paid for or released. */
    public CompletableFuture<AppendResult> pay(Booking hold) {
        return nextStep(hold, TicketEvents.paid(hold.order()), ALL_BUT_A_HOLD);
    }

    /** Conflicts if the hold has already been paid for or released. */
    public CompletableFuture<AppendResult> release(Booking hold) {
        return nextStep(hold, TicketEvents.released(hold.order()), ALL_BUT_A_HOLD);
    }

    /** Takes the booking at its payment or sale. Conflicts if it was never paid for, or has already been refunded. */
    public CompletableFuture<AppendResult> refund(Booking purchase) {
        return nextStep(purchase, TicketEvents.refunded(purchase.order()), ALL_BUT_A_PURCHASE);
    }

    /** The first event of the step that has followed the one which ends at this position, if any has. */
    public CompletableFuture<Optional<StoredEvent>> stepAfter(Order order, Position last) {
        Query seat = TicketEvents.ofSeat(order.show(), order.seats().get(0));
        return client.read(Read.of(Selection.events(seat).after(last).limit(1)))
                .thenApply(found -> found.first().events().stream().findFirst());
    }

    /** No rule depends on it, so it has no condition. */
    public CompletableFuture<AppendResult> activity(String fan, String show, Data data) {
        Append append = Append.of(TicketEvents.activity(fan, show, data));
        return client.append(keys == null ? append : append.withKey(keys.get()));
    }

    private String newKey() {
        return keys == null ? Keys.next() : keys.get();
    }

    private Decision<Refusal> take(Order order, List<Event> events) {
        Decision<Refusal> decision = switch (checks) {
            case RULES -> Decision.toAppend(events);
            case CONDITIONS -> withinLimits(order, events);
            case PLAIN_CONDITIONS -> countingEverything(order, events);
        };
        decision = decision.whenDeclined(Rules::refusal);
        if (order.key() != null) return decision.withKey(order.key());
        return keys == null ? decision : decision.withKey(keys.get());
    }

    /** It reads only the type of each seat's last event. The store works out the fan's and the code's balances. */
    private Decision<Refusal> withinLimits(Order order, List<Event> events) {
        List<Fact<Optional<String>>> seats = latestOnEachSeat(events);
        Decision<Refusal> decision = Decision.given(seats)
                .<Refusal>then(
                        facts -> anyIsTaken(seats, facts) ? Verdict.no(Refusal.SEAT_TAKEN) : Verdict.append(events))
                .within(TicketEvents.ticketsOf(order.fan(), rules), Refusal.FAN_LIMIT);
        if (order.promo() == null) return decision;
        return decision.within(TicketEvents.usesOf(order.promo(), rules), Refusal.PROMO_USED_UP);
    }

    /** Each balance is a fact here, so any rival on the fan or the code is a conflict, even while there is room for both. */
    private Decision<Refusal> countingEverything(Order order, List<Event> events) {
        List<Fact<Optional<String>>> seats = latestOnEachSeat(events);
        Counted fan = Counted.of(TicketEvents.ticketsOf(order.fan(), rules));
        Counted code = order.promo() == null ? null : Counted.of(TicketEvents.usesOf(order.promo(), rules));
        List<Fact<?>> all = new ArrayList<>(seats);
        all.addAll(fan.facts());
        if (code != null) all.addAll(code.facts());
        return Decision.given(all).then(facts -> {
            if (anyIsTaken(seats, facts)) return Verdict.no(Refusal.SEAT_TAKEN);
            if (fan.room(facts) < events.size()) return Verdict.no(Refusal.FAN_LIMIT);
            if (code != null && code.room(facts) < events.size()) return Verdict.no(Refusal.PROMO_USED_UP);
            return Verdict.append(events);
        });
    }

    private record Counted(Fact<Long> taken, Fact<Long> returned, long atMost) {
        static Counted of(Limit limit) {
            return new Counted(Fact.count(limit.taken()), Fact.count(limit.returned()), limit.atMost());
        }

        List<Fact<Long>> facts() {
            return List.of(taken, returned);
        }

        long room(Facts facts) {
            return atMost - facts.get(taken) + facts.get(returned);
        }
    }

    private static List<Fact<Optional<String>>> latestOnEachSeat(List<Event> events) {
        List<Fact<Optional<String>>> seats = new ArrayList<>(events.size());
        for (int i = 0; i < events.size(); i++)
            seats.add(Fact.latestType(TicketEvents.stepsOn(TicketEvents.seatOf(events.get(i)))));
        return seats;
    }

    private static boolean anyIsTaken(List<Fact<Optional<String>>> seats, Facts facts) {
        for (Fact<Optional<String>> seat : seats) {
            Optional<String> latest = facts.get(seat);
            if (latest.isPresent() && !TicketEvents.freesSeat(latest.get())) return true;
        }
        return false;
    }

    /**
     * A rule counts, and does not know whose seat it is. So these steps carry a condition however holds are checked.
     *
     * <p>While a booking has its seats, the next event on them can only be its own next step, so that step needs no read. The
     * condition begins just before the booking's own events, and so also fails if they are not the step that this one follows.
     * That holds only in a history that has the booking.
     *
     * @param forbidden every step but the ones that this may follow
     */
    private CompletableFuture<AppendResult> nextStep(Booking booking, List<Event> events, List<String> forbidden) {
        if (!client.history().equals(Optional.of(booking.history())))
            return appendIfItSurvived(booking, events, forbidden);
        // The client may follow a vouch while the append waits.
        return appendStep(booking, booking.history(), events, forbidden)
                .thenCompose(answer -> answer instanceof AppendResult.Invalid invalid
                                && invalid.kind() == AppendResult.Invalid.Kind.OTHER_HISTORY
                        ? appendIfItSurvived(booking, events, forbidden)
                        : CompletableFuture.completedFuture(answer));
    }

    /** The fresh read takes the client to the cluster's present history. */
    private CompletableFuture<AppendResult> appendIfItSurvived(
            Booking booking, List<Event> events, List<String> forbidden) {
        return client.read(Read.of())
                .thenCompose(answered -> {
                    UUID present = client.history().orElseThrow();
                    if (present.equals(booking.history())) return appendStep(booking, present, events, forbidden);
                    return client.status()
                            .thenCompose(node -> wasTakenOver(booking, present, node))
                            .thenCompose(survived -> survived
                                    ? appendStep(booking, present, events, forbidden)
                                    : CompletableFuture.<AppendResult>completedFuture(OF_ANOTHER_HISTORY));
                })
                .exceptionally(BoxOffice::unsent);
    }

    private CompletableFuture<Boolean> wasTakenOver(Booking booking, UUID present, NodeStatus node) {
        if (!present.equals(node.history()))
            throw new UnavailableException("the nodes are moving to a new history", Duration.ofSeconds(1));
        Ancestor origin = Ancestor.named(booking.history(), node.ancestors()).orElse(null);
        if (origin == null) return CompletableFuture.completedFuture(false);
        if (origin.allowsReader(booking.at())) return CompletableFuture.completedFuture(true);
        if (origin.followers() != Ancestor.Followers.EVERYONE
                || booking.at().isAfter(origin.fork().position())) return CompletableFuture.completedFuture(false);
        // No disk can prove the last commits before a power cut, so the events themselves must.
        Selection inItsPlace = Selection.events(TicketEvents.stepsOn(
                        TicketEvents.showTag(booking.order().show())))
                .after(client.positionIn(present, booking.before()))
                .before(client.positionIn(present, booking.at()).next());
        return client.read(Read.of(inItsPlace))
                .thenApply(found -> isAStepOf(booking.order(), found.first().events()));
    }

    private static boolean isAStepOf(Order order, List<StoredEvent> found) {
        if (found.size() != order.seats().size()) return false;
        List<Event> step = TicketEvents.forEachSeat(found.get(0).event().type(), order);
        return IntStream.range(0, step.size())
                .allMatch(i -> step.get(i).sameAs(found.get(i).event()));
    }

    /** @param history one that has the booking */
    private CompletableFuture<AppendResult> appendStep(
            Booking booking, UUID history, List<Event> events, List<String> forbidden) {
        Order order = booking.order();
        Query.Item[] seats = new Query.Item[order.seats().size()];
        for (int i = 0; i < seats.length; i++)
            seats[i] = new Query.Item(forbidden, List.of(TicketEvents.seatOf(events.get(i))));
        String key = order.key() == null
                ? newKey()
                : order.key() + '/' + events.get(0).type();
        Position before = client.positionIn(history, booking.before());
        return client.onlyIn(history)
                .append(new Append(events, Condition.of(Clause.noneAfter(Query.of(seats), before)), key, false));
    }

    private static AppendResult unsent(Throwable failedRead) {
        Throwable cause = Causes.unwrap(failedRead);
        if (cause instanceof UnavailableException unavailable) return unavailable.asRefusal();
        if (cause instanceof InvalidRequestException invalid) return invalid.answer();
        throw new CompletionException(cause);
    }
}

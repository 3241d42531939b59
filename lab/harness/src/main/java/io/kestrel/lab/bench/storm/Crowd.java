package io.kestrel.lab.bench.storm;

import io.kestrel.client.AsyncClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.decision.Outcome;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.tickets.Booking;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Refusal;
import io.kestrel.tickets.Rules;
import io.kestrel.tickets.TicketEvents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Buyers who each want a seat of their own with the same code, and all arrive at the same moment. */
final class Crowd {
    private record Visit(Outcome<Refusal> outcome, long waitNanos, long acknowledgedBefore) {}

    private final String name;
    private final Returns returns;
    private final BuyingStrategy strategy;
    private final Rules rules;
    private final Ledger ledger;
    private final @Nullable Stock stock;
    private final List<Order> orders = new ArrayList<>();
    private final @Nullable Visit[] visits;
    private final Tally tally;
    private final Waits sales = new Waits();
    private final Waits refusals = new Waits();

    /** @param name names the show, the code and the fans */
    Crowd(
            String name,
            int buyers,
            BuyingStrategy strategy,
            long uses,
            Returns returns,
            Ledger ledger,
            Supplier<Data> data) {
        this.name = name;
        this.returns = returns;
        this.strategy = strategy;
        this.rules = new Rules(Rules.STANDARD.ticketsPerFan(), uses);
        this.ledger = ledger;
        this.stock = strategy == BuyingStrategy.STOCK ? new Stock(name, uses, ledger) : null;
        this.tally = new Tally(buyers);
        visits = new Visit[buyers];
        for (int i = 0; i < buyers; i++) {
            orders.add(new Order(
                    name + "-" + i, name, List.of(Integer.toString(i)), stock == null ? name : null, data.get(), null));
        }
    }

    /** Null if they buy with a code. */
    @Nullable
    Stock stock() {
        return stock;
    }

    /** Returns when everyone has been answered or has run out of patience. */
    void rush(List<KestrelClient> servers, Duration timeout) {
        arrive(servers, System.nanoTime(), timeout);
        tally.awaitEveryone();
    }

    /** Returns at once. Every wait runs from {@code openingNanos}, which is now or has passed. */
    void arrive(List<KestrelClient> servers, long openingNanos, Duration timeout) {
        tally.open(openingNanos);
        for (int i = 0; i < servers.size(); i++) {
            AsyncClient server = servers.get(i).async().inAnyOrder().withTimeout(timeout);
            admit(server, i, servers.size(), openingNanos, openingNanos + timeout.toNanos());
        }
    }

    /** Afterwards, since this code has never run before and would be charged to the buyers who still wait. */
    void enterAnswers() {
        for (int buyer = 0; buyer < visits.length; buyer++) {
            if (visits[buyer] instanceof Visit(Outcome<Refusal> outcome, long waitNanos, long acknowledgedBefore))
                record(buyer, outcome, waitNanos, acknowledgedBefore);
        }
        if (tally.unanswered() > 0) return;
        long uses = Math.min(orders.size(), rules.usesPerPromo());
        if (stock == null) ledger.expectFullest("promo:" + name, uses);
        if (!returns.any() && tally.sold() != uses) {
            ledger.wrongAnswer("%s buyers were all answered, but bought %s of %s uses"
                    .formatted(orders.size(), tally.sold(), rules.usesPerPromo()));
        }
    }

    Tally tally() {
        return tally;
    }

    Map<String, Waits> waits() {
        return new TreeMap<>(Map.of("hotSale", sales, "hotRefusal", refusals));
    }

    /** One buyer a task, so that servers that share a thread take their buyers in the order of the queue outside. */
    private void admit(AsyncClient server, int buyer, int stride, long openingNanos, long deadlineNanos) {
        if (buyer >= orders.size()) return;
        server.executor().execute(() -> {
            Order order = orders.get(buyer);
            long acknowledgedBefore = ledger.highestAcknowledged();
            var outcome = stock != null
                    ? stock.sell(server, order)
                    : strategy == BuyingStrategy.NAIVE
                            ? NaiveBuyer.buy(server, order, rules, deadlineNanos)
                            : new BoxOffice(server, rules, strategy.checks).sell(order);
            outcome.whenComplete((answer, failure) -> {
                if (failure != null) ledger.wrongAnswer("a purchase threw " + failure);
                else visits[buyer] = new Visit(answer, System.nanoTime() - openingNanos, acknowledgedBefore);
                if (answer instanceof Outcome.Accepted<Refusal> sale)
                    returns.sold(new Booking(
                            order,
                            server.history().orElseThrow(),
                            sale.committed().last()));
                tally.leave();
            });
            admit(server, buyer + stride, stride, openingNanos, deadlineNanos);
        });
    }

    private void record(int buyer, Outcome<Refusal> outcome, long waitNanos, long acknowledgedBefore) {
        switch (outcome) {
            case Outcome.Accepted<Refusal> sale -> {
                if (stock != null) stock.sold(sale.committed(), orders.get(buyer));
                else
                    ledger.acknowledged(
                            sale.committed(), TicketEvents.SOLD, orders.get(buyer), Ledger.fingerprintOfPromo(name));
                sales.answered(waitNanos);
            }
            case Outcome.Declined<Refusal> no -> {
                if (no.reason() != Refusal.PROMO_USED_UP) ledger.wrongAnswer("a new fan with a free seat got " + no);
                if (stock != null) stock.refused(no.head());
                else ledger.refused(orders.get(buyer), no.reason(), no.head(), rules, acknowledgedBefore);
                refusals.answered(waitNanos);
            }
            case Outcome.KeyReused<Refusal> reused -> ledger.wrongAnswer("an order with a new key got " + reused);
            case Outcome.Failed<Refusal> failed -> {
                if (failed.answer() instanceof AppendResult.Unknown)
                    ledger.inDoubt(
                            stock != null ? stock.sale(orders.get(buyer)) : TicketEvents.sold(orders.get(buyer)));
                sales.neverAnswered(1);
                refusals.neverAnswered(1);
            }
        }
        tally.add(buyer, outcome);
    }
}

package io.kestrel.lab.bench.storm;

import io.kestrel.client.AsyncClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Outcome;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Refusal;
import io.kestrel.tickets.TicketEvents;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Stands in for a crowd's promo code. One event adds all of its units, each sale takes one as an amount, and a rule that sums keeps
 * it from being overdrawn. So a storm commits as many sales, under as many rules, as one on a code does.
 */
final class Stock {
    private static final String PREFIX = "stock:";
    private static final String ADDED = "StockAdded";

    private final String tag;
    private final long units;
    private final Ledger ledger;
    private long lastSale;
    private long firstRefusal = Long.MAX_VALUE;

    Stock(String name, long units, Ledger ledger) {
        this.tag = PREFIX + name;
        this.units = units;
        this.ledger = ledger;
    }

    void fill(KestrelClient client) {
        client.admin()
                .setRule(Rule.onPrefix("stock", PREFIX, Limit.UNBOUNDED, ADDED)
                        .less(TicketEvents.SOLD)
                        .summing());
        List<Event> added = List.of(Event.of(ADDED, tag).withAmount(tag, units));
        AppendResult answer = client.append(Append.of(added));
        if (answer instanceof AppendResult.Committed committed) ledger.acknowledged(committed, added);
        else ledger.wrongAnswer("adding the stock got " + answer);
    }

    CompletableFuture<Outcome<Refusal>> sell(AsyncClient server, Order order) {
        return server.decide(Decision.<Refusal>toAppend(sale(order))
                .whenDeclined(declined -> declined.tag().equals(tag) ? Refusal.PROMO_USED_UP : null));
    }

    /** For an order of one seat, with no code. */
    List<Event> sale(Order order) {
        Event sold = TicketEvents.sold(order).getFirst();
        List<String> tags = new ArrayList<>(sold.tags());
        tags.add(tag);
        return List.of(new Event(sold.type(), tags, sold.data(), null, Map.of(), Map.of(tag, 1L)));
    }

    void sold(AppendResult.Committed answer, Order order) {
        ledger.acknowledged(answer, sale(order));
        lastSale = Math.max(lastSale, answer.last().value());
    }

    void refused(Position asOf) {
        firstRefusal = Math.min(firstRefusal, asOf.value());
    }

    /** Once every buyer's answer has been entered. */
    void audit(KestrelClient client, long sales) {
        if (firstRefusal < lastSale)
            ledger.wrongAnswer(
                    "the stock was called empty at %d, before its last sale at %d".formatted(firstRefusal, lastSale));
        long taken = client.sum(Query.typeAndTags(TicketEvents.SOLD, tag)).longValueExact();
        if (taken != sales) ledger.wrongAnswer("%d units were sold, but their sum is %d".formatted(sales, taken));
    }
}

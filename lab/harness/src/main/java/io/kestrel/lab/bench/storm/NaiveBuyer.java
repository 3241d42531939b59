package io.kestrel.lab.bench.storm;

import io.kestrel.client.AsyncClient;
import io.kestrel.client.decision.Outcome;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Refusal;
import io.kestrel.tickets.Rules;
import io.kestrel.tickets.TicketEvents;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Buys one seat as a first attempt at DCB would: read, append on a plain condition, and on a conflict start again. */
final class NaiveBuyer {
    private final AsyncClient client;
    private final Order order;
    private final long deadlineNanos;
    private final Query seat;
    private final Limit fan;
    private final Limit code;
    private final String key = Keys.next();
    private final CompletableFuture<Outcome<Refusal>> outcome = new CompletableFuture<>();
    private int conflicts;

    private NaiveBuyer(AsyncClient client, Order order, Rules rules, long deadlineNanos) {
        this.client = client;
        this.order = order;
        this.deadlineNanos = deadlineNanos;
        seat = TicketEvents.ofSeat(order.show(), order.seats().getFirst());
        fan = TicketEvents.ticketsOf(order.fan(), rules);
        code = TicketEvents.usesOf(Objects.requireNonNull(order.promo()), rules);
    }

    static CompletableFuture<Outcome<Refusal>> buy(AsyncClient client, Order order, Rules rules, long deadlineNanos) {
        var buyer = new NaiveBuyer(client, order, rules, deadlineNanos);
        buyer.read();
        return buyer.outcome;
    }

    /** Nobody in a crowd gives anything back, so what was taken is all there is to count. */
    private void read() {
        if (System.nanoTime() - deadlineNanos >= 0) {
            fail(new AppendResult.Refused("out of time", Duration.ZERO));
            return;
        }
        Read facts = Read.of(Selection.count(seat), Selection.count(fan.taken()), Selection.count(code.taken()));
        untilDeadline().read(facts).whenComplete((result, failure) -> {
            if (failure == null) decide(result);
            else fail(new AppendResult.Refused(failure.toString(), Duration.ZERO));
        });
    }

    private void decide(ReadResult facts) {
        Position head = facts.head();
        if (facts.matches().get(0).count() > 0) decline(Refusal.SEAT_TAKEN, head);
        else if (facts.matches().get(1).count() >= fan.atMost()) decline(Refusal.FAN_LIMIT, head);
        else if (facts.matches().get(2).count() >= code.atMost()) decline(Refusal.PROMO_USED_UP, head);
        else append(Clause.noneAfter(seat.or(fan.taken()).or(code.taken()), head));
    }

    private void append(Clause unchanged) {
        untilDeadline()
                .append(new Append(TicketEvents.sold(order), Condition.of(unchanged), key, false))
                .thenAccept(answer -> {
                    if (answer instanceof AppendResult.Committed committed) {
                        outcome.complete(new Outcome.Accepted<>(committed, conflicts));
                    } else if (answer instanceof AppendResult.Conflict) {
                        conflicts++;
                        read();
                    } else {
                        fail(answer);
                    }
                });
    }

    private void decline(Refusal reason, Position head) {
        outcome.complete(new Outcome.Declined<>(reason, head, conflicts));
    }

    private void fail(AppendResult answer) {
        outcome.complete(new Outcome.Failed<>(answer, key, conflicts));
    }

    private AsyncClient untilDeadline() {
        return client.withTimeout(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }
}

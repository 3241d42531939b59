package io.kestrel.lab.bench.load;

import io.kestrel.client.decision.Outcome;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.tickets.*;
import io.kestrel.tickets.Booking;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Refusal;
import io.kestrel.tickets.Rules;
import io.kestrel.tickets.TicketEvents;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One application server's calls. Each is timed by the meter, and its answer entered in the ledger. */
public final class Till {
    /** How a call ended. With no answer it is neither committed nor declined. */
    public record Receipt(@Nullable Position committedAt, boolean declined) {
        static final Receipt DECLINED = new Receipt(null, true);
        static final Receipt UNANSWERED = new Receipt(null, false);
    }

    private static final CompletableFuture<Receipt> NOT_SENT = CompletableFuture.completedFuture(Receipt.UNANSWERED);

    private final BoxOffice office;
    private final Rules rules;
    private final Meter meter;
    private final Ledger ledger;

    Till(BoxOffice office, Rules rules, Meter meter, Ledger ledger) {
        this.office = office;
        this.rules = rules;
        this.meter = meter;
        this.ledger = ledger;
    }

    /** An order with a code counts as the crowd's. */
    public CompletableFuture<Receipt> hold(Order order, long intendedNanos) {
        Meter.Call call = meter.beginHold(intendedNanos, order.promo() != null);
        if (call == null) return NOT_SENT;
        return decided(() -> office.hold(order), call, "hold", () -> TicketEvents.held(order));
    }

    public CompletableFuture<Receipt> sell(Order order, long intendedNanos) {
        Meter.Call call = meter.begin(intendedNanos, order.promo() != null);
        if (call == null) return NOT_SENT;
        return decided(() -> office.sell(order), call, "sale", () -> TicketEvents.sold(order));
    }

    CompletableFuture<Receipt> release(Booking booking, long intendedNanos) {
        return append(
                intendedNanos, "release", () -> office.release(booking), () -> TicketEvents.released(booking.order()));
    }

    CompletableFuture<Receipt> pay(Booking booking, long intendedNanos) {
        return append(intendedNanos, "payment", () -> office.pay(booking), () -> TicketEvents.paid(booking.order()));
    }

    public CompletableFuture<Receipt> refund(Booking booking, long intendedNanos) {
        return append(
                intendedNanos, "refund", () -> office.refund(booking), () -> TicketEvents.refunded(booking.order()));
    }

    void activity(String fan, String show, Data data, long intendedNanos) {
        append(
                intendedNanos,
                "activity",
                () -> office.activity(fan, show, data),
                () -> List.of(TicketEvents.activity(fan, show, data)));
    }

    private CompletableFuture<Receipt> decided(
            Supplier<CompletableFuture<Outcome<Refusal>>> decide,
            Meter.Call call,
            String kind,
            Supplier<List<Event>> events) {
        long acknowledgedBefore = ledger.highestAcknowledged();
        return decide.get().handle((outcome, failure) -> switch (outcome) {
            case null -> unanswered(call, failure, events);
            case Outcome.Failed<Refusal> failed -> unanswered(call, failed.answer(), events);
            case Outcome.Accepted<Refusal> accepted ->
                committed(call, kind, accepted.committed(), events.get(), accepted.conflicts());
            case Outcome.Declined<Refusal> declined -> {
                ledger.refused(events.get(), declined, rules, acknowledgedBefore);
                call.declined(declined.conflicts());
                yield Receipt.DECLINED;
            }
        });
    }

    /** Only its owner ever acts on a booking, so a conflict here is the store's mistake and no fair answer. */
    private CompletableFuture<Receipt> append(
            long intendedNanos,
            String kind,
            Supplier<CompletableFuture<AppendResult>> send,
            Supplier<List<Event>> events) {
        Meter.Call call = meter.begin(intendedNanos, false);
        if (call == null) return NOT_SENT;
        return send.get().handle((answer, failure) -> {
            if (answer instanceof AppendResult.Committed done) return committed(call, kind, done, events.get(), 0);
            if (answer instanceof AppendResult.Conflict)
                ledger.wrongAnswer("a " + kind + " with no rival got " + answer);
            return unanswered(call, answer == null ? failure : answer, events);
        });
    }

    private Receipt committed(
            Meter.Call call, String kind, AppendResult.Committed answer, List<Event> events, int conflicts) {
        ledger.acknowledged(answer, events);
        call.committed(kind, events.size(), conflicts);
        return new Receipt(answer.last(), false);
    }

    private Receipt unanswered(Meter.Call call, Object why, Supplier<List<Event>> events) {
        // After any other answer the append must not be in the log, and the audit holds the store to that.
        if (why instanceof AppendResult.Unknown || why instanceof Throwable) ledger.inDoubt(events.get());
        call.unanswered(String.valueOf(why));
        return Receipt.UNANSWERED;
    }
}

package io.kestrel.lab.bench.load;

import io.kestrel.client.decision.Outcome;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Step;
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
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One application server's calls. Each is timed by the meter, and its answer entered in the ledger. */
public final class MeteredClient {
    /** Told the answer to a call, on the thread that learns it. */
    public interface Receipt {
        Receipt IGNORED = new Receipt() {};

        /** Its code must be the order's. */
        default Cohort cohort() {
            return Cohort.ORDINARY;
        }

        default void committed(Position last) {}

        default void declined() {}

        /** The hold was refused, or never sent, so it took no seat. */
        default void shed() {}
    }

    private final BoxOffice office;
    private final Rules rules;
    private final Meter meter;
    private final Ledger ledger;

    MeteredClient(BoxOffice office, Rules rules, Meter meter, Ledger ledger) {
        this.office = office;
        this.rules = rules;
        this.meter = meter;
        this.ledger = ledger;
    }

    void hold(Order order, long intendedNanos, Receipt receipt) {
        Pending hold = begin(meter.beginHold(intendedNanos, receipt.cohort().audience()), Step.HOLD, order, receipt);
        if (hold != null) office.hold(order).whenComplete(hold);
        else receipt.shed();
    }

    @Nullable
    Duration holdTime() {
        return office.holdTime();
    }

    /** For an order with no code. */
    public void sell(Order order, long intendedNanos) {
        Pending sale = begin(meter.begin(intendedNanos), Step.SALE, order, Receipt.IGNORED);
        if (sale != null) office.sell(order).whenComplete(sale);
    }

    /** For a step that has committed through this server. */
    Booking booking(Order order, Position last) {
        return office.booking(order, last);
    }

    void release(Booking booking, long intendedNanos, Receipt receipt) {
        Pending release = begin(meter.begin(intendedNanos), Step.RELEASE, booking.order(), receipt);
        if (release != null) office.release(booking).whenComplete(release);
    }

    void pay(Booking booking, long intendedNanos, Receipt receipt) {
        Pending payment = begin(meter.begin(intendedNanos), Step.PAYMENT, booking.order(), receipt);
        if (payment != null) office.pay(booking).whenComplete(payment);
    }

    public void refund(Booking booking, long intendedNanos, Receipt receipt) {
        Pending refund = begin(meter.begin(intendedNanos), Step.REFUND, booking.order(), receipt);
        if (refund != null) office.refund(booking).whenComplete(refund);
    }

    void activity(String fan, String show, Data data, long intendedNanos) {
        Meter.Call call = meter.begin(intendedNanos);
        if (call == null) return;
        office.activity(fan, show, data).whenComplete((answer, failure) -> {
            List<Event> events = List.of(TicketEvents.activity(fan, show, data));
            if (answer instanceof AppendResult.Committed committed) {
                ledger.acknowledged(committed, events);
                call.committed(Step.ACTIVITY, 1, 0);
            } else {
                noAnswer(call, Step.ACTIVITY, answer == null ? failure : answer, events);
            }
        });
    }

    private @Nullable Pending begin(Meter.@Nullable Call call, Step step, Order order, Receipt receipt) {
        return call == null ? null : new Pending(call, step, order, receipt);
    }

    private void noAnswer(Meter.Call call, Step step, Object why, List<Event> events) {
        // Only its owner ever acts on a booking, and it gives back only what it took.
        if (why instanceof AppendResult.Conflict || why instanceof AppendResult.Declined || why instanceof Outcome)
            ledger.wrongAnswer("a " + step.label() + " with no rival got " + why);
        // After any other answer the append must not be in the log, and the audit holds the store to that.
        if (why instanceof AppendResult.Unknown || why instanceof Throwable) ledger.inDoubt(events);
        if (why instanceof AppendResult.Refused refused && refused.retryAfter().isPositive())
            call.refusedWithRetryTime(why.toString());
        else call.unanswered(String.valueOf(why));
    }

    /** One step of an order, until it has an {@link Outcome} or an {@link AppendResult}. */
    private final class Pending implements BiConsumer<Object, Throwable> {
        private final Meter.Call call;
        private final Step step;
        private final Order order;
        private final Receipt receipt;
        private final long acknowledgedBefore = ledger.highestAcknowledged();

        Pending(Meter.Call call, Step step, Order order, Receipt receipt) {
            this.call = call;
            this.step = step;
            this.order = order;
            this.receipt = receipt;
        }

        @Override
        public void accept(Object answer, Throwable failure) {
            switch (answer) {
                case AppendResult.Committed committed -> committed(committed, 0);
                case Outcome.Accepted<?> accepted -> committed(accepted.committed(), accepted.conflicts());
                case Outcome.Declined<?> declined -> {
                    ledger.refused(order, (Refusal) declined.reason(), declined.head(), rules, acknowledgedBefore);
                    call.declined(declined.conflicts());
                    receipt.declined();
                }
                case AppendResult.Conflict _
                when step == Step.PAYMENT && holdTime() != null -> {
                    call.declined(0);
                    receipt.declined();
                }
                case Outcome.Failed<?> failed -> unanswered(failed.answer());
                case null -> unanswered(failure);
                default -> unanswered(answer);
            }
        }

        private void committed(AppendResult.Committed answer, int conflicts) {
            ledger.acknowledged(answer, type(), order, receipt.cohort().promoFingerprint());
            call.committed(step, order.seats().size(), conflicts);
            receipt.committed(answer.last());
        }

        private void unanswered(Object why) {
            List<Event> events = TicketEvents.held(order).stream()
                    .map(event -> Event.of(type(), event.tags(), event.data()))
                    .toList();
            noAnswer(call, step, why, events);
            if (step == Step.HOLD && why instanceof AppendResult.Refused) receipt.shed();
        }

        private String type() {
            return switch (step) {
                case HOLD -> TicketEvents.HELD;
                case SALE -> TicketEvents.SOLD;
                case PAYMENT -> TicketEvents.PAID;
                case RELEASE -> TicketEvents.RELEASED;
                case REFUND -> TicketEvents.REFUNDED;
                case ACTIVITY -> TicketEvents.ACTIVITY;
            };
        }
    }
}

package io.kestrel.tickets;

import static io.kestrel.tickets.TicketEvents.held;
import static io.kestrel.tickets.TicketEvents.paid;
import static io.kestrel.tickets.TicketEvents.refunded;
import static io.kestrel.tickets.TicketEvents.released;
import static io.kestrel.tickets.TicketEvents.sold;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AuditTest {
    private static final Order ADA = Order.of("ada", "gig", "A1", "A2").withPromo("VIP");
    private static final Order BO = Order.of("bo", "gig", "A2");

    private final Audit audit = new Audit(new Rules(2, 3));
    private long position;

    @Test
    void passesSeatsFansAndCodesThatAreGivenBackAndTakenAgain() {
        feed(held(ADA))
                .feed(released(ADA))
                .feed(held(ADA))
                .feed(paid(ADA))
                .feed(refunded(ADA))
                .feed(held(BO));
        feed(List.of(TicketEvents.activity("ada", "gig", Data.EMPTY)))
                .feed(sold(Order.of("ada", "other", "A2").withPromo("VIP")));

        assertThat(audit.report())
                .isEqualTo(new AuditReport(13, Position.of(13), 1, 1, Map.of("VIP", 1L), 0, List.of()));
    }

    @Test
    void noticesASeatWithTwoHolders() {
        feed(held(ADA)).feed(sold(BO)).expect("position 3: seat:gig/A2 went to fan:bo while fan:ada had it");
    }

    @Test
    void noticesAFanOverTheLimitEvenIfOnlyForAMoment() {
        feed(held(ADA))
                .feed(held(Order.of("ada", "other", "B1")))
                .feed(released(ADA))
                .expect("position 3: fan:ada has 3 tickets");
    }

    @Test
    void noticesACodeUsedTooOften() {
        feed(sold(ADA))
                .feed(sold(Order.of("bo", "gig", "B1", "B2").withPromo("VIP")))
                .expect("position 4: promo:VIP has 4 uses");
    }

    @Test
    void noticesAReturnMadeTwice() {
        feed(sold(BO))
                .feed(refunded(BO))
                .feed(refunded(BO))
                .expect("position 3: SeatRefunded on seat:gig/A2 for a ticket that fan:bo does not have");
    }

    @Test
    void noticesAReleaseAfterPayment() {
        feed(held(BO))
                .feed(paid(BO))
                .feed(released(BO))
                .expect("position 3: SeatReleased on seat:gig/A2, which is already paid for");
    }

    @Test
    void noticesAGap() {
        feed(held(BO));
        position++;
        feed(paid(BO)).expect("position 3: follows position 1");
    }

    private AuditTest feed(List<Event> events) {
        for (Event event : events) audit.accept(new StoredEvent(Position.of(++position), 0, event));
        return this;
    }

    private void expect(String violation) {
        assertThat(audit.report().ok()).isFalse();
        assertThat(audit.report().violations()).containsExactly(violation);
    }
}

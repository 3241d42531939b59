package io.kestrel.lab.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Refusal;
import io.kestrel.tickets.Rules;
import io.kestrel.tickets.TicketEvents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The audit must fail on each kind of wrong log, wherever it is. */
class LogAuditTest {
    private static final long START = 30_000_000_000L;
    private static final Rules RULES = new Rules(6, 2);

    private final Ledger ledger = new Ledger(Position.of(START));
    private final List<Copy> copies = List.of(new Copy("n1"), new Copy("n2"), new Copy("n3"));
    private final Copy last = copies.getLast();

    @BeforeEach
    void sellSomeTickets() {
        commit(TicketEvents.held(Order.of("ada", "opera", "1", "2")));
        commit(TicketEvents.sold(Order.of("bo", "ballet", "1")));
        commit(TicketEvents.released(Order.of("ada", "opera", "1", "2")));
        commit(TicketEvents.sold(Order.of("cy", "opera", "1")));
    }

    @Test
    void aTrueLogPasses() {
        deliver(ledger.subscriberDigest(null), last.events);
        deliver(ledger.subscriberDigest("show:ballet"), last.events.subList(2, 3));
        deliver(ledger.subscriberDigest("show:empty"), List.of());

        assertThat(audit()).isEmpty();
    }

    @Test
    void anAcknowledgedAppendIsLostEverywhere() {
        copies.forEach(copy -> copy.events.removeLast());

        assertFound("was acknowledged, but the log ends at");
    }

    @Test
    void oneNodeEndsEarly() {
        last.events.removeLast();

        assertFound("n3 ends at");
    }

    @Test
    void oneNodeHasAGap() {
        last.events.remove(2);

        assertFound("n3 has position");
    }

    @Test
    void oneNodeHasOtherData() {
        last.change(2, event -> event.withData("forged"));

        assertFound("n3 has another event at");
    }

    @Test
    void oneNodeHasAnotherTag() {
        last.change(2, event -> Event.of(event.type(), "seat:ballet/1", "fan:eve", "show:ballet"));

        assertFound("n3 has another event at");
    }

    @Test
    void oneNodeHasAnotherType() {
        last.change(2, event -> Event.of(TicketEvents.HELD, event.tags(), event.data()));

        assertFound("n3 has another event at");
    }

    @Test
    void twoEventsHaveSwappedPlaces() {
        Event first = last.events.get(0).event();
        last.change(0, event -> last.events.get(1).event());
        last.change(1, event -> first);

        assertFound("n3 has another event at");
    }

    @Test
    void oneNodeCannotBeRead() {
        last.broken = true;

        assertFound("n3 could not be audited");
    }

    @Test
    void theLogHoldsAnEventThatNobodySent() {
        store(List.of(Event.of("Stray")));

        assertFound("that no append accounts for");
    }

    @Test
    void onePositionIsAcknowledgedTwice() {
        ledger.acknowledged(committed(START + 3, 1), List.of(Event.of("Rival")));

        assertFound("was acknowledged to two appends");
    }

    @Test
    void anAnswerCoversTheWrongNumberOfEvents() {
        ledger.acknowledged(committed(START + 7, 2), List.of(Event.of("Lone")));

        assertFound("an append of 1 events");
    }

    @Test
    void aSeatHasTwoHoldersForAMoment() {
        commit(TicketEvents.held(Order.of("di", "opera", "1")));
        commit(TicketEvents.released(Order.of("di", "opera", "1")));

        assertFound("went to fan:di while fan:cy had it");
    }

    @Test
    void aFanHasSevenTicketsForAMoment() {
        Order six = Order.of("bo", "opera", "11", "12", "13", "14", "15", "16");
        commit(TicketEvents.held(six));
        commit(TicketEvents.released(six));

        assertFound("fan:bo has 7 tickets");
    }

    @Test
    void aCodeIsUsedTooOften() {
        commit(TicketEvents.sold(Order.of("di", "opera", "7", "8", "9").withPromo("vip")));

        assertFound("promo:vip has 3 uses");
    }

    @Test
    void anUnansweredAppendMayBeThereOrNot() {
        List<Event> landed = TicketEvents.sold(Order.of("di", "opera", "7", "8"));
        ledger.inDoubt(landed);
        ledger.inDoubt(List.of(Event.of("NeverArrived")));
        store(landed);

        assertThat(audit()).isEmpty();
    }

    @Test
    void halfOfAnUnansweredAppendIsThere() {
        ledger.inDoubt(List.of(Event.of("First"), Event.of("Second")));
        store(List.of(Event.of("First")));

        assertFound("without the rest of its append");
    }

    @Test
    void anUnansweredAppendIsThereTwice() {
        ledger.inDoubt(List.of(Event.of("Resent")));
        store(List.of(Event.of("Resent"), Event.of("Resent")));

        assertFound("is in the log twice");
    }

    @Test
    void theNodesKeptDifferentUnansweredAppends() {
        ledger.inDoubt(List.of(Event.of("One")));
        ledger.inDoubt(List.of(Event.of("Other")));
        store(List.of(Event.of("One")));
        last.change(6, event -> Event.of("Other"));

        assertFound("the nodes differ at");
    }

    @Test
    void aSubscriberMissesAnEvent() {
        deliver(ledger.subscriberDigest("show:opera"), last.events.subList(0, 2));

        assertFound("saw 2 events, but the log has 5");
    }

    @Test
    void aSubscriberGetsAnEventAgain() {
        SubscriberDigest subscriberDigest = ledger.subscriberDigest(null);
        deliver(subscriberDigest, last.events);
        deliver(subscriberDigest, last.events.subList(5, 6));

        assertFound("was given position");
    }

    @Test
    void aSubscriberSeesAnEventThatWasNeverCommitted() {
        var uncommitted = new StoredEvent(Position.of(START + 3), 0, Event.of("Ghost", "show:ballet"));
        deliver(ledger.subscriberDigest("show:ballet"), List.of(uncommitted));

        assertFound("saw other events than the log has");
    }

    @Test
    void aSubscriberIsStuck() {
        ledger.subscriberDigest(null).saw(new Delivery(last.events.subList(0, 2), Position.of(START + 2)));

        assertFound("but the log ends at");
    }

    @Test
    void anOrderStandsForItsEvents() {
        Order order = Order.of("dan", "opera", "7", "8").withPromo("early").withData(Data.of("paid by card"));
        ledger.acknowledged(
                committed(last.head() + 1, 2), TicketEvents.SOLD, order, Ledger.fingerprintOfPromo("early"));
        store(TicketEvents.sold(order));

        assertThat(audit()).isEmpty();
    }

    @Test
    void refusalsThatWereTruePass() {
        refuse(Order.of("dan", "opera", "2", "3"), Refusal.SEAT_TAKEN, 2, 2);
        refuse(Order.of("ada", "opera", "3", "4", "5", "6", "7"), Refusal.FAN_LIMIT, 3, 0);
        refuse(Order.of("dan", "opera", "1"), Refusal.SEAT_TAKEN, 6, 6);
        ledger.expectFullest("fan:ada", 2);

        assertThat(audit()).isEmpty();
    }

    @Test
    void aSeatIsRefusedAfterItWasReleased() {
        refuse(Order.of("dan", "opera", "2"), Refusal.SEAT_TAKEN, 5, 0);

        assertFound("where there was room");
    }

    @Test
    void aFanIsRefusedOneTicketEarly() {
        refuse(Order.of("ada", "opera", "3", "4", "5", "6"), Refusal.FAN_LIMIT, 3, 0);

        assertFound("where there was room");
    }

    @Test
    void aCodeIsRefusedWithAUseLeft() {
        commit(TicketEvents.sold(Order.of("dan", "opera", "3").withPromo("early")));
        refuse(Order.of("eve", "opera", "4").withPromo("early"), Refusal.PROMO_USED_UP, 7, 0);

        assertFound("where there was room");
    }

    @Test
    void aRefusalWasTrueOnlyBeforeThePurchaseBegan() {
        refuse(Order.of("dan", "opera", "2"), Refusal.SEAT_TAKEN, 2, 5);

        assertFound("was acknowledged before it was asked for");
    }

    @Test
    void aRefusalRestsOnEventsThatNeverCommitted() {
        refuse(Order.of("dan", "opera", "1"), Refusal.SEAT_TAKEN, 7, 0);

        assertFound("a refusal rests on position");
    }

    @Test
    void aCodeIsNeverUsedUp() {
        Order order = Order.of("dan", "opera", "3").withPromo("early");
        commit(TicketEvents.sold(order));
        commit(TicketEvents.refunded(order));
        commit(TicketEvents.sold(Order.of("eve", "opera", "4").withPromo("early")));
        ledger.expectFullest("promo:early", 2);

        assertFound("had 1 live at the fullest");
    }

    private void refuse(Order order, Refusal reason, long asOf, long acknowledgedBefore) {

        ledger.refused(order, reason, Position.of(START + asOf), RULES, START + acknowledgedBefore);
    }

    private void assertFound(String violation) {
        assertThat(audit()).anyMatch(found -> found.contains(violation));
    }

    private List<String> audit() {
        return new LogAudit(ledger, copies, new TicketRules(RULES)).run(Duration.ZERO);
    }

    private void commit(List<Event> events) {
        ledger.acknowledged(committed(last.head() + 1, events.size()), events);
        store(events);
    }

    private void store(List<Event> events) {
        for (Copy copy : copies) {
            for (Event event : events) copy.events.add(new StoredEvent(Position.of(copy.head() + 1), 0, event));
        }
    }

    private void deliver(SubscriberDigest subscriberDigest, List<StoredEvent> events) {
        subscriberDigest.saw(new Delivery(events, Position.of(last.head())));
    }

    private static AppendResult.Committed committed(long first, int events) {
        return new AppendResult.Committed(Position.of(first), Position.of(first + events - 1), false);
    }

    private static final class Copy implements LogCopy {
        final List<StoredEvent> events = new ArrayList<>();
        private final String name;
        boolean broken;

        Copy(String name) {
            this.name = name;
        }

        void change(int index, UnaryOperator<Event> change) {
            StoredEvent old = events.get(index);
            events.set(index, new StoredEvent(old.position(), 0, change.apply(old.event())));
        }

        @Override
        public String name() {
            return name;
        }

        @Override
        public long head() {
            return events.isEmpty() ? START : events.getLast().position().value();
        }

        @Override
        public void read(long after, long through, Consumer<StoredEvent> reader) {
            if (broken) throw new IllegalStateException("unreadable");
            events.stream()
                    .filter(event ->
                            event.position().value() > after && event.position().value() <= through)
                    .forEach(reader);
        }
    }
}

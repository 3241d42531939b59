package io.kestrel.tickets;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.Scan;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the three rules at every prefix of the log, from the log alone. It shares no logic with {@link BoxOffice}, and
 * remembers only the tickets that are live, so it can follow a log of any length.
 */
public final class Audit implements Consumer<StoredEvent> {
    private static final int VIOLATIONS_KEPT = 20;

    private static final class Ticket {
        final String fan;
        final @Nullable String promo;
        boolean paid;

        Ticket(String fan, @Nullable String promo, boolean paid) {
            this.fan = fan;
            this.promo = promo;
            this.paid = paid;
        }
    }

    private final Rules rules;
    private final Map<String, Ticket> ticketBySeat = new HashMap<>();
    private final Map<String, Long> ticketsByFan = new HashMap<>();
    private final Map<String, Long> usesByPromo = new HashMap<>();
    private final List<String> violations = new ArrayList<>();
    private long violationCount;
    private long events;
    private long position;

    public Audit(Rules rules) {
        this.rules = rules;
    }

    /** Audits the whole log as of a fresh head. */
    public static AuditReport of(KestrelClient client, Rules rules) {
        Audit audit = new Audit(rules);
        try (Scan log = client.scan(Selection.events(Query.ALL), Consistency.FRESH)) {
            log.forEach(audit);
        }
        return audit.report();
    }

    /** Takes every event of the log, in order. */
    @Override
    public void accept(StoredEvent stored) {
        long previous = position;
        position = stored.position().value();
        if (events++ > 0 && position != previous + 1) violation("follows position " + previous);

        Event event = stored.event();
        switch (event.type()) {
            case TicketEvents.HELD,
                    TicketEvents.SOLD,
                    TicketEvents.PAID,
                    TicketEvents.RELEASED,
                    TicketEvents.REFUNDED -> acceptStep(event);
            case TicketEvents.STANDING -> {
                String fan = TicketEvents.tag(event, TicketEvents.FAN);
                if (fan != null) giveTicketTo(fan);
            }
            default -> {}
        }
    }

    public AuditReport report() {
        long sold = ticketBySeat.values().stream().filter(ticket -> ticket.paid).count();
        Map<String, Long> uses = new TreeMap<>();
        usesByPromo.forEach((tag, count) -> uses.put(tag.substring(TicketEvents.PROMO.length()), count));
        return new AuditReport(
                events,
                Position.of(position),
                ticketBySeat.size() - sold,
                sold,
                uses,
                violationCount,
                List.copyOf(violations));
    }

    private void acceptStep(Event event) {
        String type = event.type();
        String seat = TicketEvents.tag(event, TicketEvents.SEAT);
        String fan = TicketEvents.tag(event, TicketEvents.FAN);
        String promo = TicketEvents.tag(event, TicketEvents.PROMO);
        if (seat == null || fan == null) {
            violation(type + " names no seat or no fan");
            return;
        }
        if (type.equals(TicketEvents.HELD) || type.equals(TicketEvents.SOLD)) {
            take(seat, new Ticket(fan, promo, type.equals(TicketEvents.SOLD)));
            return;
        }

        Ticket ticket = ticketBySeat.get(seat);
        if (ticket == null || !ticket.fan.equals(fan) || !Objects.equals(ticket.promo, promo)) {
            violation(type + " on " + seat + " for a ticket that " + fan + " does not have");
        } else if (ticket.paid != type.equals(TicketEvents.REFUNDED)) {
            violation(type + " on " + seat + ", which is " + (ticket.paid ? "already" : "not") + " paid for");
        } else if (type.equals(TicketEvents.PAID)) {
            ticket.paid = true;
        } else {
            ticketBySeat.remove(seat);
            giveBack(ticketsByFan, fan);
            if (promo != null) giveBack(usesByPromo, promo);
        }
    }

    private void take(String seat, Ticket ticket) {
        Ticket rival = ticketBySeat.put(seat, ticket);
        if (rival != null) violation(seat + " went to " + ticket.fan + " while " + rival.fan + " had it");
        giveTicketTo(ticket.fan);
        if (ticket.promo == null) return;
        long uses = usesByPromo.merge(ticket.promo, 1L, Long::sum);
        if (uses > rules.usesPerPromo()) violation(ticket.promo + " has " + uses + " uses");
    }

    private void giveTicketTo(String fan) {
        long tickets = ticketsByFan.merge(fan, 1L, Long::sum);
        if (tickets > rules.ticketsPerFan()) violation(fan + " has " + tickets + " tickets");
    }

    private static void giveBack(Map<String, Long> counts, String tag) {
        counts.computeIfPresent(tag, (same, count) -> count == 1 ? null : count - 1);
    }

    private void violation(String what) {
        if (violationCount++ < VIOLATIONS_KEPT) violations.add("position " + position + ": " + what);
    }
}

package io.kestrel.tickets;

import io.kestrel.client.Admin;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Pool;
import io.kestrel.model.Rule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The two rules that have a number. The third is that a seat has one holder at a time.
 *
 * @param usesPerPromo each ticket bought with a code is one use
 */
public record Rules(int ticketsPerFan, long usesPerPromo) {
    public static final Rules STANDARD = new Rules(6, 10_000);

    static final String SEAT_RULE = "one-holder-a-seat";
    private static final String FAN_RULE = "tickets-a-fan";
    private static final String PROMO_RULE = "uses-a-code";

    public List<Rule> forTheStore() {
        return List.of(
                rule(SEAT_RULE, TicketEvents.SEAT, TicketEvents.TAKING, 1),
                rule(FAN_RULE, TicketEvents.FAN, TicketEvents.TAKING_ANY_TICKET, ticketsPerFan),
                rule(PROMO_RULE, TicketEvents.PROMO, TicketEvents.TAKING, usesPerPromo));
    }

    /** From then on no client can break them, whatever it sends. {@link Checks#RULES} relies on this. */
    public void setIn(Admin admin) {
        forTheStore().forEach(admin::setRule);
    }

    /**
     * What {@link BoxOffice#sellBest} chooses from, once these rules are set in the store.
     *
     * @param rows of seats that are named within the show, best first
     */
    public static Pool poolOf(String show, List<List<String>> rows) {
        List<List<String>> tags = rows.stream()
                .map(row -> row.stream()
                        .map(seat -> TicketEvents.seatTag(show, seat))
                        .toList())
                .toList();
        return new Pool(show, SEAT_RULE, tags);
    }

    /** Null if the store declined it by a rule that is not one of these, or for want of a pool. */
    public static @Nullable Refusal refusal(AppendResult.Declined declined) {
        if (declined.reason() instanceof AppendResult.NoneFits) return Refusal.SEAT_TAKEN;
        if (declined.reason() instanceof AppendResult.UnusablePool unusable)
            return unusable.problem() == AppendResult.UnusablePool.Problem.ROWS_TOO_SHORT ? Refusal.SEAT_TAKEN : null;
        if (!(declined.reason() instanceof AppendResult.BrokenRule broken)) return Refusal.ORDER_CLOSED;
        return switch (broken.rule()) {
            case SEAT_RULE -> Refusal.SEAT_TAKEN;
            case FAN_RULE -> Refusal.FAN_LIMIT;
            case PROMO_RULE -> Refusal.PROMO_USED_UP;
            default -> null;
        };
    }

    private static Rule rule(String name, String tagPrefix, List<String> taking, long atMost) {
        return new Rule(name, tagPrefix, true, taking, TicketEvents.RETURNING, atMost);
    }
}

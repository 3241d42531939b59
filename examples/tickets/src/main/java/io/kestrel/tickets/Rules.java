package io.kestrel.tickets;

/**
 * The two rules that have a number. The third is that a seat has one holder at a time.
 *
 * @param usesPerPromo each ticket bought with a code is one use
 * @param plainPromo guard the code with plain DCB conditions only, as a store without {@code tolerate} would have to
 */
public record Rules(int ticketsPerFan, long usesPerPromo, boolean plainPromo) {
    public static final Rules STANDARD = new Rules(6, 10_000, false);
}

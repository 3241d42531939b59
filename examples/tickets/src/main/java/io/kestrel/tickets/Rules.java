package io.kestrel.tickets;

/**
 * The two rules that have a number. The third is that a seat has one holder at a time.
 *
 * @param usesPerPromo each ticket bought with a code is one use
 */
public record Rules(int ticketsPerFan, long usesPerPromo) {
    public static final Rules STANDARD = new Rules(6, 10_000);
}

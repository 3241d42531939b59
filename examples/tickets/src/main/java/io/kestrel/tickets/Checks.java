package io.kestrel.tickets;

/** How a {@link BoxOffice} keeps a hold or a sale within the {@link Rules}. */
public enum Checks {
    /** The rules are set in the store, which applies them to every append. A hold reads nothing and carries nothing. */
    RULES,
    /** The DCB way: a hold reads its seats and appends on a condition, with a limit for the fan and one for the code. */
    CONDITIONS,
    /** As a store with only plain DCB conditions would have to: it also counts the fan's tickets and the code's uses. */
    PLAIN_CONDITIONS
}

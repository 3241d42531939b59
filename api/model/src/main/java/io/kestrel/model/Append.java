package io.kestrel.model;

import java.time.Instant;
import java.util.List;
import java.util.Objects;

/**
 * Events that land together, at consecutive positions, or not at all.
 *
 * @param key applied at most once for the life of the log, which makes the append safe to send again
 * @param wantsMissed whether a conflict should carry the events that broke the condition
 * @param neverSent the sender's word that it made the key for this one attempt and has shown it to nobody. No other copy
 *     can exist then, so a Declined is not recorded. Whoever sends it again clears this, and ignores the earlier answer.
 */
public record Append(
        List<Event> events,
        Condition condition,
        List<Limit> limits,
        String key,
        boolean wantsMissed,
        boolean neverSent,
        AppendExtras extras) {
    public Append {
        events = List.copyOf(events);
        Objects.requireNonNull(condition, "condition");
        limits = List.copyOf(limits);
        Objects.requireNonNull(key, "key");
        Objects.requireNonNull(extras, "extras");
    }

    public Append(
            List<Event> events,
            Condition condition,
            List<Limit> limits,
            String key,
            boolean wantsMissed,
            boolean neverSent) {
        this(events, condition, limits, key, wantsMissed, neverSent, AppendExtras.NONE);
    }

    public Append(List<Event> events, Condition condition, String key, boolean wantsMissed) {
        this(events, condition, List.of(), key, wantsMissed, false);
    }

    /** Unconditional, with a new key. */
    public static Append of(Event... events) {
        return of(List.of(events));
    }

    public static Append of(List<Event> events) {
        return new Append(events, Condition.NONE, Keys.next(), false);
    }

    /** See {@link Group#abandoning}. No client's append is like this: it has an event. */
    public boolean isAbandon() {
        return events.isEmpty();
    }

    /** Adds to the clauses that it has already. To try again from a later position, make a new append. */
    public Append onlyIf(Clause... clauses) {
        return onlyIf(Condition.of(clauses));
    }

    public Append onlyIf(Condition more) {
        Condition both =
                condition.clauses().isEmpty() ? more : new Condition(Lists.concat(condition.clauses(), more.clauses()));
        return new Append(events, both, limits, key, wantsMissed, neverSent, extras);
    }

    /** Adds to the limits that it has already. */
    public Append within(Limit... more) {
        return within(List.of(more));
    }

    public Append within(List<Limit> more) {
        return new Append(events, condition, Lists.concat(limits, more), key, wantsMissed, neverSent, extras);
    }

    /** It is Declined if its timestamp would be later. Of several deadlines the earliest holds. */
    public Append notAfter(Instant deadline) {
        return withExtras(extras.withNotAfter(deadline));
    }

    /** @throws IllegalStateException if it has one already */
    public Append followedBy(FollowUp followUp) {
        return withExtras(extras.withFollowUp(followUp));
    }

    /** Acknowledges a consumer's message too. Both commit or neither does, and it is Declined if the receipt has ended. */
    public Append acknowledging(Receipt receipt) {
        return withExtras(extras.withAck(Objects.requireNonNull(receipt, "receipt")));
    }

    /**
     * Has the store choose tags for the events that are marked {@link Event#forEachPicked}.
     *
     * @throws IllegalStateException if it has a pick already
     */
    public Append picking(Pick pick) {
        return withExtras(extras.withPick(pick));
    }

    /** Adds each part as its own method does. */
    public Append with(AppendExtras more) {
        return withExtras(extras.and(more));
    }

    private Append withExtras(AppendExtras newExtras) {
        return new Append(events, condition, limits, key, wantsMissed, neverSent, newExtras);
    }

    public Append withKey(String newKey) {
        return new Append(events, condition, limits, newKey, wantsMissed, false, extras);
    }

    public Append askingForMissed() {
        return new Append(events, condition, limits, key, true, neverSent, extras);
    }

    public Append withNeverSent(boolean mark) {
        return new Append(events, condition, limits, key, wantsMissed, mark, extras);
    }
}

package io.kestrel.model;

import java.util.List;
import java.util.Objects;

/**
 * Events that land together, at consecutive positions, or not at all.
 *
 * @param key applied at most once for the life of the log, which makes the append safe to send again
 * @param wantsMissed whether a conflict should carry the events that broke the condition
 */
public record Append(List<Event> events, Condition condition, String key, boolean wantsMissed) {
    public Append {
        events = List.copyOf(events);
        Objects.requireNonNull(condition, "condition");
        Objects.requireNonNull(key, "key");
    }

    /** Unconditional, with a new key. */
    public static Append of(Event... events) {
        return of(List.of(events));
    }

    public static Append of(List<Event> events) {
        return new Append(events, Condition.NONE, Keys.next(), false);
    }

    public Append onlyIf(Clause... clauses) {
        return onlyIf(Condition.of(clauses));
    }

    public Append onlyIf(Condition newCondition) {
        return new Append(events, newCondition, key, wantsMissed);
    }

    public Append withKey(String newKey) {
        return new Append(events, condition, newKey, wantsMissed);
    }

    public Append askingForMissed() {
        return new Append(events, condition, key, true);
    }
}

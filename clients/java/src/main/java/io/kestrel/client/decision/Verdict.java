package io.kestrel.client.decision;

import io.kestrel.model.Event;
import java.util.List;

/** What a decision makes of its facts: events to append, or a business "no". */
public sealed interface Verdict<R> {
    record Yes<R>(List<Event> events) implements Verdict<R> {
        public Yes {
            events = List.copyOf(events);
            if (events.isEmpty()) throw new IllegalArgumentException("no events: use Verdict.no to append nothing");
        }
    }

    record No<R>(R reason) implements Verdict<R> {}

    static <R> Verdict<R> append(Event... events) {
        return new Yes<>(List.of(events));
    }

    static <R> Verdict<R> append(List<Event> events) {
        return new Yes<>(events);
    }

    static <R> Verdict<R> no(R reason) {
        return new No<>(reason);
    }
}

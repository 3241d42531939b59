package io.kestrel.client.decision;

import io.kestrel.model.Event;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What one selection found, and the position through which that is complete. */
record Reading(List<Event> events, long count, Position asOf) {
    static Reading of(Matches matches, Position head) {
        if (matches.events().isEmpty()) return new Reading(List.of(), matches.count(), head);
        Event[] events = new Event[matches.events().size()];
        for (int i = 0; i < events.length; i++)
            events[i] = matches.events().get(i).event();
        return new Reading(List.of(events), matches.count(), head);
    }

    Optional<Event> newest() {
        return events.isEmpty() ? Optional.empty() : Optional.of(events.get(events.size() - 1));
    }

    /** What the selection would find after these further matches. */
    Reading followedBy(List<Event> later, Selection selection, Position newAsOf) {
        if (later.isEmpty()) return new Reading(events, count, newAsOf);
        return switch (selection.mode()) {
            case COUNT -> new Reading(events, count + later.size(), newAsOf);
            case BACKWARDS -> new Reading(List.of(later.get(later.size() - 1)), 1, newAsOf);
            case FORWARDS ->
                new Reading(Stream.concat(events.stream(), later.stream()).toList(), count + later.size(), newAsOf);
        };
    }
}

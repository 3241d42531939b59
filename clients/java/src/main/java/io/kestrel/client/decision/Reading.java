package io.kestrel.client.decision;

import io.kestrel.model.Amounts;
import io.kestrel.model.Event;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one selection found, and the position through which that is complete.
 *
 * @param stored the same events with their positions, unless some are not committed yet
 * @param count exact for a count. For events that a limit cut short, it is one more than were returned.
 */
record Reading(
        List<Event> events,
        List<StoredEvent> stored,
        long count,
        BigInteger sum,
        @Nullable Newest newest,
        Position asOf) {
    static Reading of(Matches matches, Position head) {
        return new Reading(
                bare(matches.events()),
                matches.events(),
                matches.count() + (matches.truncated() ? 1 : 0),
                matches.sum(),
                matches.newest(),
                head);
    }

    static <T> Optional<T> last(List<T> all) {
        return all.isEmpty() ? Optional.empty() : Optional.of(all.get(all.size() - 1));
    }

    Optional<String> latestType() {
        if (newest != null) return Optional.of(newest.type());
        return last(events).map(Event::type);
    }

    /** What the selection would find after these further matches. */
    Reading followedBy(List<StoredEvent> later, Selection selection, Position newAsOf) {
        List<Event> bare = bare(later);
        return new Reading(
                extend(events, bare, selection),
                extend(stored, later, selection),
                count + later.size(),
                sumWith(bare, selection),
                later.isEmpty() ? newest : Newest.of(later.get(later.size() - 1)),
                newAsOf);
    }

    /** The same for the events of a group's earlier members, which have no positions yet. */
    Reading followedByUncommitted(List<Event> later, Selection selection) {
        return new Reading(
                extend(events, later, selection),
                List.of(),
                count + later.size(),
                sumWith(later, selection),
                null,
                asOf);
    }

    private BigInteger sumWith(List<Event> later, Selection selection) {
        if (selection.mode() != Selection.Mode.SUM) return sum;
        String tag = Amounts.tagOf(selection.query());
        return later.stream()
                .map(event -> BigInteger.valueOf(event.amounts().getOrDefault(tag, 0L)))
                .reduce(sum, BigInteger::add);
    }

    private static <T> List<T> extend(List<T> earlier, List<T> later, Selection selection) {
        if (later.isEmpty()) return earlier;
        return switch (selection.mode()) {
            case COUNT, SUM -> earlier;
            case BACKWARDS, NEWEST -> List.of(later.get(later.size() - 1));
            case FORWARDS -> Stream.concat(earlier.stream(), later.stream()).toList();
        };
    }

    private static List<Event> bare(List<StoredEvent> stored) {
        if (stored.isEmpty()) return List.of();
        Event[] events = new Event[stored.size()];
        for (int i = 0; i < events.length; i++) events[i] = stored.get(i).event();
        return List.of(events);
    }
}

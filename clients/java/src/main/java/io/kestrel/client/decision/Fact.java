package io.kestrel.client.decision;

import io.kestrel.model.Event;
import io.kestrel.model.Newest;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Something a decision needs to know, drawn from the events that match one query. The append that follows commits only
 * if no further event has matched that query, so the fact is still true at the commit.
 */
public final class Fact<T> {
    /** A query that is hashed once, while it is in the processor's cache. A decision looks it up four times. */
    record Subject(int hash, Query query) {
        @Override
        public int hashCode() {
            return hash;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Subject subject && query.equals(subject.query);
        }
    }

    final Subject subject;
    private final Selection selection;
    private final Function<Reading, T> meaning;
    private final boolean seesPositions;

    private Fact(Selection selection, Function<Reading, T> meaning) {
        this(selection, meaning, false);
    }

    private Fact(Selection selection, Function<Reading, T> meaning, boolean seesPositions) {
        this.selection = selection;
        this.subject = new Subject(selection.query().hashCode(), selection.query());
        this.seesPositions = seesPositions;
        this.meaning = meaning;
    }

    /** The newest matching event. Costs the same however long the history is. */
    public static Fact<Optional<Event>> latest(Query query) {
        return new Fact<>(Selection.latest(query), reading -> Reading.last(reading.events()));
    }

    /** The type of the newest matching event. The index answers it, so on a long log it is much cheaper than {@link #latest}. */
    public static Fact<Optional<String>> latestType(Query query) {
        return new Fact<>(Selection.newest(query), Reading::latestType);
    }

    /** Whether any event matches. Reads none of them. */
    public static Fact<Boolean> exists(Query query) {
        return new Fact<>(Selection.latest(query).limit(0), reading -> reading.count() > 0);
    }

    /** How many events match. Reads none of them. */
    public static Fact<Long> count(Query query) {
        return new Fact<>(Selection.count(query), Reading::count);
    }

    /** The sum of the amounts that the matches give the query's one tag. To keep it in a range, a limit causes fewer conflicts. */
    public static Fact<BigInteger> sum(Query query) {
        return new Fact<>(Selection.sum(query), Reading::sum);
    }

    /** Every matching event, oldest first. */
    public static Fact<List<Event>> events(Query query) {
        return new Fact<>(Selection.events(query), Reading::events);
    }

    /** State built from every matching event, oldest first. {@code evolve} must not change its argument. */
    public static <S> Fact<S> fold(Query query, S initial, BiFunction<S, Event, S> evolve) {
        return events(query).map(events -> {
            S state = initial;
            for (Event event : events) state = evolve.apply(state, event);
            return state;
        });
    }

    /**
     * As {@link #latest}, with the event's position and time of commit. Those are not known earlier, so decisions that change
     * this fact cannot share a group, and take a round trip each.
     */
    public static Fact<Optional<StoredEvent>> latestStored(Query query) {
        return new Fact<>(Selection.latest(query), reading -> Reading.last(reading.stored()), true);
    }

    /** As {@link #latestType}, with the position. Like {@link #latestStored}, it keeps decisions that change it out of one group. */
    public static Fact<Optional<Newest>> newest(Query query) {
        return new Fact<>(Selection.newest(query), reading -> Optional.ofNullable(reading.newest()), true);
    }

    /** As {@link #events}, with positions and times, at the same cost as {@link #latestStored}. */
    public static Fact<List<StoredEvent>> storedEvents(Query query) {
        return new Fact<>(Selection.events(query), Reading::stored, true);
    }

    public <U> Fact<U> map(Function<? super T, ? extends U> conversion) {
        return new Fact<U>(selection, meaning.andThen(conversion), seesPositions);
    }

    Selection selection() {
        return selection;
    }

    boolean seesPositions() {
        return seesPositions;
    }

    T from(Reading reading) {
        return meaning.apply(reading);
    }
}

package io.kestrel.client.decision;

import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Something a decision needs to know, drawn from the events that match one query. The append that follows commits only
 * if no further event has matched that query, so the fact is still true at the commit.
 */
public final class Fact<T> {
    private final Selection selection;
    private final Function<Reading, T> meaning;

    private Fact(Selection selection, Function<Reading, T> meaning) {
        this.selection = selection;
        this.meaning = meaning;
    }

    /** The newest matching event. Costs the same however long the history is. */
    public static Fact<Optional<Event>> latest(Query query) {
        return new Fact<>(Selection.latest(query), Reading::newest);
    }

    public static Fact<Boolean> exists(Query query) {
        return latest(query).map(Optional::isPresent);
    }

    /** How many events match. Reads none of them. */
    public static Fact<Long> count(Query query) {
        return new Fact<>(Selection.count(query), Reading::count);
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

    public <U> Fact<U> map(Function<? super T, ? extends U> conversion) {
        return new Fact<U>(selection, meaning.andThen(conversion));
    }

    Selection selection() {
        return selection;
    }

    T from(Reading reading) {
        return meaning.apply(reading);
    }
}

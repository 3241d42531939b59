package io.kestrel.client.decision;

import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A business rule: what to read, and what to append because of it. The client derives the condition from what was read.
 *
 * <pre>{@code
 * Fact<Boolean> sold = Fact.exists(Query.typeAndTags("SeatSold", "seat:A1"));
 * Decision<String> sale = Decision.given(sold)
 *         .then(facts -> facts.get(sold) ? Verdict.no("taken") : Verdict.append(seatSold))
 *         .within(Limit.atMost(6, Query.typeAndTags("SeatSold", "fan:ada")), "six tickets a fan");
 * }</pre>
 *
 * <p>The rule runs on the client's event loop, perhaps several times, so it must be quick and free of side effects.
 *
 * @param <R> the reason for a "no"
 */
public final class Decision<R> {
    /** A limit, with the counts that it needs and what to say when it is reached. */
    record Bound<R>(Limit limit, Selection taken, @Nullable Selection givenBack, R reason) {
        private static final long LARGE = 64;

        /** Large enough for a crowd to share, and for the events that break it to be too many to send back. */
        boolean isLarge() {
            return !limit.plain() && limit.most() > LARGE;
        }
    }

    /** The first half of a decision. */
    public static final class Given {
        private final List<Fact<?>> facts;

        private Given(List<Fact<?>> facts) {
            this.facts = facts;
        }

        public <R> Decision<R> then(Function<Facts, Verdict<R>> rule) {
            return new Decision<>(facts, rule, List.of(), null);
        }
    }

    final List<Fact<?>> facts;
    final Function<Facts, Verdict<R>> rule;
    final List<Bound<R>> bounds;
    final @Nullable String key;

    private Decision(
            List<Fact<?>> facts, Function<Facts, Verdict<R>> rule, List<Bound<R>> bounds, @Nullable String key) {
        this.facts = facts;
        this.rule = rule;
        this.bounds = bounds;
        this.key = key;
    }

    public static Given given(Fact<?>... facts) {
        return new Given(List.of(facts));
    }

    public static Given given(List<? extends Fact<?>> facts) {
        return new Given(List.copyOf(facts));
    }

    /** A decision that needs no facts, only the limits added with {@link #within}. */
    public static <R> Decision<R> toAppend(Event... events) {
        Verdict<R> always = Verdict.append(events);
        return given().then(facts -> always);
    }

    /** Says no, for this reason, if the rule's events would exceed the limit. Limits are checked in the order given. */
    public Decision<R> within(Limit limit, R reason) {
        Selection givenBack = limit.givenBack() == null ? null : Selection.count(limit.givenBack());
        List<Bound<R>> more = new ArrayList<>(bounds.size() + 1);
        more.addAll(bounds);
        more.add(new Bound<>(limit, Selection.count(limit.taken()), givenBack, reason));
        return new Decision<>(facts, rule, more, key);
    }

    /**
     * Names this decision, so that it takes effect once however often, and wherever, it is made. If the key is already
     * committed the outcome is that earlier success, whatever the rule would say or append now.
     */
    public Decision<R> withKey(String newKey) {
        return new Decision<>(facts, rule, bounds, Objects.requireNonNull(newKey, "key"));
    }

    @Nullable
    Bound<R> largeLimit() {
        for (Bound<R> bound : bounds) {
            if (bound.isLarge()) return bound;
        }
        return null;
    }

    /** Everything that must be read. */
    List<Selection> selections() {
        List<Selection> selections = new ArrayList<>(facts.size() + 2 * bounds.size());
        for (Fact<?> fact : facts) selections.add(fact.selection());
        for (Bound<R> bound : bounds) {
            selections.add(bound.taken());
            if (bound.givenBack() != null) selections.add(bound.givenBack());
        }
        return selections;
    }

    /** The queries on which any rival at all is a conflict. */
    List<Query> exclusiveQueries() {
        List<Query> queries = new ArrayList<>(facts.size() + 1);
        for (Fact<?> fact : facts) queries.add(fact.selection().query());
        for (Bound<R> bound : bounds) {
            if (bound.limit().plain()) queries.add(bound.limit().taken());
        }
        return queries;
    }
}

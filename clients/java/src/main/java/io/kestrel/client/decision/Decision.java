package io.kestrel.client.decision;

import io.kestrel.client.flow.Task;
import io.kestrel.model.AppendExtras;
import io.kestrel.model.AppendResult.BrokenLimit;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.StaleReceipt;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Limit;
import io.kestrel.model.Receipt;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What to read, and what to append because of it. The client derives the condition from what was read. Limits go to the
 * store with the append, and need no read.
 *
 * <pre>{@code
 * Fact<Boolean> sold = Fact.exists(Query.typeAndTags("SeatSold", "seat:A1"));
 * Decision<String> sale = Decision.given(sold)
 *         .then(facts -> facts.get(sold) ? Verdict.no("taken") : Verdict.append(seatSold))
 *         .within(Limit.atMost(6, Query.typeAndTags("SeatSold", "fan:ada")), "six tickets a fan");
 * }</pre>
 *
 * <p>Its functions run on the client's event loop, perhaps several times, so they must be quick and free of side effects.
 *
 * @param <R> the reason for a "no"
 */
public final class Decision<R> {
    /** A limit, what to say when it is reached, and the limits that were added before it. */
    private record Bound<R>(
            Function<Facts, Limit> limit,
            R reason,
            int index,
            @Nullable Bound<R> earlier) {}

    /** A function that ignores the facts, so its value is known before they are read. */
    private record Constant<T>(T value) implements Function<Facts, T> {
        @Override
        public T apply(Facts facts) {
            return value;
        }
    }

    /** The first half of a decision. */
    public static final class Given {
        private final List<Fact<?>> facts;

        private Given(List<Fact<?>> facts) {
            this.facts = facts;
        }

        public <R> Decision<R> then(Function<Facts, Verdict<R>> logic) {
            return new Decision<>(facts, logic, null, declined -> null, null, values -> AppendExtras.NONE);
        }
    }

    final List<Fact<?>> facts;
    final Function<Facts, Verdict<R>> logic;
    final @Nullable String key;
    final Function<Facts, AppendExtras> extras;
    private final @Nullable Bound<R> lastBound;
    private final Function<Declined, @Nullable R> explanation;

    private Decision(
            List<Fact<?>> facts,
            Function<Facts, Verdict<R>> logic,
            @Nullable Bound<R> lastBound,
            Function<Declined, @Nullable R> explanation,
            @Nullable String key,
            Function<Facts, AppendExtras> extras) {
        this.extras = extras;
        this.facts = facts;
        this.logic = logic;
        this.lastBound = lastBound;
        this.explanation = explanation;
        this.key = key;
    }

    public static Given given(Fact<?>... facts) {
        return new Given(List.of(facts));
    }

    public static Given given(List<? extends Fact<?>> facts) {
        return new Given(List.copyOf(facts));
    }

    /** A decision with no facts, which makes no read. Only its limits and the store's rules can decline it. */
    public static <R> Decision<R> toAppend(Event... events) {
        return toAppend(List.of(events));
    }

    public static <R> Decision<R> toAppend(List<Event> events) {
        return new Given(List.of()).then(new Constant<>(Verdict.<R>append(events)));
    }

    /**
     * Says no, for this reason, if its events would break the limit. If they would break several, it may be any of those. One that none
     * of the events can affect is Invalid, since that is usually a mistyped tag.
     */
    public Decision<R> within(Limit limit, R reason) {
        return within(new Constant<>(limit), reason);
    }

    /** For a limit that depends on the facts, such as a capacity that an event has set. */
    public Decision<R> within(Function<Facts, Limit> limit, R reason) {
        return new Decision<>(
                facts, logic, new Bound<>(limit, reason, limitCount(), lastBound), explanation, key, extras);
    }

    /** The store declines it if its timestamp would be later. {@link #whenDeclined} gives the reason for that "no". The earliest holds. */
    public Decision<R> notAfter(Instant deadline) {
        return notAfter(new Constant<>(deadline));
    }

    /** For a deadline that depends on the facts, such as the time of a hold. */
    public Decision<R> notAfter(Function<Facts, Instant> deadline) {
        return new Decision<>(
                facts,
                logic,
                lastBound,
                explanation,
                key,
                values -> extras.apply(values).withNotAfter(deadline.apply(values)));
    }

    /** Its append acknowledges a consumer's message too, and is declined if the receipt has ended. A "no" acknowledges nothing. */
    public Decision<R> acknowledging(Receipt receipt) {
        Objects.requireNonNull(receipt, "receipt");
        return new Decision<>(
                facts,
                logic,
                lastBound,
                explanation,
                key,
                values -> extras.apply(values).withAck(receipt));
    }

    /** The store appends these events later, if the decision's own commit. A decision with two follow-ups throws, and appends nothing. */
    public Decision<R> followedBy(FollowUp followUp) {
        return followedBy(new Constant<>(followUp));
    }

    /** For a follow-up that depends on the facts. If the key has committed already, its first follow-up stands. */
    public Decision<R> followedBy(Function<Facts, FollowUp> followUp) {
        return new Decision<>(
                facts,
                logic,
                lastBound,
                explanation,
                key,
                values -> extras.apply(values).withFollowUp(followUp.apply(values)));
    }

    /**
     * Gives the reason when the store declines it by one of its rules, or because an earlier "no" has closed its key.
     * Without one, or if this returns null, the outcome is Failed and holds the store's answer. Several are asked in the order given.
     */
    public Decision<R> whenDeclined(Function<Declined, @Nullable R> reason) {
        Function<Declined, @Nullable R> both = declined -> {
            R earlier = explanation.apply(declined);
            return earlier != null ? earlier : reason.apply(declined);
        };
        return new Decision<>(facts, logic, lastBound, both, key, extras);
    }

    /**
     * Names this decision, so that it has one outcome however often, and wherever, it is made. A "no" uses the key up too.
     * If the key has committed already, the decision is made again on the facts as they were then. It is Accepted if that
     * gives the same events, and otherwise KeyReused.
     */
    public Decision<R> withKey(String newKey) {
        return new Decision<>(facts, logic, lastBound, explanation, Objects.requireNonNull(newKey, "key"), extras);
    }

    void addKnownTagsTo(List<String> tags) {
        for (Fact<?> fact : facts) Task.addTags(fact.selection().query(), tags);
        for (Bound<R> bound = lastBound; bound != null; bound = bound.earlier) {
            // A crowd on a single tag has had its wait by now.
            if (bound.limit instanceof Constant<Limit> limit && Task.tagOf(limit.value) == null)
                Task.addTags(limit.value.taken(), tags);
        }
        if (logic instanceof Constant<Verdict<R>> always && always.value instanceof Verdict.Yes<R> yes)
            yes.events().forEach(event -> tags.addAll(event.tags()));
    }

    void addLimitTagsTo(List<String> tags) {
        for (Bound<R> bound = lastBound; bound != null; bound = bound.earlier) {
            if (bound.limit instanceof Constant<Limit> limit) Task.addTag(limit.value, tags);
        }
    }

    /** The last of its limits that passes the test, among those that do not depend on the facts, or -1. */
    int indexOfKnownLimit(Predicate<Limit> test) {
        int index = -1;
        for (Bound<R> bound = lastBound; bound != null; bound = bound.earlier) {
            if (bound.limit instanceof Constant<Limit> limit && test.test(limit.value))
                index = Math.max(index, bound.index);
        }
        return index;
    }

    /** Null if it depends on the facts. */
    @Nullable
    Limit knownLimit(int index) {
        Bound<R> bound = bound(index);
        return bound != null && bound.limit instanceof Constant<Limit> limit ? limit.value : null;
    }

    R reasonOfLimit(int index) {
        return Objects.requireNonNull(bound(index)).reason;
    }

    private @Nullable Bound<R> bound(int index) {
        Bound<R> bound = lastBound;
        while (bound != null && bound.index != index) bound = bound.earlier;
        return bound;
    }

    int limitCount() {
        return lastBound == null ? 0 : lastBound.index + 1;
    }

    List<Limit> limits(Facts values) {
        if (lastBound == null) return List.of();
        Limit[] limits = new Limit[limitCount()];
        for (Bound<R> bound = lastBound; bound != null; bound = bound.earlier)
            limits[bound.index] = bound.limit.apply(values);
        return List.of(limits);
    }

    @Nullable
    R reasonFor(Declined declined) {
        // It leaves the key open, so it is no final "no".
        if (declined.reason() instanceof StaleReceipt) return null;
        if (declined.reason() instanceof BrokenLimit broken && bound(broken.limit()) != null)
            return reasonOfLimit(broken.limit());
        return explanation.apply(declined);
    }
}

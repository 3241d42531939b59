package io.kestrel.model;

import java.time.Instant;
import java.util.Objects;

/**
 * One question in a read: the events that match {@code query} between two positions, both exclusive, their count, the sum
 * of their amounts, or the type and position of the newest.
 *
 * @param limit the most events to return; the others ignore it
 * @param times narrows it further
 */
public record Selection(Query query, Position after, Position before, Mode mode, long limit, TimeRange times) {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    public enum Mode {
        FORWARDS,
        BACKWARDS,
        COUNT,
        NEWEST,
        SUM;

        /** If not, the index alone answers, and the answer is short. */
        public boolean returnsEvents() {
            return this == FORWARDS || this == BACKWARDS;
        }
    }

    public Selection {
        Objects.requireNonNull(query, "query");
        Objects.requireNonNull(after, "after");
        Objects.requireNonNull(before, "before");
        Objects.requireNonNull(mode, "mode");
        Objects.requireNonNull(times, "times");
        if (limit < 0) throw InvalidRequestException.malformed("limit", "must be 0 or more, but is " + limit);
        if (mode == Mode.SUM) Amounts.tagOf(query);
    }

    public Selection(Query query, Position after, Position before, Mode mode, long limit) {
        this(query, after, before, mode, limit, TimeRange.ALWAYS);
    }

    public static Selection events(Query query) {
        return new Selection(query, Position.START, Position.END, Mode.FORWARDS, NO_LIMIT);
    }

    public static Selection count(Query query) {
        return new Selection(query, Position.START, Position.END, Mode.COUNT, NO_LIMIT);
    }

    /** The sum of the amounts that the matches give the query's one tag, in {@link Matches#sum}. It costs what a count does. */
    public static Selection sum(Query query) {
        return new Selection(query, Position.START, Position.END, Mode.SUM, NO_LIMIT);
    }

    /** The newest matching event, if there is one. */
    public static Selection latest(Query query) {
        return events(query).backwards().limit(1);
    }

    /** Only the type and position of the newest match, in {@link Matches#newest}. Cheaper than {@link #latest} on a long log. */
    public static Selection newest(Query query) {
        return new Selection(query, Position.START, Position.END, Mode.NEWEST, NO_LIMIT);
    }

    public Selection after(Position position) {
        return new Selection(query, position, before, mode, limit, times);
    }

    public Selection before(Position position) {
        return new Selection(query, after, position, mode, limit, times);
    }

    /** Only appends at or after this time. */
    public Selection since(Instant start) {
        return during(times.since(start));
    }

    /** Only appends before this time. */
    public Selection until(Instant end) {
        return during(times.until(end));
    }

    public Selection during(TimeRange range) {
        return new Selection(query, after, before, mode, limit, range);
    }

    /** What is left once it has been searched as far as {@code position}, in its direction. */
    public Selection beyond(Position position) {
        return mode == Mode.BACKWARDS ? before(position) : after(position);
    }

    /** Begins with the event at {@code position} itself, so choose the direction first. */
    public Selection startingAt(Position position) {
        return mode == Mode.BACKWARDS ? before(position.next()) : after(position.previous());
    }

    public Selection backwards() {
        return new Selection(query, after, before, Mode.BACKWARDS, limit, times);
    }

    public Selection limit(long most) {
        return new Selection(query, after, before, mode, most, times);
    }

    /** Written out for the same reason as {@link Query#equals}. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Selection that
                && mode == that.mode
                && limit == that.limit
                && after.value() == that.after.value()
                && before.value() == that.before.value()
                && times.sinceMillis() == that.times.sinceMillis()
                && times.untilMillis() == that.times.untilMillis()
                && query.equals(that.query);
    }

    @Override
    public int hashCode() {
        return 31 * query.hashCode() + Long.hashCode(31 * after.value() + before.value() + limit);
    }
}

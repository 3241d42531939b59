package io.kestrel.model;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The six answers to an append. */
public sealed interface AppendResult {
    /**
     * Synced to disk on a majority. A repeat of the key gets the same positions, marked {@code duplicate}.
     *
     * @param picked in the answer to an append with a {@link Pick}: its tags, in the order of their row. Otherwise empty.
     */
    record Committed(Position first, Position last, boolean duplicate, List<String> picked) implements AppendResult {
        public Committed {
            picked = List.copyOf(picked);
        }

        public Committed(Position first, Position last, boolean duplicate) {
            this(first, last, duplicate, List.of());
        }

        public Committed withPicked(List<String> tags) {
            return new Committed(first, last, duplicate, tags);
        }
    }

    /** Final: no copy of this request can ever commit. The key is still free for another decision. */
    record Conflict(Cause cause, @Nullable Missed missed) implements AppendResult {
        public Conflict(Cause cause) {
            this(cause, null);
        }
    }

    /**
     * Final for the key: whatever is sent with it later is Declined too, marked {@code duplicate}, with this same reason.
     *
     * @param position the end of the log when it was judged, which is when the reason's balance was as it says
     */
    record Declined(Reason reason, Position position, boolean duplicate) implements AppendResult {
        public static final String HIDDEN_TAG = "(hidden)";

        public Declined asDuplicate() {
            return new Declined(reason, position, true);
        }

        /** For a token that may not see them: the tag is {@link #HIDDEN_TAG}, and the balance 0. */
        public Declined withoutBalance() {
            Reason shown = reason;
            if (reason instanceof BrokenRule rule) shown = new BrokenRule(rule.rule(), HIDDEN_TAG, 0, rule.atMost());
            if (reason instanceof BrokenLimit limit)
                shown = new BrokenLimit(limit.limit(), HIDDEN_TAG, 0, limit.atMost());
            if (reason instanceof MissingAmount missing) shown = new MissingAmount(missing.rule(), HIDDEN_TAG);
            return new Declined(shown, position, duplicate);
        }

        /** The tag whose balance stood in the way, or empty. */
        public String tag() {
            if (reason instanceof MissingAmount missing) return missing.tag();
            return reason instanceof BrokenRule rule
                    ? rule.tag()
                    : reason instanceof BrokenLimit limit ? limit.tag() : "";
        }

        /** A sentence for people. */
        public String explanation() {
            if (tag().equals(HIDDEN_TAG) && !(reason instanceof MissingAmount))
                return "%s closed the key at position %s; this token may not see the tag or its balance"
                        .formatted(
                                reason instanceof BrokenRule rule ? "rule '" + rule.rule() + "'" : "a limit", position);
            if (reason instanceof BrokenRule rule)
                return "rule '%s' keeps the balance of %s %s, and it was %d at position %s"
                        .formatted(rule.rule(), rule.tag(), range(rule.atMost()), rule.balance(), position);
            if (reason instanceof BrokenLimit limit)
                return "limit %d keeps %s %s, and it was %d at position %s"
                        .formatted(
                                limit.limit(),
                                limit.tag().isEmpty() ? "its balance" : "the balance of " + limit.tag(),
                                range(limit.atMost()),
                                limit.balance(),
                                position);
            if (reason instanceof MissingAmount missing)
                return "rule '%s' sums amounts, and an event has none for %s".formatted(missing.rule(), missing.tag());
            if (reason instanceof PastDeadline late)
                return "its deadline was %s, and its timestamp would have been %s"
                        .formatted(late.notAfter(), late.timestamp());
            if (reason instanceof StaleReceipt stale)
                return "its receipt from the consumer '%s' has ended; the message is settled, or will be delivered again"
                        .formatted(stale.consumer());
            if (reason instanceof NoneFits) return "no row had so many free neighbours at position " + position;
            if (reason instanceof UnusablePool unusable)
                return unusable.problem().sentence.formatted(unusable.pool());
            return "the key was abandoned at position " + position;
        }

        private static String range(long atMost) {
            return atMost == Limit.UNBOUNDED ? "at 0 or more" : "between 0 and " + atMost;
        }
    }

    /** This attempt was not applied and never will be. It says nothing about earlier attempts. */
    record Refused(String reason, Duration retryAfter) implements AppendResult {}

    /** It may or may not commit. Send the same request with the same key to settle it. */
    record Unknown(String reason) implements AppendResult {}

    /** The request itself is wrong; {@code message} says how to fix {@code field}. */
    record Invalid(Kind kind, String field, String message) implements AppendResult {
        public enum Kind {
            MALFORMED,
            TOO_LARGE,
            /** The key was committed with different events. */
            KEY_REUSED,
            /** An {@code after} lies beyond the end of the log, which would switch its check off. */
            BEYOND_HEAD,
            /** The client is pinned to another history than this cluster's, so its positions mean nothing here. */
            OTHER_HISTORY,
            /** The node asks for a token, and got none that it knows. */
            UNAUTHENTICATED,
            /** The token does not grant this. */
            FORBIDDEN
        }
    }

    /**
     * Why an append is declined. A balance is the one that the append found, without its own events. A sum beyond 64 bits is
     * shown as the nearest that fits.
     */
    sealed interface Reason {}

    /**
     * @param limit counts from 0, in the append that closed the key
     * @param tag see {@link Limit#tag()}
     */
    record BrokenLimit(int limit, String tag, long balance, long atMost) implements Reason {}

    record BrokenRule(String rule, String tag, long balance, long atMost) implements Reason {}

    /** The rule sums amounts, and an event that it applies to has none for the tag. */
    record MissingAmount(String rule, String tag) implements Reason {}

    /** @param timestamp the one that the append would have had */
    record PastDeadline(Instant notAfter, Instant timestamp) implements Reason {}

    /** The append's receipt has ended, or never was one. */
    record StaleReceipt(String consumer) implements Reason {}

    /** No row of the pick's pools had so many free neighbours. */
    record NoneFits() implements Reason {}

    /** The pick cannot be served until the pool or its rule is changed. */
    record UnusablePool(String pool, Problem problem) implements Reason {
        /** The order is part of the log's format, so add at the end. */
        public enum Problem {
            UNKNOWN_POOL("there is no pool named '%s'"),
            /** It names the first of the pick's pools. */
            ROWS_TOO_SHORT("no row has so many tags, in the pool '%s' or any other that the pick names"),
            RULE_NOT_IN_FORCE("the rule of the pool '%s' is not in force"),
            TAG_NOT_COVERED("the rule of the pool '%s' does not cover a tag that would be picked"),
            EVENTS_NOT_COUNTED(
                    "the perPicked events must take a tag under the rule of the pool '%s', which has to count"
                            + " them, and allow so many");

            private final String sentence;

            Problem(String sentence) {
                this.sentence = sentence;
            }

            /** As JSON has it. */
            public String word() {
                return name().toLowerCase(Locale.ROOT);
            }
        }
    }

    /** The key was closed on request, before anything had committed with it. */
    record Abandoned() implements Reason {}

    /** Why an append conflicts. */
    sealed interface Cause {}

    /**
     * The committed event at {@code position} matches the clause, and with it more events do than are tolerated.
     *
     * @param clause counts from 0; in a group the shared clauses come first, then the member's own
     */
    record BrokenClause(int clause, Position position) implements Cause {}

    /** An earlier member of the group, counted from 0, failed or was a duplicate, and this one assumed it. */
    record FailedMember(int member) implements Cause {}

    /**
     * The events through {@code head} that match any clause after that clause's {@code after}, oldest first. Unless
     * {@code truncated}, they bring the failed decision up to {@code head} with no second read.
     */
    record Missed(List<StoredEvent> events, Position head, boolean truncated) {
        public Missed {
            events = List.copyOf(events);
        }
    }
}

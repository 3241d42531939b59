package io.kestrel.lab.check;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** What one attempt said about one append. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
@JsonSubTypes({
    @JsonSubTypes.Type(Answer.Committed.class),
    @JsonSubTypes.Type(Answer.BrokenGuard.class),
    @JsonSubTypes.Type(Answer.FailedMember.class),
    @JsonSubTypes.Type(Answer.Declined.class),
    @JsonSubTypes.Type(Answer.RuleError.class),
    @JsonSubTypes.Type(Answer.Refused.class),
    @JsonSubTypes.Type(Answer.Unknown.class),
    @JsonSubTypes.Type(Answer.Invalid.class)
})
public sealed interface Answer {
    record Committed(long first, long last, boolean duplicate) implements Answer {}

    /** A Conflict. Guards count from 0, a group's shared ones first. */
    record BrokenGuard(int guard, long position, @Nullable Missed missed) implements Answer {}

    /** A Conflict that names an earlier member of the group. */
    record FailedMember(int member) implements Answer {}

    record Declined(Ground ground, boolean duplicate) implements Answer {}

    /** Declined as another store's protocol says it: an error whose text names the rule. */
    record RuleError(String message) implements Answer {}

    record Refused(String reason) implements Answer {}

    record Unknown(String reason) implements Answer {}

    record Invalid(Reason reason, String message) implements Answer {}

    /**
     * Why a key was closed: by the append's limit with this number, by a rule on a tag, or with neither by {@code abandon}.
     *
     * @param balance as of {@code position}, without the append
     * @param lateAt if its deadline closed it instead, the timestamp that it would have had
     */
    record Ground(
            @Nullable Integer limit,
            @Nullable String rule,
            @Nullable String tag,
            long balance,
            long atMost,
            long position,
            boolean missingAmount,
            @Nullable Long lateAt) {
        public static final Ground ABANDONED = new Ground(null, null, null, 0, 0, 0);

        public Ground(
                @Nullable Integer limit,
                @Nullable String rule,
                @Nullable String tag,
                long balance,
                long atMost,
                long position) {
            this(limit, rule, tag, balance, atMost, position, false, null);
        }

        public static Ground noneFitsAt(long position) {
            return new Ground(null, null, "(none fits)", 0, 0, position);
        }

        boolean saysNoneFits() {
            return equals(noneFitsAt(position));
        }

        /** {@link ConsumerCheck} judges the receipt. */
        public static final Ground STALE_RECEIPT = new Ground(null, null, "", 0, 0, 0);
    }

    record Missed(Seen events, long head, boolean truncated) {}

    enum Reason {
        KEY_REUSED,
        BEYOND_HEAD,
        OTHER
    }

    /** Whether this answer settles the request, whatever became of earlier attempts. */
    default boolean settles() {
        return !(this instanceof Refused || this instanceof Unknown);
    }
}

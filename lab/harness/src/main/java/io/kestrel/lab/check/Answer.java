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

    record Refused(String reason) implements Answer {}

    record Unknown(String reason) implements Answer {}

    record Invalid(Reason reason, String message) implements Answer {}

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

package io.kestrel.model;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The five answers to an append. */
public sealed interface AppendResult {
    /** Synced to disk on a majority. A repeat of the key gets the same positions, marked {@code duplicate}. */
    record Committed(Position first, Position last, boolean duplicate) implements AppendResult {}

    /** Final: no copy of this request can ever commit. The key is still free for another decision. */
    record Conflict(Cause cause, @Nullable Missed missed) implements AppendResult {
        public Conflict(Cause cause) {
            this(cause, null);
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

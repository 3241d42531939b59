package io.kestrel.client.decision;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Position;

/** How a {@link Decision} ended. */
public sealed interface Outcome<R> {
    /** How many of its appends lost to a rival on the way. */
    int conflicts();

    /** Its events are committed, by this call or by an earlier one with the same key. */
    record Accepted<R>(AppendResult.Committed committed, int conflicts) implements Outcome<R> {}

    /** The rule said no as of {@code head}, which was the end of the log at some moment during the call. */
    record Declined<R>(R reason, Position head, int conflicts) implements Outcome<R> {}

    /**
     * No business answer was reached.
     *
     * @param answer Refused (this call appended nothing), Invalid, or Unknown (decide again with {@code key} to settle it)
     */
    record Failed<R>(AppendResult answer, String key, int conflicts) implements Outcome<R> {}
}

package io.kestrel.client.decision;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.util.List;

/** How a {@link Decision} ended. */
public sealed interface Outcome<R> {
    /** How many of its appends lost to a rival on the way. */
    int conflicts();

    /** Its own events are committed, by this call or by an earlier one with the same key. */
    record Accepted<R>(AppendResult.Committed committed, int conflicts) implements Outcome<R> {}

    /**
     * Final: nothing has committed with its key, and nothing ever will. Trying again takes a new key.
     *
     * @param head the reason held there. It was the end of the log during this call, or during the call that closed the key.
     *     It is 0 if a decision with no facts said no.
     */
    record Declined<R>(R reason, Position head, int conflicts) implements Outcome<R> {}

    /** Its key has committed these events, which are not what this decision appends. This call appended nothing. */
    record KeyReused<R>(List<StoredEvent> committed, int conflicts) implements Outcome<R> {
        public KeyReused {
            committed = List.copyOf(committed);
        }
    }

    /**
     * No answer was reached that the decision has a reason for.
     *
     * @param answer Refused (this call appended nothing), Invalid, Unknown (decide again with {@code key} to settle it, or
     *     abandon that key), or a Declined that {@link Decision#whenDeclined} does not explain, or whose receipt had ended
     * @param key empty with a Declined, unless the caller chose it
     */
    record Failed<R>(AppendResult answer, String key, int conflicts) implements Outcome<R> {}
}

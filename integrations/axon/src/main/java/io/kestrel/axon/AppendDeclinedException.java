package io.kestrel.axon;

import io.kestrel.model.AppendResult;
import org.axonframework.eventsourcing.eventstore.EventStoreException;

/**
 * One of the store's rules forbids the events, and nothing was written. It is no conflict: sourcing the entity again would
 * not show why, so Axon must not retry it.
 */
public final class AppendDeclinedException extends EventStoreException {
    private static final long serialVersionUID = 1;

    private final transient AppendResult.Declined answer;

    AppendDeclinedException(AppendResult.Declined answer) {
        super("Kestrel declines these events: " + answer.explanation());
        this.answer = answer;
    }

    /** Names the rule, the tag and its balance. */
    public AppendResult.Declined answer() {
        return answer;
    }
}

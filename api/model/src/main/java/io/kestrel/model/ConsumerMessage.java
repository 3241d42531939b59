package io.kestrel.model;

import java.util.List;

/**
 * One append's events that match a consumer's query, as a worker gets them.
 *
 * @param attempt counts from 1
 */
public record ConsumerMessage(Receipt receipt, int attempt, List<StoredEvent> events) {
    public ConsumerMessage {
        events = PackedEvents.orCopyOf(events);
    }

    /** Of its first event. After a restore another event may have it, so it is no idempotency key. */
    public Position position() {
        return events.get(0).position();
    }
}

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

    /** Of its first event. It is the same in each delivery, so it suits as an idempotency key elsewhere. */
    public Position position() {
        return events.get(0).position();
    }
}

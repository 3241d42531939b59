package io.kestrel.model;

import java.time.Duration;

/**
 * A named, durable position in a query, whose work several processes share. A message is one append's matching events.
 *
 * @param after where it begins, exclusive
 * @param orderBy a message waits for earlier ones on each of its tags that begin with this. If it is empty, none waits.
 * @param maxAttempts a message is parked once so many deliveries have failed
 * @param ackWithin a delivery has failed if it is not acknowledged in this time
 * @param strict whether a parked message goes on holding up the later ones on its tags
 */
public record ConsumerDefinition(
        String name, Query query, Position after, String orderBy, int maxAttempts, Duration ackWithin, boolean strict) {
    public static final int DEFAULT_ATTEMPTS = 5;
    public static final Duration DEFAULT_ACK_WITHIN = Duration.ofSeconds(30);

    /** From the start of the log, in no order. */
    public static ConsumerDefinition of(String name, Query query) {
        return new ConsumerDefinition(name, query, Position.of(0), "", DEFAULT_ATTEMPTS, DEFAULT_ACK_WITHIN, false);
    }

    public ConsumerDefinition after(Position position) {
        return new ConsumerDefinition(name, query, position, orderBy, maxAttempts, ackWithin, strict);
    }

    public ConsumerDefinition orderBy(String tagPrefix) {
        return new ConsumerDefinition(name, query, after, tagPrefix, maxAttempts, ackWithin, strict);
    }

    public ConsumerDefinition maxAttempts(int attempts) {
        return new ConsumerDefinition(name, query, after, orderBy, attempts, ackWithin, strict);
    }

    public ConsumerDefinition ackWithin(Duration time) {
        return new ConsumerDefinition(name, query, after, orderBy, maxAttempts, time, strict);
    }

    public ConsumerDefinition strict(boolean isStrict) {
        return new ConsumerDefinition(name, query, after, orderBy, maxAttempts, ackWithin, isStrict);
    }
}

package io.kestrel.model;

import java.time.Duration;
import java.util.List;

/**
 * One answer to a worker, with the settings of the consumer that bear on how it runs them.
 *
 * @param orderBy empty if the consumer has no order
 */
public record ReceivedMessages(List<ConsumerMessage> messages, String orderBy, int maxAttempts, Duration ackWithin) {}

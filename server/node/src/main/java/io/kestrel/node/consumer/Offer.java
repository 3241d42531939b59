package io.kestrel.node.consumer;

import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ReceivedMessages;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The leader's answer to a {@link Demand}.
 *
 * @param tooLarge if nothing was dealt, the position of a ready message that the node could never hold. Otherwise zero.
 */
record Offer(List<Dealt> dealt, long tooLarge, String orderBy, int maxAttempts, Duration ackWithin) {
    /** An offer lasts this much longer than {@code ackWithin}. A node that needs more time to hand it on must renew it. */
    static final long TRANSIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    ReceivedMessages with(List<ConsumerMessage> messages) {
        return new ReceivedMessages(messages, orderBy, maxAttempts, ackWithin);
    }
}

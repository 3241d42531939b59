package io.kestrel.gateway.call;

import io.kestrel.model.Delivery;
import io.kestrel.model.Position;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.function.Consumer;

/** Sees each delivery of one subscription, and ends it if it stands still because the node has lost the cluster. */
final class StallWatch implements Consumer<Delivery> {
    private final ContactCheck contact;
    private Position through;
    private long advancedAtNanos = System.nanoTime();

    StallWatch(ContactCheck contact, Position after) {
        this.contact = contact;
        this.through = after;
    }

    @Override
    public void accept(Delivery delivery) {
        long nowNanos = System.nanoTime();
        if (delivery.through().isAfter(through)) {
            through = delivery.through();
            advancedAtNanos = nowNanos;
        } else if (nowNanos - advancedAtNanos > ContactCheck.INTERVAL.toNanos() && contact.isLost(nowNanos)) {
            throw new UnavailableException(
                    "this node cannot reach the cluster's leader; resume on another, after the last position received",
                    Duration.ofSeconds(1));
        }
    }
}

package io.kestrel.model;

import java.util.List;

/**
 * A subscription's next events, oldest first. With none, it only reports progress.
 *
 * @param through every match up to here has now been delivered; resume after it
 */
public record Delivery(List<StoredEvent> events, Position through) {
    public Delivery {
        events = PackedEvents.orCopyOf(events);
    }
}

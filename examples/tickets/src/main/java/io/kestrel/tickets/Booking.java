package io.kestrel.tickets;

import io.kestrel.model.Position;
import java.util.UUID;

/**
 * An order and the position of its latest step: its hold, its payment or its sale. {@link BoxOffice#booking} makes one.
 *
 * @param history to which the position belongs. After a restore, another fan's order may stand there.
 */
public record Booking(Order order, UUID history, Position at) {
    /** The position just before that step's events. */
    Position before() {
        return Position.of(at.value() - order.seats().size());
    }
}

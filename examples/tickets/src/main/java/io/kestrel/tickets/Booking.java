package io.kestrel.tickets;

import io.kestrel.model.Position;

/** An order and the position of its latest step: its hold, its payment or its sale. */
public record Booking(Order order, Position at) {}

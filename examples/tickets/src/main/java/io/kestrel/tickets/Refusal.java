package io.kestrel.tickets;

/** Why an order was turned down. */
public enum Refusal {
    SEAT_TAKEN,
    FAN_LIMIT,
    PROMO_USED_UP
}

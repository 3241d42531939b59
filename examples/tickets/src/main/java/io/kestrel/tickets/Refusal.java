package io.kestrel.tickets;

/** Why an order was turned down. */
public enum Refusal {
    SEAT_TAKEN,
    FAN_LIMIT,
    PROMO_USED_UP,
    /** An order with this key has been turned down or abandoned before. Another try takes a new key. */
    ORDER_CLOSED
}

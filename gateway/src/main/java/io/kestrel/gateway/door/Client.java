package io.kestrel.gateway.door;

/**
 * One connection, which is the unit of fairness.
 *
 * @param bytes its requests that are not yet answered, and its answers that are not yet written
 * @param streams its open subscriptions
 */
public record Client(long id, Budget.Share bytes, Budget.Share streams) {}

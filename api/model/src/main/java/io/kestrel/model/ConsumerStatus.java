package io.kestrel.model;

/**
 * How far a consumer has come.
 *
 * @param position every message through here is acknowledged, or parked by a consumer that is not strict
 * @param lagEvents how many matching events are left. For a query that is costly to count, it is an upper bound.
 * @param lagMillis the age of the oldest of those
 * @param parked how many messages are
 */
public record ConsumerStatus(
        ConsumerDefinition definition, Position position, long lagEvents, long lagMillis, long parked) {}

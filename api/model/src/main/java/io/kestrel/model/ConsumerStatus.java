package io.kestrel.model;

/**
 * How far a consumer has come.
 *
 * @param position every message through here is acknowledged, or parked by a consumer that is not strict
 * @param lagEvents how many matching events are left.
 * @param lagMillis the age of the oldest of those
 * @param parked how many messages are
 * @param counting whether the node is still counting a costly query's events. The two lags are then only upper bounds.
 */
public record ConsumerStatus(
        ConsumerDefinition definition,
        Position position,
        long lagEvents,
        long lagMillis,
        long parked,
        boolean counting) {
    public ConsumerStatus(
            ConsumerDefinition definition, Position position, long lagEvents, long lagMillis, long parked) {
        this(definition, position, lagEvents, lagMillis, parked, false);
    }
}

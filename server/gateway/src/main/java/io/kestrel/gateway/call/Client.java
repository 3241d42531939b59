package io.kestrel.gateway.call;

/**
 * One connection, which is the unit of fairness.
 *
 * @param arriving its requests that have not fully arrived
 * @param bytes its requests that are not yet answered, and its answers that are not yet written
 * @param streams its open subscriptions
 * @param calls its open gRPC calls of any kind
 */
public record Client(
        long id,
        Budget.Share arriving,
        Budget.Share backlog,
        Budget.Share bytes,
        Budget.Share streams,
        Budget.Share calls) {}

/**
 * Durable consumers. Their state is {@linkplain io.kestrel.node.consumer.ConsumerRows rows} that the log writes and every index keeps.
 *
 * <p>A worker's node ({@code NodeConsumers}) passes its calls to the leader, and fetches the events itself. There a {@code Dealer} has a
 * {@code Dispatcher} for each consumer in use, which makes all decisions. Start reading at that.
 */
package io.kestrel.node.consumer;

package io.kestrel.node.consumer;

/**
 * The summary of a consumer's durable state.
 *
 * @param frontier each message through here is settled, open or deferred. None beyond it is.
 * @param settledThrough no message through here is open or deferred
 * @param unsettledEvents in the open and the deferred messages
 * @param replayAfter the parked messages after here, and through {@code replayThrough}, are to be opened again
 */
record ConsumerProgress(
        long frontier, long settledThrough, long unsettledEvents, long parked, long replayAfter, long replayThrough) {
    static ConsumerProgress startingAfter(long position) {
        return new ConsumerProgress(position, position, 0, 0, 0, 0);
    }
}

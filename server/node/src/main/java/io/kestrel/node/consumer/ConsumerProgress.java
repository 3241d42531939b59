package io.kestrel.node.consumer;

/**
 * The summary of a consumer's durable state.
 *
 * @param frontier each message through here is settled, open or deferred. None beyond it is.
 * @param settledThrough no message through here is open or deferred
 * @param unsettledEvents in the open and the deferred messages
 * @param replayAfter the parked messages after here, and through {@code replayThrough}, are to be opened again
 * @param replayId marks the messages that are parked during that replay, which it leaves alone. Zero marks none.
 * @param lastReplayed no message after here has ever been replayed
 */
record ConsumerProgress(
        long frontier,
        long settledThrough,
        long unsettledEvents,
        long parked,
        long replayAfter,
        long replayThrough,
        long replayId,
        long lastReplayed) {
    ConsumerProgress settledThrough(long position) {
        return new ConsumerProgress(
                frontier, position, unsettledEvents, parked, replayAfter, replayThrough, replayId, lastReplayed);
    }

    static ConsumerProgress startingAfter(long position) {
        return new ConsumerProgress(position, position, 0, 0, 0, 0, 0, 0);
    }
}

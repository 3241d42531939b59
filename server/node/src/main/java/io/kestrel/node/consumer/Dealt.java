package io.kestrel.node.consumer;

/** A message that the leader has given to a worker. The worker's own node fetches the events. */
@SuppressWarnings("ArrayRecordComponent")
record Dealt(long[] positions, long serial, int attempt) {
    Lease lease() {
        return new Lease(positions[0], serial);
    }
}

package io.kestrel.node.consumer;

/** A message that the leader has given to a worker. The worker's own node fetches the events, once it has room for their bytes. */
@SuppressWarnings("ArrayRecordComponent")
record Dealt(long[] positions, long serial, int attempt, int eventBytes) {
    Lease lease() {
        return new Lease(positions[0], serial);
    }
}

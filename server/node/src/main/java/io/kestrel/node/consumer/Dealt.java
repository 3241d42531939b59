package io.kestrel.node.consumer;

import java.util.List;

/** A message that the leader has given to a worker. The worker's own node fetches the events, once it has room for their bytes. */
record Dealt(EventPositions events, long serial, int attempt, int eventBytes) {
    static List<Lease> leases(List<Dealt> dealt) {
        return dealt.stream().map(Dealt::lease).toList();
    }

    Lease lease() {
        return new Lease(events.first(), serial);
    }

    long[] positions() {
        return events.toArray();
    }
}

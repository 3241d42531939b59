package io.kestrel.client;

import java.util.concurrent.atomic.AtomicLongArray;

/** Written by the client's loop, and read from anywhere. */
final class Counters {
    enum Of {
        APPENDS,
        READS,
        RESENDS,
        CONFLICTS,
        LEADER_CHANGES
    }

    private final AtomicLongArray counts = new AtomicLongArray(Of.values().length);

    void count(Of what) {
        counts.lazySet(what.ordinal(), get(what) + 1);
    }

    ClientStats snapshot() {
        return new ClientStats(
                get(Of.APPENDS), get(Of.READS), get(Of.RESENDS), get(Of.CONFLICTS), get(Of.LEADER_CHANGES));
    }

    private long get(Of what) {
        return counts.get(what.ordinal());
    }
}

package io.kestrel.lab.bench.interfaces;

import java.util.Locale;

/** The two kinds of input. Each gets a cluster of its own. */
enum Size {
    SMALL(64, 500_000, 300, 3, 1, 2_000, 5),
    LARGE(8, 1_000, 2_000, 12, 100, 8, 2_000);

    /** Calls under way at once. */
    final int callers;
    /** In one trial at full scale. It bounds the disk that a fast interface fills. */
    final int mostCalls;

    final int meanDataBytes;
    final int tagsPerEvent;
    final int meanAppendEvents;
    final int histories;
    final int meanHistoryEvents;

    Size(
            int callers,
            int mostCalls,
            int meanDataBytes,
            int tagsPerEvent,
            int meanAppendEvents,
            int histories,
            int meanHistoryEvents) {
        this.callers = callers;
        this.mostCalls = mostCalls;
        this.meanDataBytes = meanDataBytes;
        this.tagsPerEvent = tagsPerEvent;
        this.meanAppendEvents = meanAppendEvents;
        this.histories = histories;
        this.meanHistoryEvents = meanHistoryEvents;
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}

package io.kestrel.consensus.simulation;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the simulated log. With neither a barrier nor voters it is a sale. No two have the same serial. */
record Entry(
        long term,
        long serial,
        @Nullable Barrier barrier,
        @Nullable Voters voters) {
    boolean isSale() {
        return barrier == null && voters == null;
    }

    static long termAt(List<Entry> log, long index) {
        return index < 1 || index > log.size() ? 0 : log.get((int) index - 1).term;
    }

    static LogPoint endOf(List<Entry> log) {
        return new LogPoint(log.size(), termAt(log, log.size()));
    }
}

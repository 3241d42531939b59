package io.kestrel.node.consumer;

import io.kestrel.index.api.IndexView;
import java.util.List;
import java.util.OptionalLong;

/**
 * Finds how far a strict consumer has settled everything. While its deferrals do not fit the leader's memory, the mark in its progress stands
 * still, so this goes by its rows. It keeps its place among them from call to call. For one thread at a time.
 */
final class SettledMark {
    private static final long DEFERRAL_BYTES_AT_ONCE = 64 << 10;

    private final ConsumerRows rows;
    private final long stepNanos;

    /** It never goes back, since a strict consumer opens no settled message again. */
    private long settledThrough;

    // The pass over the deferrals that is under way.
    private String passedKey = "";
    private long firstUnsettled = Long.MAX_VALUE;

    SettledMark(ConsumerRows rows, long stepNanos) {
        this.rows = rows;
        this.stepNanos = stepNanos;
    }

    long settledThrough() {
        return settledThrough;
    }

    /**
     * Returns whether the mark is now up to date.
     *
     * @param view no older than that of the last call
     */
    boolean advance(ConsumerProgress progress, IndexView view) {
        settledThrough = Math.max(settledThrough, progress.settledThrough());
        // In each view, since a deferred message may be opened before the pass comes to its key.
        firstUnsettled = Math.min(firstUnsettled, firstOpenOrParked(progress, view));
        long dueNanos = System.nanoTime() + stepNanos;
        while (firstUnsettled - 1 > settledThrough && passSomeDeferrals(view)) {
            if (System.nanoTime() - dueNanos >= 0) return false;
        }
        settledThrough = Math.max(settledThrough, firstUnsettled - 1);
        passedKey = "";
        firstUnsettled = Long.MAX_VALUE;
        return true;
    }

    private long firstOpenOrParked(ConsumerProgress progress, IndexView view) {
        long frontier = progress.frontier();
        List<ConsumerRows.Parked> parked = rows.parked(view, settledThrough, frontier, 1);
        OptionalLong open = rows.firstOpen(view, Dispatcher.pageOf(settledThrough));
        return Math.min(
                parked.isEmpty()
                        ? frontier + 1
                        : parked.getFirst().message().position().value(),
                open.orElse(Long.MAX_VALUE));
    }

    /** Returns whether more are left. */
    private boolean passSomeDeferrals(IndexView view) {
        StateLoader.Deferrals some = rows.deferrals(view, passedKey, DEFERRAL_BYTES_AT_ONCE);
        some.from().forEach((key, position) -> {
            passedKey = key;
            firstUnsettled = Math.min(firstUnsettled, position);
        });
        return !some.isLast();
    }
}

package io.kestrel.node.commit;

import io.kestrel.sequencer.WindowSize;
import java.time.Duration;

/**
 * @param batchBytes a batch ends with the append that takes it to about this size
 * @param batchInterval the least time between batches that are not full; twice that under a heavy load
 * @param mostHeldConflicts how many losers may wait for a turn
 */
public record CommitTuning(
        WindowSize window, int batchBytes, int batchesInFlight, Duration batchInterval, int mostHeldConflicts) {
    /** About 6,000 of the on-sale's appends: 50 ms of a front's half of 250,000 a second. */
    private static final long LARGEST_FRONT_WINDOW_BYTES = 16 << 20;

    /** The weight of the appends that one front may have under way. Two fronts' are about a third of what the window keeps. */
    long frontWindowBytes() {
        return Math.min(Math.max(32L * window.keep(), batchBytes), LARGEST_FRONT_WINDOW_BYTES);
    }
}

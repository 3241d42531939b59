package io.kestrel.node.commit;

import io.kestrel.sequencer.WindowSize;
import java.time.Duration;

/**
 * @param batchBytes a batch ends with the append that takes it to about this size
 * @param batchInterval the least time between batches that are not full; twice that under a heavy load
 * @param mostHeldConflicts how many losers may wait for a turn
 */
public record CommitTuning(
        WindowSize window, int batchBytes, int batchesInFlight, Duration batchInterval, int mostHeldConflicts) {}

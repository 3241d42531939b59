package io.kestrel.consensus.core;

/**
 * Notices a batch that is clearly larger than any before it in its term. If commits stall on such a one, they may well do so
 * under any leader. For any thread.
 */
public final class OutsizeBatches {
    /** A link or disk that takes an election timeout for this much is faulty. */
    private static final long ALWAYS_USUAL_BYTES = 64 << 10;

    private long term;
    private long usualBytes;
    private volatile int inFlight;

    /** Returns what to run once that batch has been applied or dropped. */
    public synchronized Runnable onProposed(long proposedIn, long bytes) {
        if (proposedIn > term) {
            term = proposedIn;
            usualBytes = ALWAYS_USUAL_BYTES;
            inFlight = 0;
        }
        if (proposedIn < term || bytes <= usualBytes) return () -> {};
        usualBytes = bytes + bytes / 4;
        inFlight = inFlight + 1;
        return () -> onEnded(proposedIn);
    }

    private synchronized void onEnded(long proposedIn) {
        if (proposedIn == term) inFlight = inFlight - 1;
    }

    public boolean isOneInFlight() {
        return inFlight > 0;
    }
}

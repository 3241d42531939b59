package io.kestrel.sequencer;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Findings that cannot be judged yet. Each takes in what the window is about to forget, so that the window never outruns it, however
 * long it waits. Nobody else may touch findings while they are here. It serves one {@link Sequencer}, and is thread-safe.
 */
public final class Waitlist {
    public final TagReservation reservation;

    private final Set<Findings> waiting = new LinkedHashSet<>();
    private long forgottenThrough;
    private long forgottenKeys;
    private volatile boolean isClosed;

    public Waitlist(LongSupplier clock) {
        reservation = new TagReservation(clock);
    }

    /** Returns false, and does not take them, if they have been outrun already. */
    public synchronized boolean add(Findings findings) {
        if (findings.asOf() < forgottenThrough || findings.closedKeys() < forgottenKeys) return false;
        waiting.add(findings);
        return true;
    }

    public synchronized void remove(Findings findings) {
        waiting.remove(findings);
    }

    /** Its sequencer will judge nothing more. */
    public void close() {
        isClosed = true;
    }

    public boolean isClosed() {
        return isClosed;
    }

    synchronized void beforeForgetting(Slice slice) {
        forgottenThrough = slice.last();
        forgottenKeys = slice.closedThrough();
        for (Findings findings : waiting) findings.takeIn(slice);
    }
}

package io.kestrel.consensus.core;

/** What the core knows of the node that it runs in. No method blocks. */
public interface CoreHost {
    /** Time for which this process has been running. It stands still during a pause, so a pause is not blamed on peers. */
    long nanos();

    Health diskHealth();

    /** How long the write in progress has taken so far; 0 if there is none. */
    long pendingWriteNanos();

    /** Whether, if it led, this node would take appends now. */
    boolean canServeAppends();

    /** Whether appends wait to be put in order. */
    boolean hasAppendsWaiting();

    /** Changes whenever some have been. */
    long sequencingProgress();

    /** The part of this node's status that consensus does not decide. */
    PeerStatus.Profile profile();

    /** For the operator's log. */
    void warn(String message);
}

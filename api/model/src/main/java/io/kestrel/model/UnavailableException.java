package io.kestrel.model;

import java.time.Duration;

/** A call cannot be answered here and now: the node is not ready, is overloaded or reaches no majority. */
public final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Duration retryAfter;

    public UnavailableException(String reason, Duration retryAfter) {
        // An expected outcome, thrown by the thousand under overload, so it carries no stack trace.
        super(reason, null, false, false);
        this.retryAfter = retryAfter;
    }

    public Duration retryAfter() {
        return retryAfter;
    }

    public AppendResult.Refused asRefusal() {
        return new AppendResult.Refused(String.valueOf(getMessage()), retryAfter);
    }
}

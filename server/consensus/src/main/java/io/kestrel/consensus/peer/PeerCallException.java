package io.kestrel.consensus.peer;

import io.kestrel.model.Causes;

/** A call to a peer got no answer, or its handler failed. */
public final class PeerCallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean mayHaveArrived;

    PeerCallException(String message, boolean mayHaveArrived) {
        super(message, null, false, false);
        this.mayHaveArrived = mayHaveArrived;
    }

    /** False only if no handler saw the request, and none ever will. */
    public boolean mayHaveArrived() {
        return mayHaveArrived;
    }

    /** The same, for any failure of a call, wrapped or not. */
    public static boolean mayHaveArrived(Throwable failure) {
        return !(Causes.unwrap(failure) instanceof PeerCallException call) || call.mayHaveArrived;
    }
}

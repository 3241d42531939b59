package io.kestrel.consensus.peer;

import io.kestrel.model.Causes;

/** A call to a peer got no answer, or its handler failed. */
public final class PeerCallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean mayHaveArrived;
    private final boolean refused;

    public PeerCallException(String message, boolean mayHaveArrived) {
        this(message, mayHaveArrived, false);
    }

    private PeerCallException(String message, boolean mayHaveArrived, boolean refused) {
        super(message, null, false, false);
        this.mayHaveArrived = mayHaveArrived;
        this.refused = refused;
    }

    static PeerCallException refusal(String message) {
        return new PeerCallException(message, false, true);
    }

    /** Whether the peer answered that it does not serve such calls. */
    public static boolean wasRefused(Throwable failure) {
        return Causes.unwrap(failure) instanceof PeerCallException call && call.refused;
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

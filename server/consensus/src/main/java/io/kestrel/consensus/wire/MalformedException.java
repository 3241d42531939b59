package io.kestrel.consensus.wire;

/** Bytes that no node of this version would have written. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String message) {
        super(message);
    }
}

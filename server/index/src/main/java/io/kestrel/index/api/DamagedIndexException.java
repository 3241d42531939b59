package io.kestrel.index.api;

/** The index's files cannot be trusted. Nothing is lost: close it, set it aside and rebuild it from the log. */
public final class DamagedIndexException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamagedIndexException(String message) {
        super(message);
    }

    public DamagedIndexException(String message, Throwable cause) {
        super(message, cause);
    }
}

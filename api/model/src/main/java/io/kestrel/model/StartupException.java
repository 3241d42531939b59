package io.kestrel.model;

/** A node cannot start. The message is for an operator and says what to do. */
public class StartupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StartupException(String message) {
        super(message);
    }

    public StartupException(String message, Throwable cause) {
        super(message, cause);
    }
}

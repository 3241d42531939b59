package io.kestrel.views;

/** A view cannot do what was asked. The message says why, and what to do. */
public final class ViewException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ViewException(String message) {
        super(message);
    }

    ViewException(String message, Throwable cause) {
        super(message + ": " + Failures.describe(cause), cause);
    }
}

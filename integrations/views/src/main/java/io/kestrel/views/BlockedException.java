package io.kestrel.views;

/** An event cannot be dealt with until a person acts, through no fault of its own. */
final class BlockedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BlockedException(String message) {
        super(message);
    }
}

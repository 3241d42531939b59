package io.kestrel.node.copy;

/** This attempt at a copy is over. What has arrived is kept for the next. */
final class CopyFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CopyFailedException(String reason) {
        super(reason);
    }
}

package io.kestrel.log.batch;

/** Bytes that are not a batch that {@link Batch#seal} made. */
public final class MalformedBatchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedBatchException(String message) {
        super(message);
    }
}

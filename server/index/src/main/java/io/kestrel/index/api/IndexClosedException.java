package io.kestrel.index.api;

/** The index was closed before or during the call. */
public final class IndexClosedException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public IndexClosedException() {
        super("the index is closed");
    }
}

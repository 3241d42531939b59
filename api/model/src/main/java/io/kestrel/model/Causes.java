package io.kestrel.model;

import java.util.concurrent.CompletionException;

/** A future wraps its failure or not, depending on which of its stages is asked. */
public final class Causes {
    private Causes() {}

    public static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}

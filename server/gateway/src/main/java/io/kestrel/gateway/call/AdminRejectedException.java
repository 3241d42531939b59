package io.kestrel.gateway.call;

import io.kestrel.model.Causes;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** An operator's request that the cluster will not carry out as it stands. The message says what to do. */
public final class AdminRejectedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private AdminRejectedException(Throwable cause) {
        super(cause.getMessage(), cause);
    }

    /** Waits for an administrative step, and keeps the message of its failure for the operator. */
    public static <T> T await(CompletableFuture<T> step) {
        try {
            return step.join();
        } catch (CompletionException e) {
            Throwable cause = Causes.unwrap(e);
            if (cause instanceof UnavailableException unavailable) throw unavailable;
            if (cause instanceof InvalidRequestException invalid) throw invalid;
            throw new AdminRejectedException(cause);
        }
    }
}

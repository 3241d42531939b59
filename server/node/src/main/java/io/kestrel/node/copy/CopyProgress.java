package io.kestrel.node.copy;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** How a copy reports to its owner, who can end it at any step. Several threads may call it. */
interface CopyProgress {
    /** @throws CopyFailedException if the copy is no longer wanted */
    void requireWanted();

    void onCopied(int bytes);

    /** @throws CopyFailedException also if the call fails */
    default <T> T await(CompletableFuture<T> answer) {
        while (true) {
            requireWanted();
            try {
                return answer.get(50, TimeUnit.MILLISECONDS);
            } catch (TimeoutException notYet) {
                // The call has a time limit of its own.
            } catch (ExecutionException failure) {
                throw new CopyFailedException(String.valueOf(
                        Objects.requireNonNullElse(failure.getCause(), failure).getMessage()));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CopyFailedException("it was interrupted");
            }
        }
    }
}

package io.kestrel.client.decision;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What deciding needs from a client. Each call starts at once, retries by itself until its deadline, which is on the scale
 * of {@link System#nanoTime()}, and completes on the {@link Decider}'s thread.
 */
public interface Store {
    CompletableFuture<List<AppendResult>> append(Group group, long deadlineNanos);

    CompletableFuture<AppendResult> abandon(String key, long deadlineNanos);

    /** Answers each selection up to its own limit, and reaches at least what this client has already seen. */
    CompletableFuture<ReadResult> read(Read read, long deadlineNanos);

    /** A fresh one. */
    CompletableFuture<KeyLookup> lookUp(String key, long deadlineNanos);
}

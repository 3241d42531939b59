package io.kestrel.node.work;

import io.kestrel.node.api.Caller;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs work that may wait on the disk, and lets clients take turns. A node's are {@link FairThreads}. */
public interface FairPool extends AutoCloseable {
    /** Fails as unavailable, with the work not begun, if it is shed or the deadline passes first. Work
     * that is still walking the index at the deadline is ended. So is a long walk for which there is no room, so work must have no
     * effect until it has walked. */
    default <T> CompletableFuture<T> submit(Caller caller, Supplier<T> work) {
        return submit(caller, work, false);
    }

    /** @param begun its request has had a turn here before. It goes first and is not shed, or that turn would be wasted. */
    <T> CompletableFuture<T> submit(Caller caller, Supplier<T> work, boolean begun);

    /** For one stretch of a stream's search. All streams count as one client. It has no deadline, so the work must bound itself. */
    <T> CompletableFuture<T> submitStretch(Supplier<T> work);

    /** Changes when a thread takes a task. While work waits, it also changes as they get on with costly ones. */
    long progress();

    /** Whether work waits that no thread is free for. */
    boolean hasBacklog();

    /** Takes no more work. What is queued still runs, so that every caller gets an answer. */
    @Override
    void close();
}

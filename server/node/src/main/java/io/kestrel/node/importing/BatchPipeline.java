package io.kestrel.node.importing;

import io.kestrel.index.EventIndex;
import io.kestrel.log.batch.Batch;
import io.kestrel.model.Causes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Hands batches to one thread that writes the log, and to another that indexes them. Only a few syncs' worth are in flight. */
final class BatchPipeline implements AutoCloseable {
    private static final int MOST_IN_FLIGHT = 4;
    private static final long LOOK_MILLIS = 100;

    private final ImportFolder folder;
    private final EventIndex index;
    private final ExecutorService logThread = newThread("kestrel-import-log");
    private final ExecutorService indexThread = newThread("kestrel-import-index");
    private final ArrayDeque<CompletableFuture<Void>> inFlight = new ArrayDeque<>();

    // Each step follows the one before it, so that none runs after a failure.
    private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> indexed = CompletableFuture.completedFuture(null);

    private List<Batch> gathered = new ArrayList<>();
    private long gatheredBytes;
    private volatile boolean closed;

    BatchPipeline(ImportFolder folder, EventIndex index) {
        this.folder = folder;
        this.index = index;
    }

    void add(Batch batch) {
        gathered.add(batch);
        gatheredBytes += batch.bytes().length;
        if (gatheredBytes < folder.options.bytesPerSync()) return;
        send();
        while (inFlight.size() > MOST_IN_FLIGHT) await(inFlight.remove());
    }

    /** Returns once all is synced in the log, and in the index's memory. */
    void drain() {
        if (!gathered.isEmpty()) send();
        while (!inFlight.isEmpty()) await(inFlight.remove());
    }

    /** After a failure a thread may still be busy. Closing the log or the index ends its work. */
    @Override
    public void close() {
        closed = true;
        logThread.shutdown();
        indexThread.shutdown();
    }

    private void send() {
        requireRoom();
        List<Batch> batches = gathered;
        gathered = new ArrayList<>();
        gatheredBytes = 0;
        written = written.thenRunAsync(() -> addToLog(batches), logThread);
        // The index may run ahead of the log in memory. Its files never do.
        indexed = indexed.thenRunAsync(() -> addToIndex(batches), indexThread);
        inFlight.add(CompletableFuture.allOf(written, indexed));
    }

    private void addToLog(List<Batch> batches) {
        if (!closed) folder.batches.append(batches);
    }

    private void addToIndex(List<Batch> batches) {
        for (Batch batch : batches) {
            if (batch.bytes().length >= ImportedLog.BATCH_BYTES) index.add(batch);
        }
    }

    private void await(CompletableFuture<Void> step) {
        try {
            while (!step.thenApply(_ -> true)
                    .completeOnTimeout(false, LOOK_MILLIS, TimeUnit.MILLISECONDS)
                    .join()) {
                // An index whose memory is full waits for the log, and would wait for ever for one that has failed.
                if (written.isCompletedExceptionally()) written.join();
                requireRoom();
            }
        } catch (CompletionException e) {
            throw Causes.unwrap(e) instanceof RuntimeException cause ? cause : e;
        }
    }

    /** The log and the index would wait for room, as a running node should. A command should say so and end. */
    private void requireRoom() {
        if (!folder.log.hasRoom()) throw new ImportException("The disk is full. Make room, and run the import again.");
    }

    private static ExecutorService newThread(String name) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }
}

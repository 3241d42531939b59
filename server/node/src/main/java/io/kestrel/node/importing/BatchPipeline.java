package io.kestrel.node.importing;

import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.index.EventIndex;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.BatchBuilder;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Causes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Seals batches, writes them to the log and indexes them, each on a thread of its own. Only a few syncs' worth are in flight. */
final class BatchPipeline implements AutoCloseable {
    private static final int MOST_IN_FLIGHT = 4;
    private static final long LOOK_MILLIS = 100;

    /** The objects that even a batch of one line takes on its way. */
    private static final int OVERHEAD_BYTES = 1024;

    private final ImportFolder folder;
    private final EventIndex index;
    private final RecordsDue recordsDue;
    private final ExecutorService sealThread = newThread("kestrel-import-seal");
    private final ExecutorService logThread = newThread("kestrel-import-log");
    private final ExecutorService indexThread = newThread("kestrel-import-index");
    private final ArrayDeque<CompletableFuture<Void>> inFlight = new ArrayDeque<>();

    // Each step follows the one before it, so that none runs after a failure.
    private CompletableFuture<ChainHead> sealedThrough;
    private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> indexed = CompletableFuture.completedFuture(null);

    private List<BatchBuilder> gathered = new ArrayList<>();
    private BitSet beforeARecord = new BitSet();
    private long gatheredBytes;
    private volatile boolean closed;

    /** The next run may replace it, unless another follows it. For the index's thread. */
    private @Nullable Batch shortBatch;

    BatchPipeline(ImportFolder folder, EventIndex index, RecordsDue recordsDue) {
        this.folder = folder;
        this.index = index;
        this.recordsDue = recordsDue;
        sealedThrough = CompletableFuture.completedFuture(index.head());
    }

    void add(BatchBuilder batch, boolean aRecordFollows) {
        beforeARecord.set(gathered.size(), aRecordFollows);
        gathered.add(batch);
        gatheredBytes += batch.sizeBytes() + OVERHEAD_BYTES;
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
        sealThread.shutdown();
        logThread.shutdown();
        indexThread.shutdown();
    }

    private void send() {
        requireRoom();
        List<BatchBuilder> batches = gathered;
        BitSet due = beforeARecord;
        gathered = new ArrayList<>();
        beforeARecord = new BitSet();
        gatheredBytes = 0;
        var sealed = sealedThrough.thenApplyAsync(previous -> seal(batches, previous), sealThread);
        sealedThrough = sealed.thenApply(made -> made.getLast().head());
        // Only the hashes must be made in order.
        var packed = sealed.thenApplyAsync(made -> {
            made.parallelStream().forEach(Batch::bytes);
            return made;
        });
        written = written.thenAcceptBothAsync(packed, (_, made) -> addToLog(made, due), logThread);
        // The index follows the log, so it never has a short batch that a crash could leave last.
        indexed = indexed.thenAcceptBothAsync(
                written.thenCompose(_ -> packed), (_, made) -> addToIndex(made), indexThread);
        inFlight.add(CompletableFuture.allOf(written, indexed));
    }

    private static List<Batch> seal(List<BatchBuilder> batches, ChainHead after) {
        List<Batch> sealed = new ArrayList<>(batches.size());
        for (BatchBuilder batch : batches) {
            ChainHead previous = sealed.isEmpty() ? after : sealed.getLast().head();
            sealed.add(batch.seal(previous, RestoreMark.TERM));
        }
        return sealed;
    }

    private void addToLog(List<Batch> batches, BitSet due) {
        if (closed) return;
        recordsDue.note(due.stream().mapToObj(at -> batches.get(at).head()).toList(), folder.head());
        folder.batches.append(batches);
    }

    private void addToIndex(List<Batch> batches) {
        for (Batch batch : batches) {
            if (shortBatch != null) index.add(shortBatch);
            shortBatch = batch.plainBytes() < ImportedLog.BATCH_BYTES ? batch : null;
            if (shortBatch == null) index.add(batch);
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

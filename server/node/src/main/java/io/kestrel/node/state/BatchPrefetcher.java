package io.kestrel.node.state;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.StoredBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** While the index is far behind, reads and unpacks the next few batches on two other threads. */
final class BatchPrefetcher {
    /** Each hand-over wakes two threads, which on a busy machine can take milliseconds. */
    private static final long BYTES_AT_ONCE =
            Math.min(4 << 20, Runtime.getRuntime().maxMemory() >> 10);

    private static final long LARGE_BYTES = Runtime.getRuntime().maxMemory() >> 7;

    private final Supplier<@Nullable Batch> source;
    private final BooleanSupplier farBehind;
    private final Executor reader;
    private final Deque<Batch> ready = new ArrayDeque<>();
    /** While there is one, only its thread uses the source. */
    private @Nullable CompletableFuture<List<Batch>> coming;

    /** @param source gives null when there is no next batch yet, and after an exception tries the same one again */
    BatchPrefetcher(Supplier<@Nullable Batch> source, BooleanSupplier farBehind, Executor reader) {
        this.source = source;
        this.farBehind = farBehind;
        this.reader = reader;
    }

    /** Behaves as the source does. */
    @Nullable
    Batch next() {
        if (!ready.isEmpty()) return ready.remove();
        CompletableFuture<List<Batch>> arrived = coming;
        coming = null;
        if (arrived != null) ready.addAll(arrived.join());
        if (ready.isEmpty() && source.get() instanceof Batch batch) ready.add(batch);
        // A small node has no room for two large batches. Only the last that was read can be one.
        boolean holdsLarge = !ready.isEmpty() && ready.getLast().plainBytes() > LARGE_BYTES;
        Batch next = ready.poll();
        if (next != null && !holdsLarge && farBehind.getAsBoolean())
            coming = CompletableFuture.supplyAsync(this::readSome, reader);
        return next;
    }

    /** That takes nearly as long as indexing it. A batch keeps its plain blocks, unless it is very large. */
    private static void unpack(Batch batch) {
        for (StoredBlock block : batch.storedBlocks()) batch.blockAt(block.firstPosition());
        batch.forEachControlRecord(_ -> {});
    }

    private List<Batch> readSome() {
        List<Batch> batches = new ArrayList<>();
        try {
            for (int bytes = 0; bytes < BYTES_AT_ONCE && source.get() instanceof Batch batch; ) {
                batches.add(batch);
                bytes += batch.plainBytes();
            }
            List<Batch> later = List.copyOf(batches.subList(batches.size() / 2, batches.size()));
            var beside = CompletableFuture.runAsync(() -> later.forEach(BatchPrefetcher::unpack), reader);
            batches.subList(0, batches.size() / 2).forEach(BatchPrefetcher::unpack);
            beside.join();
        } catch (RuntimeException metAgainByTheCaller) {
            // It asks the source itself once it has used up what could be read.
        }
        return batches;
    }
}

package io.kestrel.node.heal;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.ArchiveThreads;
import io.kestrel.archive.ArchivedEntries;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.archive.store.WatchedStore;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.node.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** The archive as the last source of entries for a repair. Calls block, for one thread at a time. */
final class RepairArchive {
    /** A voter that comes back meanwhile is not asked, so an archive that stalls is soon given up. */
    private static final long LONGEST_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long REST_AFTER_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long POLL_MILLIS = 50;
    /** An answer lies on the heap, which is sized by the node's segments. */
    private static final int ANSWERS_PER_SEGMENT = 4;

    private final NodeConfig config;
    private final SegmentLog log;
    private final ObjectStore store;
    private final Incidents incidents;
    private final BooleanSupplier stopping;
    private long restUntilNanos = System.nanoTime();

    RepairArchive(NodeConfig config, SegmentLog log, ObjectStore store, Incidents incidents, BooleanSupplier stopping) {
        this.config = config;
        this.log = log;
        this.store = store;
        this.incidents = incidents;
        this.stopping = stopping;
    }

    /** Empty if it cannot give them now. */
    List<LogEntry> fetch(EntryRequest request) {
        if (System.nanoTime() - restUntilNanos < 0) return List.of();
        var progressNanos = new AtomicLong(System.nanoTime());
        var abandoned = new AtomicBoolean();
        CompletableFuture<List<LogEntry>> answer = ArchiveThreads.start(() -> read(request, () -> {
            if (abandoned.get()) throw new CancellationException();
            progressNanos.set(System.nanoTime());
        }));
        try {
            while (!stopping.getAsBoolean()) {
                try {
                    return answer.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    if (System.nanoTime() - progressNanos.get() < LONGEST_SILENCE_NANOS) continue;
                    restUntilNanos = System.nanoTime() + REST_AFTER_SILENCE_NANOS;
                    report(request, "It answers too slowly.");
                    break;
                }
            }
        } catch (ExecutionException failure) {
            report(request, ArchiveException.explain(Objects.requireNonNullElse(failure.getCause(), failure)));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            abandoned.set(true);
        }
        return List.of();
    }

    private List<LogEntry> read(EntryRequest request, Runnable onProgress) throws IOException {
        // From the folder, because consensus may be waiting for this very repair.
        UUID history = DataFolder.inspect(config.folder(), config.peer().cluster(), config.id())
                .history();
        if (history == null) return List.of();
        Archive archive =
                Archive.of(history, Archive.Kind.CLUSTER, new WatchedStore(store, onProgress), Duration.ofSeconds(1));
        long maxBytes = Math.ceilDiv(config.size().log().segmentBytes(), ANSWERS_PER_SEGMENT);
        return ArchivedEntries.toRepair(log, archive.log(), onProgress)
                .leadingTo(request.anchor(), request.firstIndex(), request.lastIndex(), maxBytes);
    }

    private void report(EntryRequest request, String reason) {
        incidents.report("Entry %d cannot be repaired from the archive: %s".formatted(request.firstIndex(), reason));
    }
}

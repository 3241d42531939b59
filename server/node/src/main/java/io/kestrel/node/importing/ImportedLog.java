package io.kestrel.node.importing;

import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.log.read.BatchCursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The log of an import. A batch ends with the first append or record that takes it to {@link #BATCH_BYTES}, and before an append
 * that follows a record of the source. Lines that the source has joined begin a batch, and stay in it, since a restore stops between batches.
 * So each record keeps its place among the events, and the hash chain depends on the lines
 * alone, and not on how many runs brought them. If the last batch is short, the next run carries on with it.
 */
final class ImportedLog {
    /** Before compression. Releases with the same entry format must arrive at the same hash, so this never changes. */
    static final int BATCH_BYTES = 64 << 10;

    private static final int FORMAT_VERSION = 1;

    private final SegmentLog log;
    private final Path directory;

    /** Holds the short batch while that is out of the log, since the source may no longer have its events. */
    private final Path keptPath;

    private final CheckedFile kept;

    ImportedLog(SegmentLog log, Path directory) {
        this.log = log;
        this.directory = directory;
        keptPath = directory.resolve("last-batch");
        kept = new CheckedFile(keptPath, FORMAT_VERSION);
    }

    /** Puts the short batch back, if a run ended after taking it out and before writing the one that replaces it. */
    void recover() throws IOException {
        try {
            if (kept.read().map(Batch::parse).orElse(null) instanceof Batch batch
                    && log.head().accepts(batch)) append(List.of(batch));
        } catch (DamagedFileException _) {
            // The log ends earlier then, and the source must begin earlier.
        }
        if (Files.deleteIfExists(keptPath)) Disk.syncDirectory(directory);
    }

    /** Reads the whole log. */
    boolean hasRemovedARuleOf(Set<String> names) {
        for (BatchCursor all = log.batchesAfter(ChainHead.EMPTY); all.next() instanceof Batch batch; ) {
            if (batch.controlRecords().stream()
                    .anyMatch(
                            record -> record instanceof ControlRecord.RuleRemoved(String name) && names.contains(name)))
                return true;
        }
        return false;
    }

    @Nullable
    Batch shortBatch() {
        if (log.lastIndex() == 0) return null;
        Batch last = Objects.requireNonNull(
                log.batchesAfter(log.chainAt(log.lastIndex() - 1)).next());
        return last.plainBytes() < BATCH_BYTES ? last : null;
    }

    /** The end of the batches that never change. The index cannot take anything back, so it goes no further. */
    ChainHead endOfFullBatches() {
        return shortBatch() == null ? log.head() : log.chainAt(log.lastIndex() - 1);
    }

    /** Returns once they are synced. The first may be the short batch with more events, and then takes its place. */
    void append(List<Batch> batches) {
        if (!log.head().accepts(batches.getFirst())) takeOutShortBatch(batches.getFirst());
        List<LogEntry> entries = new ArrayList<>(batches.size());
        for (Batch batch : batches) {
            long index = log.lastIndex() + entries.size() + 1;
            entries.add(new LogEntry(index, RestoreMark.TERM, LogEntry.Kind.BATCH, batch.bytes()));
        }
        log.append(entries);
    }

    private void takeOutShortBatch(Batch replacement) {
        if (!(shortBatch() instanceof Batch old) || !endOfFullBatches().accepts(replacement))
            throw new IllegalStateException(replacement + " does not follow the log");
        kept.write(old.bytes());
        log.truncateAfter(log.lastIndex() - 1);
    }
}

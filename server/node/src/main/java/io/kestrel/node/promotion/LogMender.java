package io.kestrel.node.promotion;

import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.archive.ArchivedEntries;
import io.kestrel.archive.ArchivedLog;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.repair.EntrySource;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.SegmentCatalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the damaged and missing entries of a log on which no node runs, and takes just those from an archive. */
final class LogMender implements EntrySource {
    private static final int BYTES_PER_ANSWER = 4 << 20;

    private final SegmentLog log;
    private final @Nullable ArchivedLog archived;
    private final boolean isTheSameLog;
    private @Nullable ArchiveReader reader;

    /** @param isTheSameLog false if the archive may have other entries, so that each answer needs a proof of its own */
    LogMender(SegmentLog log, @Nullable ArchivedLog archived, boolean isTheSameLog) {
        this.log = log;
        this.archived = archived;
        this.isTheSameLog = isTheSameLog;
    }

    /** Reads all of it, since no later node can ask this archive. */
    static void findDamage(SegmentLog log, Path logFolder) throws IOException {
        SegmentCatalog.list(logFolder, ChainHead.EMPTY).parallelStream()
                .filter(segment ->
                        segment.firstIndex() > log.start().index() && segment.firstIndex() <= log.lastIndex())
                .forEach(segment -> log.repair().scrub(segment.firstIndex(), _ -> {}));
    }

    /** Returns the first entry that stays unreadable in each segment that has one. */
    List<Long> mend() {
        List<Long> unreadable = new ArrayList<>();
        for (long segment : log.repair().damagedSegments()) {
            long left = log.repair().repair(segment, this).firstUnreadableIndex();
            if (left > 0) unreadable.add(left);
        }
        return unreadable;
    }

    @Override
    public List<LogEntry> fetch(long firstIndex, long lastIndex, Fingerprint anchor) {
        List<LogEntry> entries = new ArrayList<>();
        if (archived == null) return entries;
        try {
            if (!isTheSameLog)
                return ArchivedEntries.toRepair(log, archived, () -> {})
                        .leadingTo(anchor, firstIndex, lastIndex, BYTES_PER_ANSWER);
            if (reader == null || reader.reached().index() != firstIndex - 1)
                reader = ArchiveReader.toRepair(archived, firstIndex);
            if (reader != null) read(reader, firstIndex, lastIndex, entries);
        } catch (ArchiveException damagedThereToo) {
            reader = null;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return entries;
    }

    private static void read(ArchiveReader from, long firstIndex, long lastIndex, List<LogEntry> into)
            throws IOException {
        long bytes = 0;
        while (bytes < BYTES_PER_ANSWER
                && from.reached().index() < lastIndex
                && from.nextRecord() instanceof LogRecord record) {
            if (record.header().index() < firstIndex) continue;
            into.add(record.entry());
            bytes += record.header().recordBytes();
        }
    }
}

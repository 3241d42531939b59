package io.kestrel.log;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.EntryDigests;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentScan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds another log's verified segments to the end of a closed log. No entry is dropped or replaced, and a crash at any point
 * leaves a log that holds all that it held before, and some of the rest.
 */
public final class SegmentAdoption {
    private static final int BYTES_PER_APPEND = 4 << 20;

    private final SegmentLog log;
    private final List<LogEntry> unwritten = new ArrayList<>();
    private long unwrittenBytes;
    private boolean continuesTheLog;

    private SegmentAdoption(SegmentLog log) {
        this.log = log;
    }

    /**
     * May be repeated after a failure.
     *
     * @param copies consecutive ones, which have passed {@link FinishedSegment#verifyIn} in {@code staging}
     * @return false unless the log now holds the last one's last entry, as when it ends with an entry that they do not have
     */
    public static boolean adopt(Path directory, LogOptions options, Path staging, List<FinishedSegment> copies)
            throws IOException {
        List<FinishedSegment> wanted;
        FinishedSegment ownTail;
        // Nobody would hear of a failure on the log's own thread, so its work is done on this one.
        try (SegmentLog log = SegmentLog.openUnwatched(directory, options)) {
            Fingerprint end = copies.getLast().last();
            wanted = copies.stream()
                    .dropWhile(copy -> copy.last().index() <= log.lastIndex())
                    .toList();
            if (wanted.isEmpty()) return log.fingerprintAt(end.index()).equals(end);
            // The two logs need not be cut into files at the same entries, so the first file is taken entry by entry.
            if (!new SegmentAdoption(log).appendRestOf(wanted.getFirst(), staging)) return false;
            log.keepUp();
            // The check below goes by checksums and the chain, and would pass an entry that has changed.
            if (wanted.size() > 1 && !log.repair().damagedSegments().isEmpty()) return false;
            Segment tail = SegmentCatalog.list(directory, options.origin()).getLast();
            ownTail = new FinishedSegment(
                    log.fingerprintAt(tail.firstIndex() - 1), wanted.getFirst().last());
        } catch (DamagedLogException needsRepairFirst) {
            return false;
        }
        if (wanted.size() > 1 && !ownTail.verifyIn(directory, _ -> {})) return false;
        for (FinishedSegment copy : wanted.subList(1, wanted.size())) {
            Segment segment = copy.segment();
            EntryDigests.addCopy(
                    directory, staging, segment, copy.before(), copy.last().index());
            Disk.rename(segment.file(staging), segment.file(directory));
            Disk.rename(segment.offsetIndex(staging), segment.offsetIndex(directory));
            // One at a time, or a power loss could leave a gap.
            Disk.syncDirectory(directory);
        }
        return true;
    }

    private boolean appendRestOf(FinishedSegment copy, Path staging) throws IOException {
        Fingerprint tip = log.fingerprintAt(log.lastIndex());
        continuesTheLog = tip.equals(copy.before());
        SegmentScan.ofVerifiedCopy(
                staging, copy.segment(), copy.before(), copy.last().index(), record -> {
                    if (record.header().fingerprint().equals(tip)) continuesTheLog = true;
                    else if (continuesTheLog) add(record);
                });
        flush();
        return log.fingerprintAt(log.lastIndex()).equals(copy.last());
    }

    private void add(LogRecord record) {
        // The file has been damaged since it was verified.
        continuesTheLog = record.header().index() == log.lastIndex() + unwritten.size() + 1;
        if (!continuesTheLog) return;
        unwritten.add(record.entry());
        unwrittenBytes += record.header().recordBytes();
        if (unwrittenBytes >= BYTES_PER_APPEND) flush();
    }

    private void flush() {
        if (!unwritten.isEmpty()) log.append(List.copyOf(unwritten));
        unwritten.clear();
        unwrittenBytes = 0;
    }
}

package io.kestrel.log.repair;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.Quarantine;
import io.kestrel.log.segment.Hole;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentRewrite;
import io.kestrel.log.segment.SegmentTable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes fetched entries over one hole, front to back, once the damaged bytes have been set aside. */
final class HolePatch {
    private static final Logger LOG = LoggerFactory.getLogger(HolePatch.class);

    private final SegmentCatalog catalog;
    private final Hole hole;
    private final Fingerprint anchor;
    private final int segmentBytes;
    private Segment segment;
    private Fingerprint last;
    private long offset;

    HolePatch(
            SegmentCatalog catalog,
            Segment segment,
            Hole hole,
            Fingerprint before,
            Fingerprint anchor,
            int segmentBytes) {
        this.catalog = catalog;
        this.segment = segment;
        this.hole = hole;
        this.anchor = anchor;
        this.segmentBytes = segmentBytes;
        this.last = before;
        this.offset = hole.offset();
    }

    long nextIndex() {
        return last.index() + 1;
    }

    /** Returns false, having written nothing, if there are no entries or they are not the missing ones. */
    boolean write(List<LogEntry> entries) throws IOException {
        List<LogRecord> records = verified(entries);
        if (records.isEmpty()) return false;
        if (nextIndex() == hole.firstIndex()) setAside();
        for (int from = 0; from < records.size(); ) from = writeIntoOneFile(records, from);
        return true;
    }

    /** Another log's file is emptied, so that none of its records is left beyond ours. */
    private void setAside() throws IOException {
        Path file = segment.file(catalog.directory);
        if (!hole.isWholeFile()) SegmentRewrite.decompress(catalog.directory, segment);
        new Quarantine(catalog.directory).copy(file, hole.offset(), hole.endOffset());
        if (!hole.isWholeFile() || segment.equals(catalog.tail().segment())) return;
        try (var channel = Disk.openForWriting(file)) {
            channel.truncate(0);
        }
        catalog.remember(new SegmentTable(segment));
    }

    private List<LogRecord> verified(List<LogEntry> entries) {
        List<LogRecord> records = new ArrayList<>();
        Fingerprint reached = last;
        long end = offset;
        for (LogEntry entry : entries) {
            if (entry.index() != reached.index() + 1 || entry.index() > hole.lastIndex()) return rejected(entry);
            try {
                if (entry.kind() == LogEntry.Kind.BATCH) Batch.parse(entry.payload());
            } catch (MalformedBatchException e) {
                return rejected(entry);
            }
            LogRecord record = LogRecord.following(reached.chain(), entry, reached.index());
            reached = record.header().fingerprint();
            end += record.header().recordBytes();
            boolean mustEndTheHole = entry.index() == hole.lastIndex() && hole.endOffset() != Hole.OPEN;
            if (mustEndTheHole ? end != hole.endOffset() : end > hole.endOffset()) return rejected(entry);
            if (entry.index() == anchor.index() && !reached.equals(anchor)) return rejected(entry);
            records.add(record);
        }
        return records;
    }

    private List<LogRecord> rejected(LogEntry entry) {
        LOG.warn("A peer's {} does not fit the hole in {}", entry, segment.file(catalog.directory));
        return List.of();
    }

    /** Returns how many of the records have been written by now. */
    private int writeIntoOneFile(List<LogRecord> records, int from) throws IOException {
        boolean startsSegment = isSegmentFull(offset);
        if (startsSegment) {
            segment = Segment.after(last);
            offset = 0;
        }
        var bytes = new ByteArrayOutputStream();
        int to = from;
        do {
            LogRecord record = records.get(to++);
            bytes.write(record.header().encode(offset + bytes.size()));
            bytes.write(record.payload());
        } while (to < records.size() && !isSegmentFull(offset + bytes.size()));
        new RedoRecord(catalog.directory).write(segment, offset, bytes.toByteArray());

        if (startsSegment) catalog.insert(segment);
        SegmentTable table = catalog.tableInMemory(segment);
        for (LogRecord record : records.subList(from, to)) {
            if (table != null && table.lastIndex() >= last.index()) table.put(record.header(), offset, record.batch());
            offset += record.header().recordBytes();
            last = record.header().fingerprint();
        }
        catalog.files.forget(segment);
        return to;
    }

    /** Deleted segments show as a hole at the end of the one before them, and come back as files of their own. */
    private boolean isSegmentFull(long size) {
        return size >= segmentBytes
                && hole.endOffset() == Hole.OPEN
                && catalog.ofIndex(nextIndex()).next() != null;
    }
}

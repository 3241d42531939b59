package io.kestrel.log.repair;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.io.Quarantine;
import io.kestrel.log.segment.Hole;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentRewrite;
import io.kestrel.log.segment.SegmentTable;
import io.kestrel.log.segment.UnlinkedOutline;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes fetched entries over one hole, front to back, once the damaged bytes have been set aside. A hole that is a whole file is
 * filled in a {@link SegmentDraft}.
 */
final class HolePatch implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(HolePatch.class);

    /** What is written at once is copied several times. A heap with room for that needs only one step. */
    private static final long STEP_BYTES = LargeEntryLock.SMALL_ENTRY_BYTES / 4;

    private final SegmentCatalog catalog;
    private final Hole hole;
    private final Fingerprint anchor;
    private final LogOptions options;
    private Segment segment;
    private Fingerprint last;
    private long offset;
    private @Nullable SegmentDraft draft;

    HolePatch(
            SegmentCatalog catalog,
            Segment segment,
            Hole hole,
            Fingerprint before,
            Fingerprint anchor,
            LogOptions options) {
        this.catalog = catalog;
        this.segment = segment;
        this.hole = hole;
        this.anchor = anchor;
        this.options = options;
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
        if (nextIndex() == hole.firstIndex()) begin();
        for (int from = 0; from < records.size(); ) from = writeIntoOneFile(records, from);
        return true;
    }

    /** Those in a draft do not count until it is in place. */
    long repairedEntries() {
        return draft == null ? nextIndex() - hole.firstIndex() : 0;
    }

    @Override
    public void close() throws IOException {
        if (draft != null) draft.close();
    }

    private void begin() throws IOException {
        // The last segment's records are known one by one, so there a hole holds no intact one.
        if (hole.isWholeFile() && !segment.equals(catalog.tail().segment())) {
            draft = SegmentDraft.toReplace(catalog, segment, last);
            if (draft == null) catalog.remember(new SegmentTable(segment));
            return;
        }
        if (!hole.isWholeFile()) SegmentRewrite.decompress(catalog.directory, segment);
        new Quarantine(catalog.directory).copy(segment.file(catalog.directory), hole.offset(), hole.endOffset());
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
            LogRecord record = LogRecord.following(reached, entry, reached.index());
            if (catalog.unlinked.outline() instanceof UnlinkedOutline outline && outline.contradicts(record))
                return rejected(entry);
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
        boolean startsSegment = isSegmentFull(offset, last);
        if (startsSegment) {
            segment = Segment.after(last);
            offset = 0;
        }
        int to = from;
        long end = offset;
        do end += records.get(to++).header().recordBytes();
        while (to < records.size()
                && !isSegmentFull(end, records.get(to - 1).header().fingerprint()));
        writeInSteps(records.subList(from, to));
        if (draft != null) {
            advance(draft, end, records.get(to - 1).header().fingerprint());
            return to;
        }
        catalog.unlinked.digests.replace(records.subList(from, to));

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

    /** A record that a crash leaves half written fails its checksum, so it is still a part of a hole. */
    private void writeInSteps(List<LogRecord> records) throws IOException {
        var step = new ByteArrayOutputStream();
        long stepAt = offset;
        for (LogRecord record : records) {
            step.write(record.header().encode(stepAt + step.size()));
            byte[] payload = record.payload();
            for (int done = 0, part; done < payload.length; done += part) {
                if (step.size() >= STEP_BYTES) stepAt += writeStep(stepAt, step);
                part = (int) Math.min(payload.length - done, STEP_BYTES);
                step.write(payload, done, part);
            }
        }
        writeStep(stepAt, step);
    }

    /** Empties it, and returns how much it held. */
    private int writeStep(long at, ByteArrayOutputStream step) throws IOException {
        byte[] bytes = step.toByteArray();
        step.reset();
        if (draft != null) draft.append(at, bytes);
        else new RedoRecord(catalog.directory).write(segment, at, bytes);
        return bytes.length;
    }

    private void advance(SegmentDraft unfinished, long end, Fingerprint reached) throws IOException {
        offset = end;
        last = reached;
        if (last.index() < hole.lastIndex() && !isSegmentFull(offset, last)) return;
        unfinished.commit(last.index());
        draft = null;
    }

    /** Deleted segments show as a hole at the end of the one before them, and come back as files of their own. */
    private boolean isSegmentFull(long size, Fingerprint end) {
        return options.isFull(segment, size, end)
                && (draft == null || draft.isCoveredBy(size))
                && hole.endOffset() == Hole.OPEN
                && catalog.ofIndex(nextIndex()).next() != null;
    }
}

package io.kestrel.archive;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.RecordHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Extends an archive of the kind {@link Archive.Kind#BACKUP}. Each batch becomes one entry, so every run makes the same log. */
public final class BatchAppender {
    private static final long TERM = 1;

    private final ArchivedLog log;
    private final long segmentBytes;
    private final List<LogEntry> unsaved = new ArrayList<>();
    private long unsavedBytes;
    private Fingerprint saved;
    private ChainHead head;

    /** @param end where the archive ends */
    public BatchAppender(ArchivedLog log, Fingerprint end, long segmentBytes) {
        this.log = log;
        this.segmentBytes = segmentBytes;
        saved = end;
        head = end.chain();
    }

    /** The end of what has been added, saved or not. */
    public ChainHead head() {
        return head;
    }

    /** For when the cluster has nothing more to give: it must then end in the very batch that the archive ends with. */
    public void requireEndsWith(String clusterHash) {
        if (!head.hash().toString().equals(clusterHash)) throw diverged();
    }

    public void add(Batch batch) throws IOException {
        if (!head.accepts(batch)) throw diverged();
        unsaved.add(new LogEntry(saved.index() + unsaved.size() + 1, TERM, LogEntry.Kind.BATCH, batch.bytes()));
        unsavedBytes += RecordHeader.BYTES + batch.bytes().length;
        head = batch.head();
        if (unsavedBytes >= segmentBytes) save();
    }

    public void finish() throws IOException {
        if (!unsaved.isEmpty()) save();
        log.markEnd(saved.index());
    }

    private void save() throws IOException {
        var last = new Fingerprint(unsaved.getLast().index(), TERM, head);
        long firstIndex = saved.index() + 1;
        log.put(new ArchivedSegment(saved, last, unsavedBytes, true), index -> unsaved.get((int) (index - firstIndex)));
        saved = last;
        unsaved.clear();
        unsavedBytes = 0;
    }

    private ArchiveException diverged() {
        return new ArchiveException(
                ("The cluster's events are not those in the backup, which reaches position %d. The cluster may have gone on after losing data. "
                                + "Keep this backup, and choose another place for new ones.")
                        .formatted(head.position()));
    }
}

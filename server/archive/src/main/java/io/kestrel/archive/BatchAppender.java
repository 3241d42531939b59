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
    private final Fingerprint lastStored;
    private final List<LogEntry> unsaved = new ArrayList<>();
    private long unsavedBytes;
    private Fingerprint saved;
    private ChainHead head;

    /** @param end where the archive ends, or has its first gap */
    public BatchAppender(ArchivedLog log, Fingerprint end, long segmentBytes) throws IOException {
        this.log = log;
        this.segmentBytes = segmentBytes;
        lastStored = log.end().lastListed();
        saved = end;
        head = end.chain();
    }

    /** The last entry that earlier runs have left, even beyond a gap. Whatever fills the gap must lead there. */
    public Fingerprint lastStored() {
        return lastStored;
    }

    /** The end of what has been added, saved or not. */
    public ChainHead head() {
        return head;
    }

    /** Whether what is added is to fill a gap. Call {@link #requireGoesOnFromTheLast} first. */
    public boolean hasGap() {
        return saved.index() < lastStored.index();
    }

    /**
     * Segments are stored on the way to the last entry, so the cluster must be known to have that entry before.
     *
     * @param following what the cluster has after {@link #lastStored}
     */
    public void requireGoesOnFromTheLast(List<Batch> following, String clusterHash) {
        ChainHead last = lastStored.chain();
        if (!(following.isEmpty() ? last.hash().toString().equals(clusterHash) : last.accepts(following.getFirst())))
            throw diverged();
    }

    /** For when the cluster has nothing more to give: it must then end in the very batch that the archive ends with. */
    public void requireEndsWith(String clusterHash) {
        if (!head.hash().toString().equals(clusterHash)) throw diverged();
    }

    public void add(Batch batch) throws IOException {
        long index = saved.index() + unsaved.size() + 1;
        if (!head.accepts(batch)
                || (index == lastStored.index() && !batch.head().equals(lastStored.chain()))) throw diverged();
        unsaved.add(new LogEntry(index, TERM, LogEntry.Kind.BATCH, batch.bytes()));
        unsavedBytes += RecordHeader.BYTES + batch.bytes().length;
        head = batch.head();
        if (unsavedBytes >= segmentBytes) save();
    }

    public void finish() throws IOException {
        if (saved.index() + unsaved.size() < lastStored.index()) throw diverged();
        if (!unsaved.isEmpty()) save();
        log.markEnd(saved.index(), Deletions.AT_ONCE);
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
                        .formatted(Math.max(head.position(), lastStored.chain().position())));
    }
}

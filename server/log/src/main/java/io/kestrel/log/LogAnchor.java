package io.kestrel.log;

import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.read.LogReader;
import io.kestrel.log.read.LogReader.Proof;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.UnlinkedOutline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.NoSuchElementException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The log's side of anchoring the entries from before the entry chain began: those of an earlier format, those of a restore or an
 * import, and a new cluster's first membership. Reads may throw as the log's own do.
 */
public final class LogAnchor {
    private final SegmentCatalog catalog;
    private final LogReader reader;

    LogAnchor(SegmentCatalog catalog, LogReader reader) throws IOException {
        this.catalog = catalog;
        this.reader = reader;
        if (!catalog.unlinked.load(this::linkedEntry)) catalog.unlinked.discardDamagedFile();
        catalog.unlinked.dropAfter(catalog.tip().index());

        if (outline() == null) catalog.unlinked.digests.load(catalog.tip().index(), this::readableHeader);
    }

    /** Null until the log is anchored. From then on, an entry that this contradicts is damaged. */
    public @Nullable UnlinkedOutline outline() {
        return catalog.unlinked.outline();
    }

    /** Where the entry chain begins, or 0 if it has not yet. */
    public long firstLinkedIndex() {
        if (!catalog.tip().isLinked()) return 0;
        long linked = catalog.tip().index();
        for (long unlinked = 0; linked - unlinked > 1; ) {
            long middle = (unlinked + linked) >>> 1;
            if (reader.fingerprint(middle).isLinked()) linked = middle;
            else unlinked = middle;
        }
        return linked;
    }

    /** Gives it the next entry. Of a chained batch only the header is read. */
    public void addNextTo(UnlinkedOutline.Builder outline) {
        long index = outline.nextIndex();
        RecordHeader header = reader.header(index, Proof.REQUIRED);
        if (header.link() != null) throw new NoSuchElementException("entry " + index + " has been replaced");
        try (var _ = LargeEntryLock.forEntryOf(header.chained() ? 0 : header.payloadBytes())) {
            outline.add(
                    header,
                    header.chained()
                            ? null
                            : reader.record(index, Proof.REQUIRED).payload());
        }
    }

    /** Null unless that entry is a barrier. Of any other only the header is read. */
    public @Nullable LogEntry barrierAt(long index) {
        return reader.header(index, Proof.REQUIRED).kind() == LogEntry.Kind.BARRIER
                ? reader.record(index, Proof.REQUIRED).entry()
                : null;
    }

    /**
     * Holds the entries against that outline from now on, also after a restart. It does nothing if the anchor has left the log.
     *
     * @param anchor a barrier of the entry chain that names the outline's digest
     */
    public void anchor(LogEntry anchor, UnlinkedOutline outline) {
        catalog.rewriting.lock();
        try {
            if (anchor.equals(linkedEntry(anchor.index()))) catalog.unlinked.anchor(anchor, outline);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write in " + catalog.directory, e);
        } finally {
            catalog.rewriting.unlock();
        }
    }

    /** Writes the outline's file again if it has been damaged, and says so. */
    public Optional<String> mend() {
        return catalog.unlinked.mend();
    }

    private @Nullable LogEntry linkedEntry(long index) {
        try {
            if (!(readableHeader(index) instanceof RecordHeader header)
                    || header.link() == null
                    || header.kind() != LogEntry.Kind.BARRIER) return null;
            return reader.record(index, Proof.IF_POSSIBLE).entry();
        } catch (DamagedLogException _) {
            return null;
        }
    }

    private @Nullable RecordHeader readableHeader(long index) {
        try {
            return reader.header(index, Proof.IF_POSSIBLE);
        } catch (DamagedLogException | NoSuchElementException _) {
            return null;
        }
    }
}

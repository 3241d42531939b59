package io.kestrel.log.repair;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.Quarantine;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.log.segment.SegmentRewrite;
import io.kestrel.log.segment.SegmentScan;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A new file for a segment whose own cannot be trusted as a whole. One stale record is enough for that, and the others may be
 * the only intact copies of their entries. So the old file stays, and its offset index goes on vouching for what it can, until
 * the draft holds all that it could have held. Closing this deletes a draft that was not put in place.
 */
final class SegmentDraft implements Closeable {
    private final SegmentCatalog catalog;
    private final Segment segment;
    private final Fingerprint before;
    private final long oldBytes;
    private final SegmentRewrite rewrite;

    private SegmentDraft(SegmentCatalog catalog, Segment segment, Fingerprint before, long oldBytes) {
        this.catalog = catalog;
        this.segment = segment;
        this.before = before;
        this.oldBytes = oldBytes;
        rewrite = SegmentRewrite.toReplace(segment.file(catalog.directory));
    }

    /** Null if the file is missing or empty, so that there is nothing to spare. */
    static @Nullable SegmentDraft toReplace(SegmentCatalog catalog, Segment segment, Fingerprint before)
            throws IOException {
        try (var old = SegmentFile.open(segment.file(catalog.directory))) {
            return old.storedBytes() == 0 ? null : new SegmentDraft(catalog, segment, before, old.size());
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /** A record lies at the same offset in each file that begins with the same entry, so the old one has none beyond this. */
    boolean isCoveredBy(long draftBytes) {
        return draftBytes >= oldBytes;
    }

    void append(long offset, byte[] bytes) throws IOException {
        try (var file = Disk.openForWriting(rewrite.draft())) {
            Disk.truncate(file, offset);
            Disk.write(file, offset, bytes);
        }
    }

    /** Keeps a copy of the old file aside, and puts the draft in its place. */
    void commit(long lastIndex) throws IOException {
        try (var file = Disk.openForWriting(rewrite.draft())) {
            Disk.syncOnce(() -> file.force(true));
        }
        SegmentScan scan = SegmentScan.ofDraft(rewrite.draft(), segment, before, lastIndex, _ -> {});
        if (!scan.holes().isEmpty() || scan.brokenAtIndex() != 0)
            throw new IOException(rewrite.draft() + " does not hold what was written");
        Path file = segment.file(catalog.directory);
        new Quarantine(catalog.directory).copy(file, 0, Long.MAX_VALUE);
        rewrite.commit(catalog.directory);
        catalog.unlinked.digests.replace(catalog.directory, segment, before, lastIndex);
        catalog.remember(scan.table());
        catalog.files.forget(segment);
    }

    @Override
    public void close() throws IOException {
        rewrite.close();
    }
}

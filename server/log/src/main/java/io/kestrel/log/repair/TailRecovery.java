package io.kestrel.log.repair;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.DyingDiskException;
import io.kestrel.log.io.Quarantine;
import io.kestrel.log.read.LogReader;
import io.kestrel.log.segment.Hole;
import io.kestrel.log.segment.Offsets;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.log.segment.SegmentRewrite;
import io.kestrel.log.segment.SegmentScan;
import io.kestrel.log.segment.SegmentTable;
import io.kestrel.log.write.DataLossMarker;
import io.kestrel.log.write.DiskReserve;
import io.kestrel.log.write.SyncMark;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides where the log ends after a restart.
 *
 * <p>A fault beyond the last entry known to have been synced is a torn write: the log ends before it. A fault up to
 * there is damage. If a readable header still follows, it stays in the log as a hole for peers to fill, and nothing
 * is lost. If none does, the log is cut and the loss is reported.
 */
public final class TailRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(TailRecovery.class);
    private static final int COPY_BYTES = 256 << 10;

    private final Path directory;
    public final List<Segment> segments;
    final List<Segment> dropped = new ArrayList<>();
    final List<Segment> strays;
    public final SegmentTable table;
    public final Fingerprint tip;
    public final long endOffset;
    final long syncedThrough;
    public final boolean hasHoles;
    public final long brokenAtIndex;

    /** Only looks; {@link #carryOut} changes the files. */
    public TailRecovery(Path directory, ChainHead origin) throws IOException {
        this.directory = directory;
        segments = SegmentCatalog.list(directory, origin);
        long synced = SyncMark.read(directory);
        strays = StrayEnd.among(segments, directory, synced);
        segments.removeAll(strays);
        SegmentScan scan;
        long keep;
        while (true) {
            Segment last = segments.getLast();
            scan = SegmentScan.ofTail(directory, last);
            // A segment is begun only once the one before it has been synced.
            synced = Math.max(Math.max(synced, scan.syncedThrough()), last.firstIndex() - 1);
            keep = lastIndexToKeep(scan, synced);
            if (keep >= last.firstIndex() || segments.size() == 1) break;
            requireReadableFrom(0, scan);
            dropped.add(segments.removeLast());
        }
        syncedThrough = synced;
        table = scan.table();
        table.truncateAfter(keep);
        hasHoles = !scan.holes().isEmpty() && scan.holes().getFirst().firstIndex() <= keep;

        brokenAtIndex = scan.brokenAtIndex() <= keep ? scan.brokenAtIndex() : 0;

        RecordHeader header = keep == 0 ? null : lastHeader();
        tip = header == null ? new Fingerprint(0, 0, origin) : header.fingerprint();
        endOffset = header == null ? 0 : table.entry(keep) + header.recordBytes();
        requireReadableFrom(endOffset, scan);
    }

    /** What is cut off is set aside first. Bytes that the disk may yet give back cannot be, so they are never cut. */
    private void requireReadableFrom(long offset, SegmentScan scan) throws DyingDiskException {
        long from = scan.isCompressed() ? 0 : offset;
        if (scan.badSectors().higher(from - BadSectors.BYTES) != null)
            throw new DyingDiskException("The end of " + scan.table().segment().file(directory) + " cannot be read");
    }

    boolean losesSyncedEntries() {
        return tip.index() < syncedThrough;
    }

    public RecoveryResult carryOut(SyncMark mark, DiskReserve reserve) throws IOException {
        StrayEnd.setAside(strays, directory);
        var note = new DataLossMarker(directory);
        Path file = table.segment().file(directory);
        if (losesSyncedEntries()) {
            LOG.error(
                    "Entries {} to {} of the log in {} had been synced, and are damaged or missing. They will be fetched again; until then this node counts as having lost data.",
                    tip.index() + 1,
                    syncedThrough,
                    directory);
            reserve.releaseReserve();
            note.write(syncedThrough);
            mark.lowerTo(tip.index());
        }

        new Quarantine(directory).sync();
        long cutBytes = 0;
        for (Segment segment : dropped) {
            cutBytes += setAside(segment.file(directory), 0);
            Files.deleteIfExists(segment.offsetIndex(directory));
            Files.deleteIfExists(segment.file(directory));
            Disk.syncDirectory(directory);
        }
        // A copy, a truncation or the loss of later files can leave a compressed segment last.
        SegmentRewrite.decompress(directory, table.segment());
        cutBytes += setAside(file, endOffset);
        Files.deleteIfExists(table.segment().offsetIndex(directory));
        try (var channel = Disk.openForWriting(file)) {
            Disk.truncate(channel, endOffset);
            if (tip.index() > syncedThrough) Disk.unlessFull(() -> writeAgain(channel, table.entry(syncedThrough + 1)));
            Disk.syncOnce(() -> channel.force(true));
        }
        Disk.syncDirectory(directory);
        mark.raiseTo(tip.index());
        mark.settle();
        return new RecoveryResult(note.read(), losesSyncedEntries() ? 0 : cutBytes);
    }

    /** After a failed sync, Linux keeps the unwritten pages in its cache but marks them clean: a sync would skip them. */
    private void writeAgain(FileChannel channel, long from) throws IOException {
        byte[] bytes = new byte[Math.toIntExact(endOffset - from)];
        BadSectors.readExactly(table.segment().file(directory), channel, from, bytes, 0);
        new RedoRecord(directory).write(table.segment(), from, bytes);
    }

    private static long lastIndexToKeep(SegmentScan scan, long synced) {
        SegmentTable table = scan.table();
        for (Hole hole : scan.holes()) {
            if (hole.lastIndex() <= synced) continue;
            // The log must end on a header, or nobody could say what term and chain it ends with.
            long keep = hole.firstIndex() - 1;
            while (keep >= table.segment().firstIndex() && table.entry(keep) == Offsets.UNKNOWN) keep--;
            return keep;
        }
        return table.lastIndex();
    }

    private RecordHeader lastHeader() throws IOException {
        try (var file = SegmentFile.open(table.segment().file(directory))) {
            RecordHeader header = LogReader.headerAt(file, table.entry(table.lastIndex()), table.lastIndex());
            if (header == null)
                throw new IOException("the last segment in " + directory + " changed while it was read");
            return header;
        }
    }

    /** Keeps a copy of what follows {@code from}, but for the zeros that prepared the file. Returns its length. */
    private long setAside(Path file, long from) throws IOException {
        long to = Files.exists(file) ? endOfData(file, from) : from;
        if (to == from) return 0;
        var quarantine = new Quarantine(directory);
        if (losesSyncedEntries()) {
            quarantine.copy(file, from, to);
        } else {
            LOG.warn("{} ends with {} bytes of an unfinished write, which are set aside", file, to - from);
            Disk.unlessFull(() -> quarantine.copy(file, from, to));
        }
        return to - from;
    }

    private static long endOfData(Path file, long from) throws IOException {
        try (var channel = FileChannel.open(file)) {
            for (long end = channel.size(); end > from; end -= COPY_BYTES) {
                byte[] part = new byte[(int) Math.min(COPY_BYTES, end - from)];
                BadSectors.readExactly(file, channel, end - part.length, part, 0);
                for (int i = part.length; i > 0; i--) {
                    if (part[i - 1] != 0) return end - part.length + i;
                }
            }
            return from;
        }
    }
}

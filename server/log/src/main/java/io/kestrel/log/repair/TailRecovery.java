package io.kestrel.log.repair;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.StoredUnit;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.DyingDiskException;
import io.kestrel.log.io.Quarantine;
import io.kestrel.log.read.LogReader;
import io.kestrel.log.segment.Hole;
import io.kestrel.log.segment.LogStart;
import io.kestrel.log.segment.Offsets;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.log.segment.SegmentRewrite;
import io.kestrel.log.segment.SegmentScan;
import io.kestrel.log.segment.SegmentTable;
import io.kestrel.log.segment.UnlinkedEntries;
import io.kestrel.log.write.DataLossMarker;
import io.kestrel.log.write.DiskReserve;
import io.kestrel.log.write.SyncMark;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides where the log ends after a restart.
 *
 * <p>A fault beyond the last entry known to have been synced is a torn write: the log ends before it. A fault up to
 * there is damage. If a readable header still follows, it stays in the log as a hole for peers to fill, and nothing
 * is lost. If none does, the log is cut and the loss is reported.
 *
 * <p>A bad sector may yet give its bytes back, so one that could hold an acknowledged entry is never cut off. The
 * {@link SyncMark} then says with which entry the log ends, and what cannot be read is a hole.
 *
 * <p>Reaching the mark's index is not enough. A file whose end was once unreadable may still hold entries that others replaced
 * in later files. If those are gone, that is a loss too.
 */
public final class TailRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(TailRecovery.class);
    private static final int COPY_BYTES = 256 << 10;

    private final Path directory;
    private final SyncMark.@Nullable Reading marked;
    public final LogStart start;
    public final List<Segment> segments;
    final List<Segment> dropped = new ArrayList<>();
    final StrayEnd strayEnd;
    /** Files that hold no entry that is known to have been synced, and cannot be read well enough to be copied. */
    private final List<Segment> unreadable = new ArrayList<>();

    public final SegmentTable table;
    public final Fingerprint tip;
    public final long endOffset;
    final long syncedThrough;
    private final long claimedThrough;
    public final boolean hasHoles;
    public final long brokenAtIndex;

    /** If so, the last file stays as it is, and the next entry must begin a new one. */
    public final boolean leavesItsEnd;

    /** Whether what cannot be read may hold acknowledged entries that the mark does not know of. */
    private boolean mayHideEntries;

    /** Whether the entries that lead up to the mark's index are others than those that it was raised for. */
    final boolean contradictsTheMark;

    private boolean lossMayPass;

    /** Only looks; {@link #carryOut} changes the files. */
    public TailRecovery(Path directory, ChainHead origin) throws IOException {
        this.directory = directory;
        start = new LogStart(directory, origin);
        segments = SegmentCatalog.listAfter(start.entry(), directory);
        marked = SyncMark.read(directory);
        long synced = marked == null ? 0 : marked.index();
        strayEnd = StrayEnd.among(segments, directory, marked);
        segments.removeAll(strayEnd.strays());
        SegmentScan scan;
        long keep;
        long claimed = 0;
        while (true) {
            Segment last = segments.getLast();
            // A segment is begun only once the one before it has been synced.
            synced = Math.max(synced, last.firstIndex() - 1);
            scan = marked == null
                    ? SegmentScan.ofTail(directory, last, Long.MAX_VALUE)
                    : SegmentScan.ofTail(directory, last, synced, marked.entry());
            claimed = Math.max(claimed, scan.claimedThrough());
            synced = Math.max(synced, scan.syncedThrough());
            keep = lastIndexToKeep(scan, synced);
            if (keep >= last.firstIndex()) break;
            if (!isReadableFrom(0, scan)) {
                if (synced >= last.firstIndex()) break;
                unreadable.add(last);
            }
            if (segments.size() == 1) break;
            dropped.add(segments.removeLast());
        }
        syncedThrough = synced;
        table = scan.table();
        table.truncateAfter(keep);
        brokenAtIndex = scan.brokenAtIndex() <= keep ? scan.brokenAtIndex() : 0;
        RecordHeader header = keep < table.segment().firstIndex() ? null : headerOf(keep);
        contradictsTheMark = marked != null && marked.entry() instanceof Fingerprint entry && contradicts(entry);
        endOffset = header == null ? 0 : table.entry(keep) + header.recordBytes();
        boolean endIsReadable = isReadableFrom(endOffset, scan);
        boolean hidesTheTip = !endIsReadable && keep < synced;
        if (hidesTheTip && !contradictsTheMark) tip = markedTip();
        else tip = header == null ? start.entry() : header.fingerprint();
        table.extendTo(tip);
        // Real records beyond damage and forged ones in a torn write can be the same bytes. Only a binding mark rules
        // out the first.
        claimedThrough = marked == null || marked.binding() || mayHideEntries ? 0 : claimed;
        hasHoles = hidesTheTip
                || (!scan.holes().isEmpty() && scan.holes().getFirst().firstIndex() <= keep);
        // Nothing that was acknowledged lies beyond an exact mark.
        leavesItsEnd = !endIsReadable
                && !unreadable.contains(table.segment())
                && (hidesTheTip || mayHideEntries || firstBadSectorFrom(endOffset, scan) < endOffset);
    }

    private boolean contradicts(Fingerprint markedEntry) throws IOException {
        // A finished segment ended before the mark, whatever its file holds beyond its own entries.
        if (markedEntry.index() > table.lastIndex())
            return Files.exists(table.segment().offsetIndex(directory));
        if (table.entry(markedEntry.index()) == Offsets.UNKNOWN) return false;
        Fingerprint own = headerOf(markedEntry.index()).fingerprint();
        // Entries are replaced only by those of a later term, so such a mark is merely an old one.
        boolean isOutdated = own.term() > markedEntry.term() && own.index() < table.lastIndex();
        return !own.equals(markedEntry) && !isOutdated;
    }

    /** Refuses to go on unless it is, or the mark says what may lie there. */
    private boolean isReadableFrom(long offset, SegmentScan scan) throws DyingDiskException {
        if (firstBadSectorFrom(scan.isCompressed() ? 0 : offset, scan) == Long.MAX_VALUE) return true;
        if (scan.isCompressed() || marked == null || marked.entry() == null) throw cannotRead(scan.table());
        mayHideEntries = !marked.exact();
        return false;
    }

    private static long firstBadSectorFrom(long offset, SegmentScan scan) {
        return Objects.requireNonNullElse(scan.badSectors().higher(offset - BadSectors.BYTES), Long.MAX_VALUE);
    }

    /** The last entry by the mark's word alone, provided that the file has room for all that leads up to it. */
    private Fingerprint markedTip() throws IOException {
        if (marked == null || !(marked.entry() instanceof Fingerprint last) || last.index() != syncedThrough)
            throw cannotRead(table);
        Segment segment = table.segment();
        long events = last.chain().position() - segment.firstPosition() + 1;
        long leastBytes =
                (last.index() - segment.firstIndex() + 1) * RecordHeader.BYTES + StoredUnit.leastBytesOf(events);
        try (var file = SegmentFile.open(segment.file(directory))) {
            if (events < 0 || leastBytes > file.storedBytes()) throw cannotRead(table);
        }
        return last;
    }

    private DyingDiskException cannotRead(SegmentTable last) {
        return new DyingDiskException("The end of " + last.segment().file(directory) + " cannot be read");
    }

    boolean losesSyncedEntries() {
        return tip.index() < syncedThrough;
    }

    private boolean mayLoseSyncedEntries() {
        return contradictsTheMark || tip.index() < Math.max(syncedThrough, claimedThrough);
    }

    /** After {@link #carryOut}: whether it has left the disk as the next start would need it to find that nothing is lost. */
    public boolean lossMayPass() {
        return lossMayPass;
    }

    /** A release that writes such a mark replaces entries, and leaves their digests. */
    boolean digestsMayBeStale() {
        return marked != null && marked.entry() == null;
    }

    public RecoveryResult carryOut(SyncMark mark, DiskReserve reserve) throws IOException {
        if (digestsMayBeStale()) new UnlinkedEntries(directory).digests.dropAfter(0);
        strayEnd.setAside(directory);
        var note = new DataLossMarker(directory);
        if (mayLoseSyncedEntries()) {
            long lostThrough = Math.max(syncedThrough, claimedThrough);
            LOG.error(
                    "Entries {} to {} of the log in {} had been synced, and are damaged or missing. They will be fetched again; until then this node counts as having lost data.",
                    contradictsTheMark ? "up" : tip.index() + 1,
                    lostThrough,
                    directory);
            reserve.releaseReserve();
            note.write(lostThrough);
            mark.lowerTo(tip);
        } else if (mayHideEntries) {
            LOG.error(
                    "The end of the log in {} cannot be read, and the power may have failed before its last writes were noted. Until it has caught up, this node counts as having lost data. If the disk reads again, restart the node.",
                    directory);
            lossMayPass = unreadable.isEmpty() && dropped.isEmpty() && note.read() == 0;
            if (!lossMayPass) {
                reserve.releaseReserve();
                note.write(tip.index() + 1);
            }
        }

        var quarantine = new Quarantine(directory);
        quarantine.sync();
        long cutBytes = 0;
        for (Segment segment : dropped) {
            if (unreadable.contains(segment)) quarantine.move(segment.file(directory));
            cutBytes += setAside(segment.file(directory), 0);
            Files.deleteIfExists(segment.offsetIndex(directory));
            Files.deleteIfExists(segment.file(directory));
            Disk.syncDirectory(directory);
        }
        Path file = table.segment().file(directory);
        if (unreadable.contains(table.segment())) quarantine.move(file);
        // A copy, a truncation or the loss of later files can leave a compressed segment last.
        SegmentRewrite.decompress(directory, table.segment());
        if (leavesItsEnd) LOG.warn("The end of {} cannot be read, and stays as it is. Check this disk.", file);
        else cutBytes += setAside(file, endOffset);
        Files.deleteIfExists(table.segment().offsetIndex(directory));
        try (var channel = Disk.openForWriting(file)) {
            if (!leavesItsEnd) Disk.truncate(channel, endOffset);
            if (tip.index() > syncedThrough) Disk.unlessFull(() -> writeAgain(channel, table.entry(syncedThrough + 1)));
            Disk.syncOnce(() -> channel.force(true));
        }
        Disk.syncDirectory(directory);

        if (lossMayPass) return new RecoveryResult(tip.index() + 1, 0);
        mark.raiseTo(tip);
        mark.settle();
        return new RecoveryResult(note.read(), mayLoseSyncedEntries() ? 0 : cutBytes);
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

    private RecordHeader headerOf(long index) throws IOException {
        try (var file = SegmentFile.open(table.segment().file(directory))) {
            RecordHeader header = LogReader.headerAt(file, table.entry(index), index);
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
        if (mayLoseSyncedEntries()) {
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
                BadSectors.readAround(file, channel, end - part.length, part);
                for (int i = part.length; i > 0; i--) {
                    if (part[i - 1] != 0) return end - part.length + i;
                }
            }
            return from;
        }
    }
}

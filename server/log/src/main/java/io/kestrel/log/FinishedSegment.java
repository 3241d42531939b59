package io.kestrel.log;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.PageCache;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.log.segment.SegmentRewrite;
import io.kestrel.log.segment.SegmentScan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** A segment file that takes no more entries: the entry that it follows, and its last. */
public record FinishedSegment(Fingerprint before, Fingerprint last) {
    /** A decision mostly reads events that are seconds or minutes old. */
    private static final long RECENT_MILLIS = TimeUnit.MINUTES.toMillis(10);

    public Segment segment() {
        return Segment.after(before);
    }

    /**
     * Reads the file, and says whether it leads from the one entry to the other, with every checksum and hash right. If so,
     * it cuts off whatever follows, and writes the offset index. If {@code last} is the cluster's, so is every event in it, and
     * every entry of the entry chain. Earlier ones take a {@link SegmentOutline}.
     *
     * @param onRecord hears of the intact entries in order, and may throw to end this
     */
    public boolean verifyIn(Path directory, Consumer<LogRecord> onRecord) throws IOException {
        var latest = new AtomicReference<RecordHeader>();
        SegmentScan scan = SegmentScan.ofCopy(directory, segment(), before, last.index(), (LogRecord record) -> {
            latest.set(record.header());
            onRecord.accept(record);
        });
        if (scan.isDamaged()
                || scan.brokenAtIndex() != 0
                || !(latest.get() instanceof RecordHeader header)
                || !header.fingerprint().equals(last)) return false;
        // Should this become the log's last file, a record beyond the verified ones would count as an entry.
        long end = scan.table().entry(last.index()) + header.recordBytes();
        boolean goesOn;
        try (var file = SegmentFile.open(segment().file(directory))) {
            goesOn = file.size() > end;
        }
        if (goesOn) SegmentRewrite.decompress(directory, segment());
        try (var file = Disk.openForWriting(segment().file(directory));
                var offsets = Disk.openForWriting(segment().offsetIndex(directory))) {
            if (goesOn) Disk.truncate(file, end);
            Disk.syncOnce(() -> file.force(true));
            Disk.truncate(offsets, 0);
            Disk.write(offsets, 0, scan.toOffsetIndex());
            Disk.syncOnce(() -> offsets.force(false));
        }

        // A node that catches up writes terabytes that nobody is about to read.
        if (last.chain().timestampMillis() < System.currentTimeMillis() - RECENT_MILLIS)
            PageCache.forget(segment().file(directory));
        return true;
    }
}

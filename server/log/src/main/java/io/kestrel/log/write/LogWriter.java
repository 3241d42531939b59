package io.kestrel.log.write;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.Quarantine;
import io.kestrel.log.io.SampledTimer;
import io.kestrel.log.read.LogReader;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.Offsets;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentRewrite;
import io.kestrel.log.segment.SegmentScan;
import io.kestrel.log.segment.SegmentTable;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends and truncates. After any failure but a full disk it refuses all further work. */
public final class LogWriter implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
    private static final long FULL_DISK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long IDLE = Long.MIN_VALUE;

    private final SegmentCatalog catalog;
    private final LogReader reader;
    private final LogOptions options;
    private final SyncMark mark;
    private final DiskReserve reserve;
    private final HiddenEnd hiddenEnd;
    private final ActiveSegmentFile tail;
    private final SampledTimer syncTimes = new SampledTimer(System::nanoTime);

    /** The end of the last segment could not be read, and is not written over. */
    private boolean tailIsClosed;

    private volatile long busySinceNanos = IDLE;
    private volatile boolean awaitsRoom;
    private volatile boolean closing;
    private volatile boolean failsWhenFull;
    private volatile BooleanSupplier witnessesEveryWrite = () -> false;
    private final AtomicBoolean tailWasRepaired = new AtomicBoolean();
    private volatile @Nullable IOException failure;

    public LogWriter(
            SegmentCatalog catalog,
            LogReader reader,
            LogOptions options,
            SyncMark mark,
            DiskReserve reserve,
            HiddenEnd hiddenEnd,
            long endOffset,
            boolean tailIsClosed)
            throws IOException {
        this.catalog = catalog;
        this.reader = reader;
        this.options = options;
        this.mark = mark;
        this.reserve = reserve;
        this.hiddenEnd = hiddenEnd;
        this.tailIsClosed = tailIsClosed;

        this.tail = new ActiveSegmentFile(tailPath(), endOffset, options);
    }

    public SampledTimer syncTimes() {
        return syncTimes;
    }

    public synchronized void append(List<LogEntry> entries) {
        List<LogRecord> records = toRecords(entries);
        guarded(() -> {
            if (tailWasRepaired.getAndSet(false)) tail.switchTo(tailPath(), tail.endOffset());
            for (int from = 0, to; from < records.size(); from = to) {
                if (tailIsClosed
                        || isSegmentFull(tail.endOffset(), catalog.tail().plainBytes(), catalog.tip())) startSegment();
                long end = tail.endOffset();
                long plainBytes = catalog.tail().plainBytes();
                Fingerprint last = catalog.tip();
                for (to = from; to < records.size() && !isSegmentFull(end, plainBytes, last); to++) {
                    end += records.get(to).header().recordBytes();
                    if (records.get(to).batch() instanceof Batch batch) plainBytes += batch.plainBytes();
                    last = records.get(to).header().fingerprint();
                }
                long beganNanos = System.nanoTime();
                writeAndSync(records.subList(from, to));
                syncTimes.ended(beganNanos);
            }
        });
    }

    /** With {@code setAside}, the entries are kept in quarantine and count as lost. */
    public synchronized void truncateAfter(long index, boolean setAside) {
        check(index >= catalog.start().index(), "cannot truncate before the start of the log");
        if (index >= catalog.tip().index()) return;
        catalog.rewriting.lock();
        try {
            guarded(() -> truncate(index, setAside));
        } finally {
            catalog.rewriting.unlock();
        }
    }

    /** Drops every entry, and goes on after that one. A crash leaves a prefix of the log, or an empty log at either start. */
    public synchronized void restartAfter(Fingerprint start) {
        truncateAfter(catalog.start().index(), false);
        catalog.rewriting.lock();
        try {
            guarded(() -> {
                catalog.files.forget(catalog.tail().segment());
                Files.deleteIfExists(tailPath());
                Disk.syncDirectory(catalog.directory);
                mark.lowerTo(reader.fingerprint(0));
                catalog.unlinked.dropAfter(0);
                catalog.restartAfter(start);
                onceThereIsRoom(() -> tail.switchTo(tailPath(), 0));
                Disk.syncDirectory(catalog.directory);
                tailIsClosed = false;
            });
        } finally {
            catalog.rewriting.unlock();
        }
    }

    public void witnessEveryWriteWhile(BooleanSupplier needed) {
        witnessesEveryWrite = needed;
    }

    /** A repair writes whole sectors, and so over anything else that a bad one hides. */
    public void beforeRepairOf(Segment segment) throws IOException {
        if (segment.equals(catalog.tail().segment())) hiddenEnd.giveUp();
    }

    /** The repair may have made a new file, if the old one had been deleted. */
    public void reopenTail() {
        tailWasRepaired.set(true);
    }

    public void refuseFurtherWrites(IOException cause) {
        failure = cause;
    }

    public long pendingNanos() {
        long since = busySinceNanos;
        return since == IDLE ? 0 : Math.max(1, System.nanoTime() - since);
    }

    public boolean awaitsRoom() {
        return awaitsRoom;
    }

    public void failWhenFull() {
        failsWhenFull = true;
    }

    @Override
    public void close() throws IOException {
        if (closing) return;
        closing = true;
        synchronized (this) {
            try (mark;
                    tail) {
                if (failure != null) return;
                catalog.awaitOffsetIndex();
                mark.settle(true);
                catalog.segmentDigests.touch();
                catalog.segmentDigests.save(catalog::tip);
            }
        }
    }

    private List<LogRecord> toRecords(List<LogEntry> entries) {
        Fingerprint last = catalog.tip();
        long synced = last.index();
        List<LogRecord> records = new ArrayList<>(entries.size());
        for (LogEntry entry : entries) {
            check(entry.index() == last.index() + 1, "entry %d does not follow %d", entry.index(), last.index());
            LogRecord record = LogRecord.following(last, entry, synced);
            records.add(record);
            last = record.header().fingerprint();
        }
        return records;
    }

    private void writeAndSync(List<LogRecord> records) throws IOException {
        // Torn, such a write would look like records beyond damage. A binding mark says that there are none.
        boolean imitatesAHeader = imitatesAHeader(records);
        if (imitatesAHeader) settleMark(true);
        long offset = tail.endOffset();
        onceThereIsRoom(() -> tail.write(records));
        tail.sync();
        if (!tail.isAt(tailPath())) putTailBack();
        for (LogRecord record : records) {
            catalog.tail().put(record.header(), offset, record.batch());
            offset += record.header().recordBytes();
        }
        Fingerprint last = records.getLast().header().fingerprint();

        catalog.unlinked.digests.append(records);
        for (boolean again = false; !mark.raiseTo(last); again = true) awaitRoom(again);
        // Only after the records' own sync: a mark that reached the disk first would make a tear look like damage.
        boolean witnesses = imitatesAHeader || witnessesEveryWrite.getAsBoolean();
        if (witnesses || mark.isBinding()) settleMark(witnesses);
        catalog.advanceTo(last);
    }

    /** Another program has deleted or replaced it. What was synced to it would go with this process, and may be the only copy. */
    private void putTailBack() throws IOException {
        Path draft = tailPath().resolveSibling("active.new");
        onceThereIsRoom(() -> tail.copyTo(draft));
        tail.switchTo(draft, tail.endOffset());
        tail.cutAtEnd();
        Disk.rename(draft, tailPath());
        Disk.syncDirectory(catalog.directory);
        catalog.files.forget(catalog.tail().segment());
        LOG.warn("{} was deleted or replaced while it was being written, and has been put back.", tailPath());
    }

    private boolean imitatesAHeader(List<LogRecord> records) {
        long lastIndex = catalog.tip().index();
        return records.stream().anyMatch(record -> RecordHeader.mayBeImitatedIn(record.payload(), lastIndex));
    }

    private void settleMark(boolean binds) throws IOException {
        for (boolean again = false; !mark.settle(binds); again = true) awaitRoom(again);
    }

    private boolean isSegmentFull(long bytes, long plainBytes, Fingerprint last) {
        return options.isFull(catalog.tail().segment(), bytes, last) || plainBytes >= options.mostPlainBytes();
    }

    private void startSegment() throws IOException {
        Segment next = Segment.after(catalog.tip());
        // So the mark is never found within a finished segment, which tells this log's end from a stray file beyond it.
        for (boolean again = false; !mark.settle(); again = true) awaitRoom(again);
        catalog.finishTail();
        onceThereIsRoom(() -> tail.switchTo(next.file(catalog.directory), 0));
        Disk.syncDirectory(catalog.directory);
        catalog.startTail(next);
        tailIsClosed = false;
    }

    /** Works from the back and syncs each step, so that a crash at any point leaves a prefix of the log. */
    private void truncate(long index, boolean setAside) throws IOException {
        catalog.awaitOffsetIndex();
        Path directory = catalog.directory;
        RecordHeader last = index == catalog.start().index() ? null : reader.header(index, LogReader.Proof.IF_POSSIBLE);
        Segment keep = catalog.ofIndex(index).segment();
        SegmentTable table = catalog.tableInMemory(keep);
        if (table == null || !table.isProven())
            table = SegmentScan.through(index, directory, keep, null, catalog.unlinked.forOneScan(), _ -> {}, _ -> {})
                    .table();
        long endOffset = last == null ? 0 : table.entry(index) + last.recordBytes();
        check(last == null || table.entry(index) != Offsets.UNKNOWN, "the last entry to keep has just been read");

        onceThereIsRoom(() -> SegmentRewrite.decompress(directory, keep));

        var quarantine = new Quarantine(directory);
        if (setAside) new DataLossMarker(directory).write(catalog.tip().index());
        Fingerprint tip = last == null ? catalog.start() : last.fingerprint();
        mark.lowerTo(tip);
        catalog.unlinked.dropAfter(index);
        catalog.retreatTo(tip);
        for (Segment segment : catalog.segments().reversed()) {
            Files.deleteIfExists(segment.offsetIndex(directory));
            if (segment.equals(keep)) break;
            if (setAside && Files.exists(segment.file(directory))) quarantine.move(segment.file(directory));
            Files.deleteIfExists(segment.file(directory));
            Disk.syncDirectory(directory);
            catalog.files.forget(segment);
        }
        if (setAside) quarantine.copy(keep.file(directory), endOffset, Long.MAX_VALUE);
        tail.switchTo(keep.file(directory), endOffset);
        Disk.syncDirectory(directory);
        tail.cutAtEnd();
        tailIsClosed = false;
        table.truncateAfter(index);
        catalog.endWith(table);
        catalog.files.forget(keep);
    }

    /** Never used for a sync: after one has failed, nobody knows what the disk holds. */
    private void onceThereIsRoom(Disk.Action write) throws IOException {
        for (boolean again = false; !Disk.unlessFull(write); again = true) awaitRoom(again);
    }

    private void awaitRoom(boolean again) throws IOException {
        // The disk has answered, so it does not hang.
        busySinceNanos = System.nanoTime();
        awaitsRoom = true;
        reserve.ranOut();
        if (closing) throw new IOException("the log was closed while it waited for disk space");
        // The first attempt had the reserve in its way.
        if (again && failsWhenFull)
            throw new IOException(
                    "the disk or quota of " + catalog.directory + " is full. Make room, and run this again");
        if (again) LockSupport.parkNanos(FULL_DISK_RETRY_NANOS);
    }

    private void guarded(Disk.Action action) {
        if (failure != null) throw new UncheckedIOException("an earlier write to the log failed", failure);
        busySinceNanos = System.nanoTime();
        try {
            hiddenEnd.giveUp();
            action.run();
        } catch (IOException e) {
            failure = e;
            throw new UncheckedIOException("cannot write the log in " + catalog.directory, e);
        } finally {
            busySinceNanos = IDLE;
            awaitsRoom = false;
        }
    }

    private Path tailPath() {
        return catalog.tail().segment().file(catalog.directory);
    }
}

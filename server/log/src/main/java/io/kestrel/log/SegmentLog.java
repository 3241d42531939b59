package io.kestrel.log;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.EventBlock;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.compress.ZstdFrames;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.PendingReads;
import io.kestrel.log.io.SampledTimer;
import io.kestrel.log.read.BatchCursor;
import io.kestrel.log.read.DroppedLogException;
import io.kestrel.log.read.LogReader;
import io.kestrel.log.read.SequentialReadDetector;
import io.kestrel.log.repair.LogRepair;
import io.kestrel.log.repair.RecoveryResult;
import io.kestrel.log.repair.RedoRecord;
import io.kestrel.log.repair.TailRecovery;
import io.kestrel.log.segment.DamageList;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentRewrite;
import io.kestrel.log.write.DataLossMarker;
import io.kestrel.log.write.DiskReserve;
import io.kestrel.log.write.HiddenEnd;
import io.kestrel.log.write.KnownCommit;
import io.kestrel.log.write.LogWriter;
import io.kestrel.log.write.SyncMark;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft log and the event store in one: segment files that are written once and kept for good. Finished ones
 * may be {@linkplain SegmentCompressor compressed}, which no caller notices. A read replica may {@linkplain LogPrefix drop}
 * the oldest, and reads of those then wait for the network.
 *
 * <p>One thread writes, any number read, and reads see only what has been synced. Damage is a {@link
 * DamagedLogException}, and is never returned as data. Asking beyond the end is a {@code NoSuchElementException}. An
 * {@link UncheckedIOException} from a write is fatal: the log takes no further one.
 */
public final class SegmentLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);
    private static final long UPKEEP_MILLIS = 250;
    private static final int MOST_READERS_IN_ORDER = 16;

    private final SegmentCatalog catalog;
    private final DamageList damage = new DamageList();
    private final SequentialReadDetector sequentialReads;
    private final LogReader reader;
    private final LogWriter writer;
    private final LogRepair repair;
    private final LogAnchor anchor;
    private final LogPrefix prefix;
    private final SegmentCompressor compressor;
    private final DiskReserve reserve;
    private final SyncMark mark;
    private final HiddenEnd hiddenEnd;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final CompletableFuture<Throwable> backgroundFailure = new CompletableFuture<>();
    private final Thread upkeep;
    private volatile RecoveryResult recovery;

    private SegmentLog(Path directory, LogOptions options, SyncMark mark) throws IOException {
        this.mark = mark;
        SegmentRewrite.deleteDrafts(directory);
        new RedoRecord(directory).finishAnyBegun();
        var tail = new TailRecovery(directory, options.origin());
        reserve = new DiskReserve(directory, options);
        recovery = tail.carryOut(mark, reserve);
        hiddenEnd = new HiddenEnd(directory, mark, reserve, tail.lossMayPass() ? tail.tip : null);
        reserve.check();

        if (tail.hasHoles) damage.add(tail.table.segment());
        damage.noteBreak(tail.brokenAtIndex);
        int readersInOrder = Math.clamp(options.openFiles() / 8, 1, MOST_READERS_IN_ORDER);
        catalog = new SegmentCatalog(
                directory,
                Math.max(2, options.openFiles() - readersInOrder),
                tail.start,
                tail.segments,
                tail.table,
                tail.tip);

        sequentialReads = new SequentialReadDetector(catalog, readersInOrder);
        reader = new LogReader(catalog, sequentialReads, damage, options.origin());
        reader.digestResolver.confirmTheFile();
        anchor = new LogAnchor(catalog, reader);
        writer = new LogWriter(catalog, reader, options, mark, reserve, hiddenEnd, tail.endOffset, tail.leavesItsEnd);
        prefix = new LogPrefix(catalog, reader, writer, damage, options.origin());
        repair = new LogRepair(catalog, reader, writer, damage, options);

        compressor = new SegmentCompressor(catalog, reader, damage, repair);
        upkeep = Thread.ofPlatform().daemon().name("log-upkeep").unstarted(this::keepUpUntilClosed);
    }

    /** Opens or creates the log. Only its last segment is read. */
    public static SegmentLog open(Path directory, LogOptions options) {
        // Now, since a disk that has filled up may have no room for it when the first block is read.
        ZstdFrames.loadLibrary();
        SegmentLog log = openUnwatched(directory, options);
        log.upkeep.start();
        return log;
    }

    /** Starts no thread, so that a simulation decides the order of every file operation. */
    static SegmentLog openUnwatched(Path directory, LogOptions options) {
        try {
            Disk.createDirectory(directory);
            var mark = new SyncMark(directory);
            try {
                return new SegmentLog(directory, options, mark);
            } catch (IOException | RuntimeException e) {
                mark.close();
                throw e;
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the log in " + directory, e);
        }
    }

    /** A loss is reported after every restart, until {@link #forgetLoss}, unless {@link #lossMayPass}. */
    public RecoveryResult recovery() {
        return recovery;
    }

    public LogAnchor anchor() {
        return anchor;
    }

    /** Whether the only loss is an end that cannot be read. If it can at the next start, and nothing was written, there is none. */
    public boolean lossMayPass() {
        return hiddenEnd.mayComeBack();
    }

    /** Call once the loss has been made good, or has been recorded elsewhere. */
    public void forgetLoss() {
        try {
            hiddenEnd.forget();
            new DataLossMarker(catalog.directory).clear();
            recovery = new RecoveryResult(0, recovery.tornBytes());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write in " + catalog.directory, e);
        }
    }

    /**
     * While {@code needed} says so, an append syncs twice, and then no damage to it can pass for an unfinished write. That
     * is for a log whose appends are acknowledged to anyone.
     */
    public void witnessEveryWriteWhile(BooleanSupplier needed) {
        writer.witnessEveryWriteWhile(needed);
    }

    /** For an entry that is synced. It is stored with the next append, by {@link #settleMark}, or within a quarter of a second. */
    public void noteCommit(KnownCommit commit) {
        mark.noteCommit(commit);
    }

    /** The last that was noted, by this process or an earlier one. */
    public KnownCommit knownCommit() {
        return mark.commit();
    }

    /** Blocks until the last commit that was noted would survive a power loss, unless the disk is full. */
    public void settleMark() {
        try {
            mark.settle();
        } catch (IOException e) {
            writer.refuseFurtherWrites(e);
            throw new UncheckedIOException("cannot write the log in " + catalog.directory, e);
        }
    }

    /** Returns once the entries are synced. On a full disk it waits for room, or for {@link #close}. */
    public void append(List<LogEntry> entries) {
        writer.append(entries);
    }

    /** Drops entries that were never committed. */
    public void truncateAfter(long index) {
        writer.truncateAfter(index, false);
    }

    /** The same, for entries that count as lost. The caller has a copy. */
    public void giveUpAfter(long index) {
        new DataLossMarker(catalog.directory).write(lastIndex());
        truncateAfter(index);
    }

    /** Drops entries that may have been acknowledged: their bytes are kept aside, and they count as a loss. If that entry is from before the {@link #start}, the log begins again at its origin. */
    public void setAsideAfter(long index) {
        if (index >= lastIndex()) return;
        writer.truncateAfter(Math.max(index, start().index()), true);
        if (index < start().index()) prefix.restartAfter(fingerprintAt(0));
        damage.forgetBreakAfter(index);

        recovery = new RecoveryResult(new DataLossMarker(catalog.directory).read(), recovery.tornBytes());
    }

    /** The entry before the first on this disk. For a whole log that is the origin, with index 0. */
    public Fingerprint start() {
        return catalog.start();
    }

    /** Whether reading that event may wait for the network. */
    public boolean isDropped(long position) {
        Fingerprint start = start();
        return position <= start.chain().position() && position > 0 && start.index() > 0;
    }

    private boolean isEntryDropped(long index) {
        return index <= start().index() && index > 0;
    }

    public LogPrefix prefix() {
        return prefix;
    }

    /** Of each write of entries, with its syncs. */
    public SampledTimer syncTimes() {
        return writer.syncTimes();
    }

    /** The last synced entry, or 0. */
    public long lastIndex() {
        return catalog.tip().index();
    }

    /** 0 if there is no such entry. Near the tail this touches no file. */
    public long termAt(long index) {
        return index > 0 && index < start().index() ? fingerprintAt(index).term() : reader.term(index);
    }

    /** Whether {@link #termAt} would read no file. */
    public boolean hasTermInMemory(long index) {
        return reader.hasTermInMemory(index);
    }

    public LogEntry entry(long index) {
        try {
            if (!isEntryDropped(index))
                return reader.recordInOrder(index, LogReader.Proof.IF_POSSIBLE).entry();
        } catch (DroppedLogException _) {
            // It was dropped just now.
        }
        return droppedEntry(index);
    }

    /** Null if it holds a batch that is larger than {@code mostBytes}. That can be read with {@link #piece}. */
    public @Nullable LogEntry entry(long index, long mostBytes) {
        try {
            if (!isEntryDropped(index))
                return reader.recordInOrder(index, LogReader.Proof.IF_POSSIBLE, mostBytes)
                        .map(LogRecord::entry)
                        .orElse(null);
        } catch (DroppedLogException _) {
            // It was dropped just now.
        }
        LogEntry entry = droppedEntry(index);
        return entry.kind() == LogEntry.Kind.BATCH && entry.payload().length > mostBytes ? null : entry;
    }

    /** Only the piece at offset 0 finds damage, so whoever joins them must check the batch's hash. */
    public EntryPiece piece(long index, int offset, int mostBytes) {
        try {
            if (!isEntryDropped(index)) return reader.piece(index, LogReader.Proof.IF_POSSIBLE, offset, mostBytes);
        } catch (DroppedLogException _) {
            // It was dropped just now.
        }
        return EntryPiece.of(droppedEntry(index), offset, mostBytes);
    }

    private LogEntry droppedEntry(long index) {
        return prefix.entries().stretchOf(index).record(index).entry();
    }

    /** Like {@link #entry}, but only if its segment is known to be this log's. For what is to be kept elsewhere. */
    public LogEntry provenEntry(long index) {
        return reader.recordInOrder(index, LogReader.Proof.REQUIRED).entry();
    }

    /** The chain after that entry; the origin for index 0. */
    public ChainHead chainAt(long index) {
        return fingerprintAt(index).chain();
    }

    public Fingerprint fingerprintAt(long index) {
        try {
            if (index <= 0 || index >= start().index()) return reader.fingerprint(index);
        } catch (DroppedLogException _) {
            // It was dropped just now.
        }
        return prefix.entries().fingerprintAt(index);
    }

    /** The chain after the last synced entry, committed or not. */
    public ChainHead head() {
        return catalog.tip().chain();
    }

    /** One small read, and one more for its offset if the segment is old. */
    public StoredEvent event(long position) {
        return blockAt(position).event(position);
    }

    /** The plain events around {@code position}, for the same cost. */
    public EventBlock blockAt(long position) {
        try {
            if (!isDropped(position)) return reader.blockAt(position);
        } catch (DroppedLogException _) {
            // It was dropped just now.
        }
        return prefix.entries().batchAt(position).blockAt(position);
    }

    /** The same, or null if that might mean waiting for the disk. */
    public @Nullable EventBlock cachedBlockAt(long position) {
        return reader.cachedBlockAt(position);
    }

    /** The chained batch that holds {@code position}. */
    public Batch batchAt(long position) {
        return Objects.requireNonNull(batchAt(position, Long.MAX_VALUE));
    }

    /** The same, or null if it is larger than {@code mostBytes} once unpacked. Its events can still be read one by one. */
    public @Nullable Batch batchAt(long position, long mostBytes) {
        try {
            if (!isDropped(position))
                return reader.recordHolding(position, mostBytes)
                        .map(LogRecord::batch)
                        .filter(batch -> batch.plainBytes() <= mostBytes)
                        .orElse(null);
        } catch (DroppedLogException _) {
            // It was dropped just now.
        }
        Batch batch = prefix.entries().batchAt(position);
        return batch.plainBytes() <= mostBytes ? batch : null;
    }

    /** Starts with the first batch that ends beyond {@code head}. If that is a head of this log, the batch follows it. */
    public BatchCursor batchesAfter(ChainHead head) {
        return new BatchCursor(catalog, reader, prefix.entries(), head);
    }

    /** The first few segments that hold an entry after {@code afterIndex}, take no more, and end by {@code throughIndex}. */
    public List<FinishedSegment> finishedSegments(long afterIndex, long throughIndex, int most) {
        List<FinishedSegment> found = new ArrayList<>();
        for (SegmentCatalog.Span span = catalog.ofIndex(afterIndex + 1);
                found.size() < most && span.next() instanceof Segment next && next.firstIndex() - 1 <= throughIndex;
                span = catalog.ofIndex(next.firstIndex())) {
            found.add(new FinishedSegment(
                    fingerprintAt(span.segment().firstIndex() - 1), fingerprintAt(next.firstIndex() - 1)));
        }
        return found;
    }

    /** What a {@link SegmentOutline} of these entries has for its digest, if it is of this log. */
    public byte[] outlineDigest(List<Long> indexes) {
        return SegmentOutline.digestOf(reader, indexes);
    }

    public LogRepair repair() {
        return repair;
    }

    public SegmentCompressor compressor() {
        return compressor;
    }

    /** Completes if a write or sync on the log's own thread fails. That is as fatal as a failed append. */
    public CompletionStage<Throwable> backgroundFailure() {
        return backgroundFailure;
    }

    /** For a command. From now on a write that finds no room fails, as do all after it, where a node's would wait. */
    public void failWhenFull() {
        writer.failWhenFull();
    }

    /** False while the disk is full or nearly so. Cheap enough to ask for every append. */
    public boolean hasRoom() {
        return reserve.hasRoom();
    }

    /** How long the write in progress has taken since it began, or last found the disk full; 0 if there is none. */
    public long pendingWriteNanos() {
        return writer.pendingNanos();
    }

    /** Whether the write in progress has found the disk full. */
    public boolean awaitsRoom() {
        return writer.awaitsRoom();
    }

    public PendingReads pendingReads() {
        return catalog.files.pendingReads;
    }

    @Override
    public void close() {
        closed.countDown();
        compressor.close();
        try (var _ = catalog.files;
                sequentialReads;
                writer) {
            if (upkeep.isAlive()) upkeep.join();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close the log in " + catalog.directory, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** What the log's own thread does a few times a second. */
    void keepUp() throws IOException {
        try {
            catalog.requireNoFailedWrite();
            reserve.check();
            mark.settle();
            catalog.syncOffsetIndexes();
            catalog.uncacheOldSegments();
            catalog.segmentDigests.save(catalog::tip);
        } catch (IOException e) {
            writer.refuseFurtherWrites(e);
            backgroundFailure.complete(new UncheckedIOException("cannot write the log in " + catalog.directory, e));
            throw e;
        }
    }

    private void keepUpUntilClosed() {
        try {
            while (!closed.await(UPKEEP_MILLIS, TimeUnit.MILLISECONDS)) keepUp();
        } catch (IOException e) {
            LOG.error("The log in {} takes no more writes: {}", catalog.directory, e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}

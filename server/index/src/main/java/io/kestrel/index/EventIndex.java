package io.kestrel.index;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexHead;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.SyncedLog;
import io.kestrel.index.derived.DerivedStructure;
import io.kestrel.index.derived.Upkeep;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.flush.FileRewriter;
import io.kestrel.index.flush.Flusher;
import io.kestrel.index.flush.MemtableWriter;
import io.kestrel.index.keys.KeyFilter;
import io.kestrel.index.memtable.BatchNames;
import io.kestrel.index.memtable.MemtableList;
import io.kestrel.index.query.LayeredView;
import io.kestrel.index.query.WalkedBalances;
import io.kestrel.index.rocks.BackgroundAuditFiles;
import io.kestrel.index.rocks.CheckedMark;
import io.kestrel.index.rocks.IndexFolder;
import io.kestrel.index.rocks.IndexScrubber;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.OutdatedFiles;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.index.tags.TagSummaries;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.PendingReads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds events by tag and type, and appends by idempotency key. One thread adds the log's batches in order; any number
 * ask questions through a {@link #view()}.
 *
 * <p>Recent events are indexed in memory, and reach the files a memtable at a time. After a crash the index opens at an
 * earlier {@link #head()}, and the caller adds the rest again from the log.
 */
public final class EventIndex implements AutoCloseable {
    /** Added to the numbers of the filter's files, which keeps them apart from the others'. */
    private static final long KEY_FILTER_FILES = 1L << 62;

    /** About what an event takes in the files. */
    private static final int BYTES_PER_EVENT = 32;

    private final IndexStore database;
    private final KeyFilter keyFilter;
    private final IndexFiles files;
    private final TagSummaries summaries;
    private final TypeCodes typeCodes;
    private final MemtableList memory;
    private final Flusher flusher;
    private final BackgroundAuditFiles auditFiles;
    private final List<DerivedStructure> derived;
    private final List<Upkeep> upkeeps = new CopyOnWriteArrayList<>();
    private final long originPosition;
    private final long cacheBytes;
    private final DigestMarks digestMarks = new DigestMarks();
    private final WalkedBalances walkedBalances = new WalkedBalances();
    private final CompletableFuture<UncheckedIOException> failure = new CompletableFuture<>();
    private final AtomicBoolean closed = new AtomicBoolean();
    private volatile boolean checked;
    private volatile @Nullable FileRewriter rewriter;

    private EventIndex(IndexStore database, IndexOptions options, SyncedLog log, ChainHead origin) {
        this.database = database;
        this.files = new IndexFiles(database, options);
        this.originPosition = origin.position();
        this.cacheBytes = options.cacheBytes();
        IndexCheckpoint stored = files.checkpoint();
        var empty = new IndexCheckpoint(origin, 0, 0);
        IndexCheckpoint checkpoint = Objects.requireNonNullElse(stored, empty);
        this.typeCodes = files.typeCodes(checkpoint.typeCodesAssigned());
        OptionalLong digest = stored == null
                ? OptionalLong.of(0)
                : database.get(ContentDigest.key(), value -> ContentDigest.decode(value, stored.head()));
        var flushed = new IndexHead(checkpoint.head(), checkpoint.closedKeys(), files.rules(), digest);
        this.memory = new MemtableList(options, checkpoint, flushed, typeCodes, this::requireWritable);
        if (files.rulesNeedStoringAgain()) memory.storeRulesAgain();
        this.summaries = new TagSummaries(database, files, options, empty, checkpoint);
        this.keyFilter = new KeyFilter(database, options, checkpoint);
        this.derived = List.of(keyFilter, summaries);
        this.flusher = new Flusher(
                database,
                files,
                memory,
                new MemtableWriter(database, files, summaries::countFlushed, typeCodes, options),
                derived,
                options,
                log,
                origin,
                failure);
        this.auditFiles = new BackgroundAuditFiles(database, flusher::stopIfTheDiskHasFailed);
        keyFilter.open();
    }

    /**
     * Opens the index in a folder, or makes an empty one.
     *
     * @param log the files never go beyond it, so after a crash they hold no batch that the log lacks
     * @throws DamagedIndexException if the folder is damaged or has another format
     */
    public static EventIndex open(Path folder, IndexOptions options, SyncedLog log) {
        return open(folder, options, log, ChainHead.EMPTY);
    }

    /** For a log that does not begin at position 1: {@code origin} is the head that its first batch follows. */
    public static EventIndex open(Path folder, IndexOptions options, SyncedLog log, ChainHead origin) {
        IndexFolder.prepare(folder);
        var store = RocksStore.inUse(folder, options);
        EventIndex index = openWithoutFlushing(store, options, log, origin);
        try {
            index.checked = CheckedMark.isIn(folder);
            if (index.files.checkpoint() == null) index.markChecked();
            if (!index.checked) {
                index.summaries.dropUnlessWhole();
                index.auditFiles.unpin();
            }
        } catch (RuntimeException e) {
            index.close(false);
            throw e;
        }
        // A sweep moves postings, so an audit could not be resumed after it.
        index.flusher.haveSweepsWait(!index.checked);
        index.flusher.start();
        for (DerivedStructure structure : index.derived)
            index.upkeeps.add(Upkeep.start(
                    "index-upkeep", structure, store, index::isUpkeepRoutine, index.flusher::stopIfTheDiskHasFailed));
        var _ = index.failure.thenRun(() -> index.upkeeps.forEach(Upkeep::stop));
        var rewriter = new FileRewriter(new OutdatedFiles(store), index.flusher::stopIfTheDiskHasFailed);
        index.rewriter = rewriter;
        var _ = index.failure.thenRun(rewriter::stop);
        var _ = index.failure.thenRun(store::stopMerging);
        rewriter.start();
        return index;
    }

    /** Until then look-ups cost more, so the upkeep saves more processor time than it takes. */
    private boolean isUpkeepRoutine() {
        return keyFilter.isWarm() && summaries.isUpkeepRoutine();
    }

    /** Leaves it to the caller to drive the {@link #flusher()}, as a simulation does. */
    static EventIndex openWithoutFlushing(Path folder, IndexOptions options, SyncedLog log, ChainHead origin) {
        IndexFolder.prepare(folder);
        return openWithoutFlushing(RocksStore.inUse(folder, options), options, log, origin);
    }

    public static EventIndex openWithoutFlushing(
            IndexStore database, IndexOptions options, SyncedLog log, ChainHead origin) {
        try {
            return new EventIndex(database, options, log, origin);
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    /** Moves a closed index to {@code FOLDER.damaged}, in place of any earlier one, so that the next open starts empty. */
    public static void setAside(Path folder) {
        IndexFolder.setAside(folder);
    }

    /** @throws DamagedIndexException if this file of a checkpoint is a table, and fails its checksums */
    public static void requireSoundFile(Path file) {
        IndexScrubber.requireSound(file);
    }

    /** Deletes a closed index, so that the next open starts empty. A crash half way leaves no half index. */
    public static void destroy(Path folder) {
        IndexFolder.destroy(folder);
    }

    /** Puts a copy that has passed the {@link ContentCheck} in place of a closed index. */
    public static void replace(Path folder, Path copy) {
        IndexFolder.replace(folder, copy);
    }

    /**
     * Makes a new folder that another node can copy, and returns the head that it ends at.
     *
     * @return null, with no folder made, if a flush got in between, or the files end within a batch
     */
    public @Nullable ChainHead checkpointTo(Path target) throws IOException {
        IndexCheckpoint before = files.checkpoint();
        if (before == null || before.begun() != null) return null;
        try {
            database.checkpointTo(target);
        } catch (UncheckedIOException e) {
            flusher.stopIfTheDiskHasFailed(e);
            throw e;
        }
        if (before.equals(files.checkpoint())) return before.head();
        Disk.deleteTree(target);
        return null;
    }

    /**
     * The {@link ContentDigest} of the log through an earlier head. It comes from the batches, and owes nothing to what
     * the files hold.
     *
     * @param following gives the log's batches after that head, in order
     * @return empty if this index has not passed through that head, has no digest, or has forgotten a change of the rules since
     */
    public OptionalLong digestAt(ChainHead earlier, Supplier<@Nullable Batch> following) {
        return digestBackFrom(DigestMarks.Mark.of(memory.end()), earlier, following);
    }

    /** The same, from as few of those batches as it can. */
    public OptionalLong quickDigestAt(ChainHead earlier, Supplier<@Nullable Batch> following) {
        return digestBackFrom(digestMarks.after(earlier, memory.end()), earlier, following);
    }

    private OptionalLong digestBackFrom(DigestMarks.Mark end, ChainHead earlier, Supplier<@Nullable Batch> following) {
        if (end.digest().isEmpty()) return end.digest();
        long digest = end.digest().getAsLong();
        BatchNames names = BatchNames.ofIndexed(typeCodes);
        ChainHead reached = earlier;
        while (reached.isBefore(end.chain())) {
            Batch batch = following.get();
            if (batch == null || !reached.accepts(batch)) return OptionalLong.empty();
            OptionalLong ofRules = changesRules(batch) ? memory.digestOfRuleChange(batch.head()) : OptionalLong.of(0);
            if (ofRules.isEmpty()) return ofRules;
            digest -= names.digestOf(batch) + ofRules.getAsLong();
            reached = batch.head();
        }
        return reached.equals(end.chain()) ? OptionalLong.of(digest) : OptionalLong.empty();
    }

    private static boolean changesRules(Batch batch) {
        var found = new AtomicBoolean();
        batch.forEachControlRecord(record -> {
            if (record instanceof ControlRecord.RuleAdded || record instanceof ControlRecord.RuleRemoved)
                found.set(true);
        });
        return found.get();
    }

    /** The end of the last batch added. Just after opening, the end of what the files hold. */
    public ChainHead head() {
        return memory.head();
    }

    /** The end of the last batch that the index holds any of. An index belongs only to a log that has this head. */
    public ChainHead furthestHead() {
        return memory.furthestHead();
    }

    /**
     * Adds the batch that follows {@link #head()}. Blocks while memory is full of events that cannot be flushed yet,
     * because the log has not synced them or the disk is slow or full. {@link #close()} ends that wait.
     */
    public void add(Batch batch) {
        for (boolean done = false; !done; ) done = addSlice(batch);
    }

    /**
     * One step of {@link #add}: as much of the batch as fits in a memtable. No view sees any of it before the last step.
     *
     * @return whether that was the last. If not, the same batch must be given again.
     */
    public boolean addSlice(Batch batch) {
        boolean wasLast = memory.addSlice(batch);
        digestMarks.onBatch(memory.end());
        return wasLast;
    }

    /** @param phase from 0 up to 1. Nodes with different ones flush at different times. */
    public void staggerBy(DoubleSupplier phase) {
        memory.staggerBy(phase);
    }

    /** Completes if a write or sync fails. Nothing more is written then, and batches and questions are refused. */
    public CompletionStage<UncheckedIOException> failure() {
        return failure;
    }

    private void requireWritable() {
        database.requireSound();
        if (failure.isDone()) throw failure.join();
    }

    /** False while {@link #addSlice} would block. */
    public boolean hasRoom() {
        return memory.hasRoom();
    }

    /** Blocks until the index has done the upkeep that it would do, more slowly, in its next quiet hours. */
    public void settle() {
        flusher.settle();
        keyFilter.settle();
        summaries.settle();
    }

    /** Whether appends cost it several reads of the disk, since it is larger than its cache and lacks its filter of keys or its summaries. */
    public boolean isCold() {
        return !(keyFilter.isWarm() && summaries.isWarm())
                && flushedThrough() - originPosition > cacheBytes / BYTES_PER_EVENT;
    }

    /** The index as of its present head. */
    public IndexView view() {
        IndexHead end = memory.end();
        // The summaries have their own copy of the origin.
        long checksum = LayeredView.checksumOf(end, summaries.originPosition());
        return new LayeredView(
                end, originPosition, memory, files, keyFilter, summaries, typeCodes, walkedBalances, checksum);
    }

    /** The position through which the files reach: what a restart would not have to replay. */
    public long flushedThrough() {
        return memory.layers().flushedThrough();
    }

    /** How many look-ups have gone to the files, for questions and for flushes, since the index was opened. */
    public long fileReads() {
        return files.reads() + summaries.reads();
    }

    /** The damage that a question, a flush or a check has met, if any has. From then on every question throws. */
    public @Nullable DamagedIndexException damage() {
        return database.damage();
    }

    /**
     * Reads every file from the disk and checks its checksums. After each file, {@code throttle} is told its size in
     * bytes; it may sleep to pace the work, or throw to end it.
     *
     * @throws DamagedIndexException if one is wrong
     */
    public void verify(LongConsumer throttle) {
        for (long file : verifyFileList()) throttle.accept(verifyFile(file));
    }

    /** The first step of {@link #verify}: checks the list of files, and returns their numbers, oldest first. */
    public List<Long> verifyFileList() {
        return Stream.concat(
                        database.verifyFileList().stream(),
                        keyFilter.fileNumbers().stream().map(number -> KEY_FILTER_FILES + number))
                .toList();
    }

    /** A further step of {@link #verify}. Returns the bytes read, which are none if the file has been compacted away. */
    public long verifyFile(long number) {
        if (number >= KEY_FILTER_FILES) return keyFilter.scrub(number - KEY_FILTER_FILES);
        return database.verifyFile(number);
    }

    /** False if a start has found files that this release had not checked, and they have had no audit since. */
    public boolean isChecked() {
        return checked;
    }

    /** For files that have passed an audit. */
    public void markChecked() {
        if (!checked) CheckedMark.putIn(database.folder());
        checked = true;
        flusher.haveSweepsWait(false);
    }

    /** Begins to read all that the files hold, to hold it against the log. Null if they hold nothing. */
    public @Nullable ContentScan scanContents() {
        return scanContents(_ -> false);
    }

    /** @param isTheLogsFault is told by how much the index misses the log's digest, if it does, and may excuse that */
    public @Nullable ContentScan scanContents(LongPredicate isTheLogsFault) {
        return scanContents(database, isTheLogsFault);
    }

    /** @param tables the index's own, or those that its {@link #auditFiles} have pinned */
    public @Nullable ContentScan scanContents(IndexStore tables, LongPredicate isTheLogsFault) {
        ContentScan scan = ContentScan.of(database, tables, isTheLogsFault);
        if (scan != null) scan.showNamesTo(keyFilter::requireHeld);
        return scan;
    }

    /**
     * Checks the index against a batch of the log that it has already been given: each of the batch's keys, tags and
     * types must lead to exactly the right positions in it. This takes a look-up for each, so sample the log.
     *
     * @throws DamagedIndexException if they disagree
     */
    public void verifyAgainst(Batch batch) {
        IndexView view = view();
        check(
                batch.lastPosition() <= view.head(),
                "position %d is not indexed yet: the head is %d",
                batch.lastPosition(),
                view.head());
        String disagreement = BatchCheck.disagreement(batch, view);
        if (disagreement != null)
            throw database.remember(new DamagedIndexException(
                    "the index disagrees with the log's " + batch + " about " + disagreement));
    }

    /** Flushes what the log has synced, and closes the files. Questions under way finish or throw. */
    public PendingReads pendingReads() {
        return database.pendingReads();
    }

    @Override
    public void close() {
        close(true);
    }

    void close(boolean flush) {
        if (!closed.compareAndSet(false, true)) return;
        try {
            if (rewriter instanceof FileRewriter running) running.stop();
            auditFiles.close();
            memory.close();
            upkeeps.forEach(Upkeep::stopAndWait);
            flusher.stop(flush);
        } finally {
            derived.forEach(DerivedStructure::close);
            database.close();
        }
    }

    public TagSummaries summaries() {
        return summaries;
    }

    public BackgroundAuditFiles auditFiles() {
        return auditFiles;
    }

    public KeyFilter keyFilter() {
        return keyFilter;
    }

    public Flusher flusher() {
        return flusher;
    }

    public IndexStore database() {
        return database;
    }
}

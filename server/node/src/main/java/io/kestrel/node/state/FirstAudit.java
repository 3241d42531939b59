package io.kestrel.node.state;

import io.kestrel.index.AuditProgress;
import io.kestrel.index.ContentScan;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.memtable.LogDigest;
import io.kestrel.index.rocks.AuditPlace;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.TableProof;
import io.kestrel.index.tags.TagAudit;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.read.DroppedLogException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audits an index that is not {@linkplain EventIndex#isChecked checked}, before anything is answered from it. The node serves nothing
 * meanwhile, so each stage runs on all its cores, and goes on where it was after a restart. For the indexer's thread.
 *
 * <pre>
 *   TABLES    proves that look-ups reach their entries, and finds where to cut them. A restart repeats it until CONTENTS is over.
 *   CONTENTS  sums the entries, and holds them against the stored digest and the filter of keys
 *   LOG       holds that sum against the log. The stored digest was taken from the batches, so only if there is none, or in a dispute.
 *   TAGS      holds the tag summaries against the postings
 * </pre>
 *
 * A disputed index may be wrong anywhere, so no proof stands in for its look-ups.
 */
final class FirstAudit implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FirstAudit.class);

    /** A thread may hold the largest entry, packed and plain. */
    private static final long HEAP_BYTES_PER_THREAD = 128 << 20;

    /** A place with many rules takes long to write. */
    private static final int WORK_PER_SAVE = 20;

    private enum Phase {
        TABLES,
        CONTENTS,
        LOG,
        TAGS
    }

    record Pace(int threads, long eventsPerPart, int tagPartitionsPerPart, Duration betweenSaves) {
        static Pace ofThisProcess() {
            Runtime runtime = Runtime.getRuntime();
            int threads = Math.clamp(runtime.maxMemory() / HEAP_BYTES_PER_THREAD, 1, runtime.availableProcessors());
            return new Pace(threads, 1 << 16, 8, Duration.ofSeconds(2));
        }
    }

    private final EventIndex index;
    private final AppliedLog applied;
    private final ChainHead origin;
    private final boolean isDisputed;
    private final Pace pace;
    private final AuditPlace place;
    private final AuditProgress progress;
    /** Null if the files hold nothing. */
    private final @Nullable ContentScan contents;

    private final AtomicLong bytesRead = new AtomicLong();
    private final NavigableSet<byte[]> cuts = new TreeSet<>(Arrays::compareUnsigned);
    private boolean tablesAreProved;
    private Phase phase = Phase.TABLES;
    private volatile @Nullable AuditStage stage;
    private TagAudit.@Nullable Ranges summaries;
    private long saveNanos;

    /** The applied log must hold the index's head. */
    FirstAudit(EventIndex index, AppliedLog applied, ChainHead origin, boolean isDisputed, Pace pace) {
        this.index = index;
        this.applied = applied;
        this.origin = origin;
        this.isDisputed = isDisputed;
        this.pace = pace;
        tablesAreProved = !isDisputed;
        saveNanos = System.nanoTime() + pace.betweenSaves.toNanos();
        place = new AuditPlace(
                index.database().folder(), isDisputed ? AuditPlace.Kind.DISPUTED : AuditPlace.Kind.UNCHECKED);
        AuditProgress saved = AuditProgress.decode(place.read(), origin);
        contents = index.scanContents();
        // The same entries end at the same head, whose hash covers all the log before it.
        progress = contents != null && contents.resume(saved.contents) ? saved : new AuditProgress(origin);
        if (contents != null) bytesRead.set(contents.bytesRead());
    }

    /** Of the index and the log. For any thread. */
    long bytesRead() {
        return bytesRead.get();
    }

    /** For an operator, and any thread. */
    String progress() {
        return stage instanceof AuditStage present ? present.progress() : "0% of the tables";
    }

    /**
     * Returns whether it is over. After a {@link DamagedLogException} it can be called again.
     *
     * @throws DamagedIndexException if the index is wrong
     */
    boolean step() {
        try {
            AuditStage present = Objects.requireNonNullElseGet(stage, () -> begin(phase));
            stage = present;
            if (present.isOver()) return endStage(present);
            present.step();
            saveIfDue();
            return false;
        } catch (DamagedLogException damage) {
            if (isDisputed || damage instanceof DroppedLogException) throw damage;
            // Nobody may have a copy, and then no other index could be made either.
            LOG.warn("The index is used without an audit, since the log is damaged: {}", damage.getMessage());
            return true;
        }
    }

    private AuditStage begin(Phase next) {
        return switch (next) {
            case TABLES -> proveTables();
            case CONTENTS -> sumContents();
            case LOG -> sumLog();
            case TAGS -> compareSummaries();
        };
    }

    private boolean endStage(AuditStage over) {
        over.close();
        if (phase == Phase.LOG && contents != null && needsLog(contents)) {
            requireOfTheLog(progress.digested.equals(contents.head()));
            contents.requireDigest(progress.digest.value());
        }
        if (phase == Phase.TAGS) {
            index.markChecked();
            return true;
        }
        Phase next = Phase.values()[phase.ordinal() + 1];
        stage = begin(next);
        phase = next;
        return false;
    }

    private AuditStage stageOf(String subject, int first, int parts, AuditStage.Work work) {
        return new AuditStage(subject, first, parts, pace.threads, bytesRead::addAndGet, work);
    }

    private AuditStage proveTables() {
        List<IndexStore.Prover> tables = contents == null || contents.isOver()
                ? List.of()
                : index.database().tableProofs();
        return stageOf("the tables", 0, tables.size(), (table, onBytesRead) -> {
            // Whoever waits for it looks for any progress.
            TableProof proof = tables.get(table).prove(() -> onBytesRead.accept(1));
            return () -> {
                tablesAreProved &= proof.holds();
                cuts.addAll(proof.cuts());
            };
        });
    }

    private AuditStage sumContents() {
        if (contents == null || !(contents.nextKey() instanceof byte[] next)) return nothingOf("the postings");
        cuts.add(next);
        List<byte[]> starts = new ArrayList<>(cuts);
        boolean proved = tablesAreProved;
        return stageOf("the postings", cuts.headSet(next).size(), starts.size(), (part, onBytesRead) -> {
            ContentScan.Range range = contents.readRange(starts.get(part), after(part, starts), proved, onBytesRead);
            return () -> contents.add(range);
        });
    }

    private static byte @Nullable [] after(int part, List<byte[]> starts) {
        return part + 1 < starts.size() ? starts.get(part + 1) : null;
    }

    private AuditStage nothingOf(String subject) {
        return stageOf(subject, 0, 0, (_, _) -> () -> {});
    }

    private boolean needsLog(ContentScan scanned) {
        return isDisputed || !scanned.hasStoredDigest();
    }

    private AuditStage sumLog() {
        if (contents == null || !needsLog(contents)) return nothingOf("the log");
        ChainHead resumedAt = progress.digested;
        ChainHead end = contents.head();
        int first = partOf(resumedAt);
        int last = partOf(end);
        return stageOf("the log", first, last + 1, (part, onBytesRead) -> {
            ChainHead from = part == first ? resumedAt : startOf(part);
            var sums = new LogDigest.Part(from, contents.typeCodes());
            read(sums, part == last ? end : startOf(part + 1), onBytesRead);
            return () -> {
                requireOfTheLog(progress.digested.equals(from));
                try (var _ = LargeEntryLock.forEntryOf(Long.MAX_VALUE)) {
                    progress.digest.add(sums, before -> next(new AppliedBatches(applied, before), before));
                }
                progress.digested = sums.end();
            };
        });
    }

    private int partOf(ChainHead head) {
        return Math.toIntExact((head.position() - origin.position()) / pace.eventsPerPart);
    }

    /** The end of a batch, so a part within one large batch is empty. */
    private ChainHead startOf(int part) {
        return LargeEntryLock.holding(() ->
                applied.batchAt(origin.position() + part * pace.eventsPerPart).head());
    }

    private void read(LogDigest.Part sums, ChainHead end, LongConsumer onBytesRead) {
        var batches = new AppliedBatches(applied, sums.end());
        while (sums.end().isBefore(end)) {
            onBytesRead.accept(LargeEntryLock.holding(() -> {
                Batch batch = next(batches, sums.end());
                sums.add(batch);
                return batch.plainBytes();
            }));
        }
    }

    private static Batch next(AppliedBatches batches, ChainHead before) {
        Batch batch = batches.next();
        requireOfTheLog(batch != null && before.accepts(batch));
        return Objects.requireNonNull(batch);
    }

    /** That is no verdict on the index. */
    private static void requireOfTheLog(boolean holds) {
        if (!holds) throw new UncheckedIOException(new IOException("the log does not lead to the index's head"));
    }

    private AuditStage compareSummaries() {
        TagAudit.Ranges ranges = index.summaries().auditInRanges();
        summaries = ranges;
        if (progress.nextTag.length == 0 || progress.runs != ranges.fingerprint()) progress.nextTag = TagAudit.first();
        progress.runs = ranges.fingerprint();
        NavigableSet<byte[]> names = ranges.cuts(pace.tagPartitionsPerPart);
        names.add(progress.nextTag);
        List<byte[]> starts = new ArrayList<>(names);
        int first = names.headSet(progress.nextTag).size();
        return stageOf("the tag summaries", first, starts.size(), (part, onBytesRead) -> {
            byte[] to = after(part, starts);
            try (TagAudit audit = ranges.audit(starts.get(part), to)) {
                while (!audit.isOver()) onBytesRead.accept(audit.step());
            }
            return () -> {
                if (to != null) progress.nextTag = to;
            };
        });
    }

    private void saveIfDue() {
        long began = System.nanoTime();
        if (contents == null || began - saveNanos < 0) return;
        progress.contents = contents.place();
        place.write(progress.encode());
        long now = System.nanoTime();
        saveNanos =
                now + (pace.betweenSaves.isZero() ? 0 : pace.betweenSaves.toNanos() + WORK_PER_SAVE * (now - began));
    }

    @Override
    public void close() {
        if (stage instanceof AuditStage present) present.close();
        if (contents != null) contents.close();
        if (summaries != null) summaries.close();
    }
}

package io.kestrel.node.copy;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.raft.AgreedFormat;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.SegmentOutline;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.copy.OtherVoters.Verdict;
import io.kestrel.node.heal.Incidents;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Copies the finished segments that this node lacks from one source, and holds them against the logs of a majority:
 * through the hash chains, and before the entry chain begins also through each segment's {@link SegmentOutline}.
 *
 * <p>The node goes on voting meanwhile, but takes no entries. No commit may wait for that. So several times a second a
 * majority of the <em>other</em> voters must say that it serves, and has committed the copy's last entry. As soon as it does
 * not, entries flow again. The copy ends if one says no, or if answers stay away for long.
 */
final class SegmentCopy {
    private static final long ASK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** Entries flow again by themselves if this thread gets stuck. */
    private static final Duration PAUSE = Duration.ofSeconds(1);
    /** For which a copy that has begun is kept while too few answer in time. Entries flow meanwhile. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Fewer are fetched as entries in about the time that it takes to put files in place. */
    static final int LEAST_SEGMENTS = 8;

    private static final long LEAST_BYTES = 1 << 20;
    /** A segment's offsets are on the heap while it is read, and a small node's heap is sized for small segments. */
    private static final int MOST_TIMES_OWN_SEGMENT = 8;

    /** The log does not grow meanwhile, and would need as much for these entries anyway. The rest is for their offsets. */
    private static final double ROOM_PER_BYTE = 1.125;

    private final NodeConfig config;
    private final SegmentLog log;
    private final Consensus consensus;
    private final Incidents incidents;
    private final CopyAttempt attempt;
    private final SideTask indexCopy;
    private final AtomicInteger format = new AtomicInteger(EntryFormat.OLDEST);

    /** @param indexCopy runs beside every round, since the check of a long index takes as long as the copy of its log */
    SegmentCopy(
            NodeConfig config,
            SegmentLog log,
            Consensus consensus,
            Incidents incidents,
            CopyAttempt attempt,
            SideTask indexCopy) {
        this.config = config;
        this.log = log;
        this.consensus = consensus;
        this.incidents = incidents;
        this.attempt = attempt;
        this.indexCopy = indexCopy;
    }

    /**
     * Null if what is missing is not worth a copy.
     *
     * @param enoughPosition the segments beyond it are left to a later round, if they are worth one
     */
    @Nullable
    VerifiedSegments from(CopySource source, OtherVoters voters, long enoughPosition) throws IOException {
        Fingerprint tip = log.fingerprintAt(log.lastIndex());
        SegmentListing listing = attempt.await(source.listSegmentsAfter(tip));
        if (listing == null || !isWorthCopying(listing)) return null;
        try {
            SegmentListing round = listing.through(enoughPosition, LEAST_SEGMENTS);
            requireBacking(round.last(), voters, 0);
            return copy(source, round, voters);
        } catch (IOException | RuntimeException failure) {
            consensus.pauseFetching(Duration.ZERO);
            throw failure;
        }
    }

    private boolean isWorthCopying(SegmentListing listing) {
        LogOptions own = config.size().log();
        return listing.plainBytes() >= Math.max(LEAST_BYTES, (long) LEAST_SEGMENTS * own.segmentBytes())
                && listing.items().stream().allMatch(item -> canHold(item, own));
    }

    private static boolean canHold(SegmentListing.Item item, LogOptions own) {
        long offsets = item.segment().segment().offsetsThrough(item.segment().last());
        return item.plainBytes() <= (long) MOST_TIMES_OWN_SEGMENT * own.segmentBytes()
                && offsets <= (long) MOST_TIMES_OWN_SEGMENT * own.mostOffsets();
    }

    private VerifiedSegments copy(CopySource source, SegmentListing listing, OtherVoters voters) throws IOException {
        FileCopier copier = attempt.begin(
                "the log of " + source.id(),
                source.filesIn(SegmentListing.FOLDER),
                listing.items().stream().map(SegmentListing.Item::file).toList(),
                ROOM_PER_BYTE);
        long startNanos = System.nanoTime();
        indexCopy.start();
        List<LogEntry> controlEntries = new ArrayList<>();
        // Closing the pool waits for its threads, so none outlives this attempt.
        try (ExecutorService pool = Executors.newFixedThreadPool(
                2 * config.size().index().threads(),
                Thread.ofPlatform().name("kestrel-segment-copy-", 1).daemon().factory())) {
            try {
                var copies = listing.items().stream()
                        .map(item -> CompletableFuture.supplyAsync(() -> copyOne(copier, item, source, voters), pool))
                        .toList();
                long askedNanos = System.nanoTime();
                for (var copy : copies) {
                    for (; !copy.isDone(); LockSupport.parkNanos(POLL_NANOS)) {
                        if (System.nanoTime() - askedNanos < ASK_EVERY_NANOS) continue;
                        requireBacking(listing.last(), voters);
                        askedNanos = System.nanoTime();
                    }
                    controlEntries.addAll(attempt.await(copy));
                }
            } catch (RuntimeException failure) {
                consensus.pauseFetching(Duration.ZERO);
                attempt.cancel(failure);
                throw failure;
            }
        }
        Disk.syncDirectory(attempt.staging());
        // A restart would interrupt the copy of the index. So that gets as long again as the segments took.
        long deadline = 2 * System.nanoTime() - startNanos;
        for (; indexCopy.needsItsOwner() && System.nanoTime() - deadline < 0; LockSupport.parkNanos(ASK_EVERY_NANOS))
            requireBacking(listing.last(), voters);
        indexCopy.close();
        // The node stops counting for a moment while the files are put in place, so the others must not need it.
        requireBacking(listing.last(), voters);
        return new VerifiedSegments(
                attempt.staging(),
                listing.items().stream().map(SegmentListing.Item::segment).toList(),
                controlEntries,
                format.get());
    }

    /** Returns its entries that are no batches. */
    private List<LogEntry> copyOne(FileCopier copier, SegmentListing.Item item, CopySource source, OtherVoters voters) {
        try {
            attempt.requireWanted();
            copier.copy(item.file());
            List<LogEntry> controlEntries = new ArrayList<>();
            var outline = new SegmentOutline.Builder();
            boolean intact = item.segment().verifyIn(attempt.staging(), record -> {
                attempt.requireWanted();
                attempt.rest();
                outline.add(record);
                LogEntry entry = record.entry();
                format.accumulateAndGet(AgreedFormat.of(entry), Math::max);
                if (entry.kind() != LogEntry.Kind.BATCH) controlEntries.add(entry);
            });
            if (!intact) throw reject(item, source, "is damaged");
            try (var file = SegmentFile.open(item.segment().segment().file(attempt.staging()))) {
                if (file.isCompressed()) format.accumulateAndGet(EntryFormat.COMPRESSED_SEGMENTS, Math::max);
            }
            // The links lead to its last entry, and from there to the one that a majority backs.
            if (item.segment().before().isLinked()) return controlEntries;
            return switch (attempt.await(voters.judge(outline.build()))) {
                case CONFIRMED -> controlEntries;
                case CONTRADICTED ->
                    throw reject(item, source, "differs from another voter's log in a membership, a barrier or a term");
                case TOO_FEW_ANSWERS -> throw new CopyFailedException("too few voters could confirm a segment");
            };
        } catch (IOException e) {
            // The files are awaited in order, so this failure might never be asked for.
            if (Disk.hasFailed(e)) attempt.cancel(e);
            throw new UncheckedIOException(e);
        }
    }

    private CopyFailedException reject(SegmentListing.Item item, CopySource source, String fault) throws IOException {
        Files.delete(attempt.staging().resolve(item.file().name()));
        incidents.report("The segment %s that was copied from %s %s, and is not used."
                .formatted(item.file().name(), source.id(), fault));
        return new CopyFailedException("a segment failed the check");
    }

    private void requireBacking(Fingerprint last, OtherVoters voters) {
        requireBacking(last, voters, PATIENCE_NANOS);
    }

    /** A late yes may no longer be true. So the question is put again, and is not given more time. */
    private void requireBacking(Fingerprint last, OtherVoters voters, long patienceNanos) {
        long deadline = System.nanoTime() + patienceNanos;
        for (Verdict verdict; (verdict = attempt.await(voters.backingOf(last))) != Verdict.CONFIRMED; ) {
            if (verdict == Verdict.CONTRADICTED || System.nanoTime() - deadline >= 0)
                throw new CopyFailedException("too few other voters say that they serve, and have committed its end");
            consensus.pauseFetching(Duration.ZERO);
            LockSupport.parkNanos(ASK_EVERY_NANOS);
        }
        consensus.pauseFetching(PAUSE);
    }
}

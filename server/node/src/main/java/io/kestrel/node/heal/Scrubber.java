package io.kestrel.node.heal;

import io.kestrel.consensus.Consensus;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexClosedException;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.repair.LogRepair;
import io.kestrel.log.segment.SegmentScan;
import io.kestrel.node.heal.AuditBudget.Share;
import io.kestrel.node.heal.ScrubBookmark.Place;
import io.kestrel.node.state.Indexer;
import io.kestrel.node.work.ReadThrottle;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rereads all of the data folder, so that damage is found even if nobody asks for what it hit. Others repair it. */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    private final SegmentLog log;
    private final Consensus consensus;
    private final Indexer indexer;

    private final Incidents incidents;
    private final KnownMismatches mismatches;
    /** It goes on beside the passes in the background, and may last several of them. */
    private final IndexAudit audit;

    private final AuditBudget auditBudget = new AuditBudget(System::nanoTime);

    Scrubber(SegmentLog log, Consensus consensus, Indexer indexer, Incidents incidents) {

        this.log = log;
        this.consensus = consensus;
        this.indexer = indexer;
        this.incidents = incidents;
        mismatches = new KnownMismatches(incidents);
        audit = new IndexAudit(log, consensus::durableIndex, mismatches, IndexAudit.Saving.USUAL);
    }

    /** For any thread. Null unless the audit in the background is under way. */
    @Nullable
    String auditProgress() {
        return audit.doing();
    }

    /** One pass over every checksum. Returns what it found wrong. */
    List<String> pass(ReadThrottle throttle) {
        return pass(throttle, throttle, Optional.empty(), _ -> {});
    }

    /** The same, from where an unfinished one had got to, and with an audit of the index beside it. */
    void pass(ReadThrottle throttle, ScrubBookmark bookmark, BooleanSupplier isRush) {
        audit.repeat();
        pass(throttle, new SegmentScan.Routine(throttle), bookmark.take(), place -> {
            bookmark.reached(place);
            throttle.excluding(() ->
                    checkSoundIndex(open -> auditForAWhile(open, isRush.getAsBoolean(), throttle), new ArrayList<>()));
        });
    }

    private void auditForAWhile(EventIndex index, boolean isRush, ReadThrottle throttle) {
        Share forNewFiles = isRush ? Share.IN_A_RUSH : Share.USUAL;
        auditBudget.spend(
                audit.hasPassedAllOf(index) ? Share.FOR_A_REPEAT : forNewFiles,
                () -> audit.advance(index, _ -> throttle.requireWanted()));
    }

    /** Holds the index against the whole log, adding to {@code found}. Returns false if something got in the way. */
    boolean auditIndex(ReadThrottle throttle, List<String> found) {
        try (var afresh = new IndexAudit(log, consensus::durableIndex, mismatches, null)) {
            return checkSoundIndex(
                    open -> {
                        while (afresh.advance(open, throttle)) {}
                    },
                    found);
        }
    }

    private boolean checkSoundIndex(Consumer<EventIndex> check, List<String> found) {
        EventIndex index = indexer.index();
        if (index == null || index.damage() != null) return true;
        return checkIndex(index, check, found);
    }

    private List<String> pass(
            ReadThrottle throttle, LongConsumer onLogRead, Optional<Place> start, Consumer<Place> afterEachFile) {
        List<String> found = new ArrayList<>(consensus.mendFiles());
        log.repair().mendSegmentDigests().ifPresent(found::add);
        log.anchor().mend().ifPresent(found::add);
        found.addAll(log.prefix().scrub(throttle));
        found.forEach(incidents::report);
        long lastIndex = log.lastIndex();
        // Starting anywhere, a node that restarts too often to keep a bookmark still covers it all.
        long anywhere = 1 + ThreadLocalRandom.current().nextLong(Math.max(1, lastIndex));
        var order = new ScrubOrder(start.map(Place::entry).orElse(anywhere), lastIndex);
        EventIndex index = listIndex(null, order, start, found);
        while (!order.isOver()) {
            long before = throttle.bytes();
            Place place = order.place();
            if (order.isIndexNext()) {
                if (index != null && index.damage() == null)
                    checkIndex(index, open -> throttle.accept(open.verifyFile(place.indexFile())), found);
                order.onIndexFile(throttle.bytes() - before);
            } else {
                LogRepair.Scrubbed segment = scrubSegment(place.entry(), onLogRead, found);
                order.onSegment(segment.firstIndex(), segment.lastIndex(), throttle.bytes() - before, log.lastIndex());
            }
            afterEachFile.accept(order.place());
            index = listIndex(index, order, start, found);
        }
        incidents.scrubPasses.incrementAndGet();
        incidents.scrubbedBytes.addAndGet(throttle.bytes());
        return found;
    }

    /** An index may be opened, or replaced, in the middle of a pass. Returns the one whose files the order now has. */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable EventIndex listIndex(
            @Nullable EventIndex listed, ScrubOrder order, Optional<Place> start, List<String> found) {
        EventIndex index = indexer.index();
        if (index == listed) return listed;
        List<Long> files = new ArrayList<>();
        checkIndex(index, open -> files.addAll(open.verifyFileList()), found);
        long anywhere =
                files.isEmpty() ? 0 : files.get(ThreadLocalRandom.current().nextInt(files.size()));
        order.setIndexFiles(files, start.map(Place::indexFile).orElse(anywhere));
        return index;
    }

    private LogRepair.Scrubbed scrubSegment(long index, LongConsumer onLogRead, List<String> found) {

        LogRepair.Scrubbed segment = log.repair().scrub(index, onLogRead);
        if (segment.damagedHeader()) {
            found.add("the header of the compressed segment that starts at entry %d was damaged"
                    .formatted(segment.firstIndex()));
            incidents.report(
                    "A compressed segment is being rewritten, since " + found.getLast() + ". Check this node's disk.");
        }
        if (segment.damagedEntries() > 0) {
            found.add("%d entries between %d and %d were damaged or missing"
                    .formatted(segment.damagedEntries(), segment.firstIndex(), segment.lastIndex()));
        } else if (segment.lastIndex() >= segment.firstIndex()) {

            long sample = ThreadLocalRandom.current().nextLong(segment.firstIndex(), segment.lastIndex() + 1);
            checkIndex(indexer.index(), open -> compareWithLog(open, sample), found);
        }
        return segment;
    }

    /** Only the index's files are compared: they hold nothing but batches that are both committed and on this disk. */
    private void compareWithLog(EventIndex index, long entry) {
        long flushed = index.flushedThrough();
        log.repair().readableFingerprint(entry).map(Fingerprint::chain).ifPresent(chain -> {
            if (chain.position() > flushed
                    || chain.position() <= log.start().chain().position()) return;
            // The comparison would hold a large one for seconds. The audit covers it all the same.
            if (log.batchAt(chain.position(), LargeEntryLock.SMALL_ENTRY_BYTES) instanceof Batch batch)
                index.verifyAgainst(batch);
        });
    }

    /** Returns false if the check came to no verdict. */
    private boolean checkIndex(@Nullable EventIndex index, Consumer<EventIndex> check, List<String> found) {
        try {
            if (index == null) return true;
            check.accept(index);
            for (String damage : index.summaries().takeReports()) {
                found.add("a file of tag summaries was damaged: " + damage);
                incidents.report("A file of tag summaries was damaged, and they are being built again: " + damage);
            }
        } catch (DamagedIndexException damage) {
            found.add("the index was damaged: " + damage.getMessage());
            incidents.report("The index is damaged, and is being rebuilt from the log: " + damage.getMessage());
            indexer.rebuild(String.valueOf(damage.getMessage()));
        } catch (IndexClosedException | DamagedLogException | UncheckedIOException notNow) {
            LOG.debug("The index could not be checked in this pass", notNow);
            return false;
        }
        return true;
    }
}

package io.kestrel.node.heal;

import io.kestrel.consensus.Consensus;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexClosedException;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.repair.LogRepair;
import io.kestrel.node.state.Indexer;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rereads all of the data folder, so that damage is found even if nobody asks for what it hit. Others repair it. */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    private final SegmentLog log;
    private final Consensus consensus;
    private final Indexer indexer;
    private final Incidents incidents;

    Scrubber(SegmentLog log, Consensus consensus, Indexer indexer, Incidents incidents) {
        this.log = log;
        this.consensus = consensus;
        this.indexer = indexer;
        this.incidents = incidents;
    }

    /** One pass over everything. Returns what it found wrong. */
    List<String> pass(ReadThrottle throttle) {
        List<String> found = new ArrayList<>(consensus.mendFiles());
        log.repair().mendSegmentDigests().ifPresent(found::add);
        found.forEach(incidents::report);
        long lastIndex = log.lastIndex();
        // A pass over terabytes takes days. Starting anywhere, a node that restarts more often still covers it all.
        long start = 1 + ThreadLocalRandom.current().nextLong(Math.max(1, lastIndex));
        LogRepair.Scrubbed first = scrubSegment(start, throttle, found);
        scrubSegments(first.lastIndex() + 1, lastIndex, throttle, found);
        scrubSegments(1, first.firstIndex() - 1, throttle, found);
        checkIndex(index -> index.verify(throttle), found);
        incidents.scrubPasses.incrementAndGet();
        incidents.scrubbedBytes.addAndGet(throttle.bytes());
        return found;
    }

    private void scrubSegments(long from, long through, ReadThrottle throttle, List<String> found) {
        for (long index = from; index <= Math.min(through, log.lastIndex()); ) {
            index = scrubSegment(index, throttle, found).lastIndex() + 1;
        }
    }

    private LogRepair.Scrubbed scrubSegment(long index, ReadThrottle throttle, List<String> found) {
        LogRepair.Scrubbed segment = log.repair().scrub(index, throttle);
        if (segment.damagedEntries() > 0) {
            found.add("%d entries between %d and %d were damaged or missing"
                    .formatted(segment.damagedEntries(), segment.firstIndex(), segment.lastIndex()));
        } else if (segment.lastIndex() >= segment.firstIndex()) {
            long sample = ThreadLocalRandom.current().nextLong(segment.firstIndex(), segment.lastIndex() + 1);
            checkIndex(open -> compareWithLog(open, sample), found);
        }
        return segment;
    }

    /** Only the index's files are compared: they hold nothing but batches that are both committed and on this disk. */
    private void compareWithLog(EventIndex index, long entry) {
        long flushed = index.flushedThrough();
        log.repair().readableFingerprint(entry).map(Fingerprint::chain).ifPresent(chain -> {
            if (chain.position() > flushed || chain.position() == log.chainAt(0).position()) return;
            index.verifyAgainst(log.batchAt(chain.position()));
        });
    }

    private void checkIndex(Consumer<EventIndex> check, List<String> found) {
        try {
            if (indexer.index() instanceof EventIndex index) check.accept(index);
        } catch (DamagedIndexException damage) {
            found.add("the index was damaged: " + damage.getMessage());
            incidents.report("The index is damaged, and is being rebuilt from the log: " + damage.getMessage());
            indexer.rebuild(String.valueOf(damage.getMessage()));
        } catch (IndexClosedException | DamagedLogException | UncheckedIOException notNow) {
            LOG.debug("The index could not be checked in this pass", notNow);
        }
    }
}

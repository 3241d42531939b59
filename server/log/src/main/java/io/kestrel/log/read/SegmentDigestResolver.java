package io.kestrel.log.read;

import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.segment.DamageList;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentDigests;
import java.util.ArrayDeque;
import java.util.Deque;

/** Works out {@link SegmentDigests} that are not known, from the nearest later segment that is known to be this log's. */
public final class SegmentDigestResolver {
    /** The file lags by a quarter of a second. One that is further off than this is left to the first read that needs it. */
    private static final int MOST_STEPS_AT_START = 8;

    private final SegmentCatalog catalog;
    private final LogReader reader;
    private final DamageList damage;

    SegmentDigestResolver(SegmentCatalog catalog, LogReader reader, DamageList damage) {
        this.catalog = catalog;
        this.reader = reader;
        this.damage = damage;
    }

    public void confirmTheFile() {
        long next = catalog.tail().segment().firstIndex();
        for (int steps = 0;
                steps < MOST_STEPS_AT_START
                        && next > catalog.start().index() + 1
                        && catalog.segmentDigests.awaitConfirmation();
                steps++) {
            SegmentCatalog.Span span = catalog.ofIndex(next - 1);
            if (!reach(span)) {
                checkAnchor();
                return;
            }
            next = span.segment().firstIndex();
        }
    }

    private void checkAnchor() {
        long index = catalog.segmentDigests.anchorIndex();
        if (damage.brokenAtIndex() != 0 || index < 1 || index > catalog.tip().index()) return;
        try {
            catalog.segmentDigests.confirmByAnchor(
                    reader.header(index, LogReader.Proof.REQUIRED).fingerprint());
        } catch (DamagedLogException beingRepaired) {
            // The walk goes on once that is done.
        }
    }

    /** Returns whether the segment is the last or has its digest now. If not, what is in the way has been reported. */
    public boolean reach(SegmentCatalog.Span span) {
        if (catalog.isSegmentDigestKnown(span)) return true;
        catalog.rewriting.lock();
        try {
            Deque<Segment> later = new ArrayDeque<>();
            for (SegmentCatalog.Span at = span;
                    !catalog.isSegmentDigestKnown(at) && at.next() instanceof Segment next; ) {
                later.push(next);
                at = catalog.ofIndex(next.firstIndex());
            }
            while (!catalog.isSegmentDigestKnown(span) && later.poll() instanceof Segment next) {
                if (!resolvePrevious(next)) return false;
            }
            return true;
        } finally {
            catalog.rewriting.unlock();
        }
    }

    private boolean resolvePrevious(Segment next) {
        long index = next.firstIndex() - 1;
        if (catalog.segmentDigests.at(index) != null) return true;
        long segmentDigest;
        try {
            segmentDigest = reader.segmentDigestBefore(next.firstIndex());
        } catch (DamagedLogException beingRepaired) {
            return false;
        }
        if (catalog.segmentDigests.confirm(index, segmentDigest)) return true;
        if (endsOtherwise(index, segmentDigest)) {
            // One word against another: only the other replicas can say which side is ours.
            damage.noteBreak(next.firstIndex());
            return false;
        }
        catalog.segmentDigests.add(index, segmentDigest);
        return true;
    }

    /** By the batches' chain. Where only the links differ, the earlier entry is the one that has changed. */
    private boolean endsOtherwise(long index, long segmentDigest) {
        try {
            ChainHead own = reader.header(index, LogReader.Proof.NONE).chain();
            ChainHash link = reader.header(index + 1, LogReader.Proof.REQUIRED).previousLink();
            return SegmentDigests.of(own.position(), own.hash(), link) != segmentDigest;
        } catch (DamagedLogException beingRepaired) {
            return false;
        }
    }
}

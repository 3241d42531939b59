package io.kestrel.node.state;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.log.SegmentLog;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Ancestor.TermEnd;
import io.kestrel.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The terms with which a client proves that a vouch has kept all that it saw. See {@link Ancestor#allowsAppender}. */
public final class AppliedTerms {
    private static final Logger LOG = LoggerFactory.getLogger(AppliedTerms.class);

    private final SegmentLog log;
    private final LongSupplier durableIndex;
    private final Map<Fork, List<TermEnd>> kept = new ConcurrentHashMap<>();
    private final AtomicLong heard = new AtomicLong();
    private volatile long latest;

    AppliedTerms(SegmentLog log, LongSupplier durableIndex) {
        this.log = log;
        this.durableIndex = durableIndex;
        this.latest = log.termAt(durableIndex.getAsLong());
    }

    /** It comes first, so that no answer has a position of the batch and an earlier term. */
    public void aboutToApply(long term) {
        latest = term;
    }

    /** The leader's answers to forwarded appends may have positions that this node has yet to apply, and come with its term. */
    public void heardOf(long committedTerm) {
        heard.accumulateAndGet(committedTerm, Math::max);
    }

    /** The term of a committed entry at or after every position that this node has handed out. */
    public long latest() {
        return Math.max(latest, heard.get());
    }

    /** Until then the disk may hold a deposed leader's entries there, and {@link #ancestorsOf} would stop sound clients. */
    public boolean hasOnDisk(Lineage lineage) {
        return lineage.forks().stream()
                .map(own -> unproved(lineage.forkFrom(own.parent())))
                .allMatch(whole -> whole == null || hasOnDisk(whole));
    }

    public List<Ancestor> ancestorsOf(Lineage lineage) {
        return lineage.ancestors().stream()
                .map(ancestor -> unproved(lineage.forkFrom(ancestor.history())) instanceof Fork whole
                        ? ancestor.withTerms(keptBy(whole))
                        : ancestor)
                .toList();
    }

    private static @Nullable Fork unproved(@Nullable Fork whole) {
        return whole != null && whole.cause() == Ancestor.Cause.VOUCH && endOf(whole) > whole.sharedThrough()
                ? whole
                : null;
    }

    private static long endOf(Fork whole) {
        var head = whole.head();
        return head == null ? 0 : head.position();
    }

    private boolean hasOnDisk(Fork whole) {
        return durableIndex.getAsLong() >= whole.base().index();
    }

    /** A term that is left out, since its entries are dropped or damaged, only stops a client. */
    private List<TermEnd> keptBy(Fork whole) {
        if (kept.get(whole) instanceof List<TermEnd> known) return known;
        List<TermEnd> ends = new ArrayList<>(List.of(new TermEnd(whole.base().term(), Position.of(endOf(whole)))));
        if (!hasOnDisk(whole)) return ends;
        try {
            for (long index = endOfTheTermBefore(whole.base().index()); index > 0; index = endOfTheTermBefore(index)) {
                long position = log.chainAt(index).position();
                if (position <= whole.sharedThrough()) break;
                ends.add(new TermEnd(log.termAt(index), Position.of(position)));
            }
            kept.put(whole, ends);
        } catch (RuntimeException unreadable) {
            LOG.debug("The terms before a fork point cannot be read, and a status is served without them.", unreadable);
        }
        return ends;
    }

    /** 0 if this node holds no entry of an earlier term. */
    private long endOfTheTermBefore(long index) {
        long earlier = log.start().index();
        if (index <= earlier) return 0;
        long term = log.termAt(index);
        if (log.termAt(earlier) == term) return 0;
        for (long later = index; later - earlier > 1; ) {
            long middle = (earlier + later) >>> 1;
            if (log.termAt(middle) < term) earlier = middle;
            else later = middle;
        }
        return earlier;
    }
}

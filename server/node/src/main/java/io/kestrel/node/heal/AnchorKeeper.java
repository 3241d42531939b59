package io.kestrel.node.heal;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.UnlinkedOutline;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.work.Loop;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the entries from before the entry chain began under that chain's protection.
 *
 * <ol>
 *   <li>Each node reads them, in the background, into an {@link UnlinkedOutline}.
 *   <li>The leader commits the digest of an outline that a majority of the voters has: the <i>anchor</i>.
 *   <li>A node that finds the anchor in its log gives the log the outline that fits it, its own or else a voter's. An entry that
 *       differs from that is damage like any other.
 * </ol>
 *
 * An anchor speaks only of committed entries, so it is true before it has committed itself. One thread runs the turns.
 */
final class AnchorKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(AnchorKeeper.class);
    private static final String NOTE = "anchor";
    private static final long SOON_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long ROUTINE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** It reads for so long, and then rests for {@link #SOON_NANOS}. */
    private static final long WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** @param end the first linked entry, which stands for all that the outline describes */
    private record Own(UnlinkedOutline outline, Fingerprint end) {}

    private final SegmentLog log;
    private final Consensus consensus;
    private final RepairPeers voters;
    private final Incidents incidents;
    private final Resync resync;

    /** Where the entry chain begins. If that entry is replaced, all that is below begins again. */
    private @Nullable Fingerprint firstLinked;

    private UnlinkedOutline.Builder unfinished = new UnlinkedOutline.Builder();
    private volatile @Nullable Own own;
    private @Nullable Fingerprint searchedThrough;
    private @Nullable LogEntry anchor;
    private CompletableFuture<?> proposal = CompletableFuture.completedFuture(null);
    private long restNanos = SOON_NANOS;
    private volatile @Nullable String problem;

    AnchorKeeper(SegmentLog log, Consensus consensus, RepairPeers voters, Incidents incidents, Resync resync) {
        this.log = log;
        this.consensus = consensus;
        this.voters = voters;
        this.incidents = incidents;
        this.resync = resync;
    }

    /** For another node. Null until all of the entries have been read, and from the moment that one of them is replaced. */
    @Nullable
    UnlinkedOutline outline() {
        if (log.anchor().outline() instanceof UnlinkedOutline anchored) return anchored;
        if (!(own instanceof Own(UnlinkedOutline outline, Fingerprint end))) return null;
        return log.repair().readableFingerprint(end.index()).equals(Optional.of(end)) ? outline : null;
    }

    /** Null unless something is known to be wrong. */
    @Nullable
    String problem() {
        return problem;
    }

    long turn() {
        // The outline is made from the first entry on, which a small replica lacks.
        if (log.anchor().outline() != null || log.start().index() > 0) return ROUTINE_NANOS;
        try {
            return step(System.nanoTime() + WORK_NANOS);
        } catch (DamagedLogException | NoSuchElementException | UncheckedIOException notNow) {
            if (Disk.hasFailed(notNow)) throw notNow;
            LOG.debug("The log cannot be anchored yet", notNow);
            return backOff();
        }
    }

    private long step(long deadlineNanos) {
        if (!holds(firstLinked) && !begin()) return SOON_NANOS;
        if (!(readOutline(deadlineNanos) instanceof UnlinkedOutline outline) || !search(outline, deadlineNanos))
            return SOON_NANOS;
        if (anchor instanceof LogEntry found) return adopt(found, outline);
        long term = consensus.term();
        if (consensus.role() != NodeStatus.Role.LEADER
                || consensus.durableIndex() <= outline.lastIndex()
                || !proposal.isDone()) return SOON_NANOS;
        return propose(term, outline);
    }

    private boolean begin() {
        own = null;
        anchor = null;
        searchedThrough = null;
        unfinished = new UnlinkedOutline.Builder();
        long index = log.anchor().firstLinkedIndex();
        firstLinked = index <= 1 ? null : log.fingerprintAt(index);
        return firstLinked != null;
    }

    private @Nullable UnlinkedOutline readOutline(long deadlineNanos) {
        if (own instanceof Own finished) return finished.outline;
        if (!(firstLinked instanceof Fingerprint end)) return null;
        while (unfinished.nextIndex() < end.index()) {
            log.anchor().addNextTo(unfinished);
            if (System.nanoTime() - deadlineNanos > 0) return null;
        }
        if (!holds(end)) return null;
        UnlinkedOutline outline = unfinished.build();
        own = new Own(outline, end);
        return outline;
    }

    /** Returns whether it has come to the anchor, or to where the log ended at the call. */
    private boolean search(UnlinkedOutline outline, long deadlineNanos) {
        if (!holds(searchedThrough)) {
            searchedThrough = log.fingerprintAt(outline.lastIndex());
            anchor = null;
        }
        long last = log.lastIndex();
        while (anchor == null && searchedThrough instanceof Fingerprint reached && reached.index() < last) {
            Fingerprint next = log.fingerprintAt(reached.index() + 1);
            if (log.anchor().barrierAt(next.index()) instanceof LogEntry barrier && digestIn(barrier) != null)
                anchor = barrier;
            searchedThrough = next;
            if (System.nanoTime() - deadlineNanos > 0) return false;
        }
        return true;
    }

    private long propose(long term, UnlinkedOutline outline) {
        RepairPeers.Roll roll = voters.roll();
        Collection<UnlinkedOutline> heard = voters.askOutlines(others -> ofAMajority(roll, outline, others) != null);
        if (ofAMajority(roll, outline, heard) instanceof String digest) {
            proposal = consensus.note(term, NOTE, digest);
            return SOON_NANOS;
        }
        if (heard.stream()
                .anyMatch(other -> other.lastIndex() == outline.lastIndex()
                        && !other.digest().equals(outline.digest())))
            report(outline, "no majority says which is right. Start the other voters");
        return backOff();
    }

    /** A voter whose chain begins elsewhere has yet to give that entry up. */
    private static @Nullable String ofAMajority(
            RepairPeers.Roll roll, UnlinkedOutline own, Collection<UnlinkedOutline> others) {
        List<UnlinkedOutline> all = new ArrayList<>(others);
        if (roll.includesSelf()) all.add(own);
        return all.stream()
                .filter(outline -> outline.lastIndex() == own.lastIndex())
                .collect(Collectors.groupingBy(UnlinkedOutline::digest, Collectors.counting()))
                .entrySet()
                .stream()
                .filter(digest -> digest.getValue() > roll.size() / 2)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    private long adopt(LogEntry found, UnlinkedOutline outline) {
        UnlinkedOutline right = fitting(found, List.of(outline));
        if (right == null) right = fitting(found, voters.askOutlines(heard -> fitting(found, heard) != null));
        if (right == null) {
            report(
                    outline,
                    "this node's are not those that were anchored. Start the other voters, or restore a backup");
            return backOff();
        }
        long index = outline.firstBeyondRepairBy(right).orElse(0);
        if (index > 0) {
            incidents.report(
                    "Entry %d is not the one that was anchored. This node's log is set aside from there, and fetched again. Check this node's disk."
                            .formatted(index));
            resync.refetchAfter(index - 1);
            return Loop.UNTIL_SIGNALLED;
        }
        log.anchor().anchor(found, right);
        problem = null;
        firstLinked = null;
        // Reading them reports their segments for repair.
        right.differencesFrom(outline).forEach(log.repair()::readableFingerprint);
        return SOON_NANOS;
    }

    private static @Nullable UnlinkedOutline fitting(LogEntry anchor, Collection<UnlinkedOutline> outlines) {
        return outlines.stream()
                .filter(outline -> outline.digest().equals(digestIn(anchor)))
                .findFirst()
                .orElse(null);
    }

    private static @Nullable String digestIn(LogEntry barrier) {
        return Barrier.parse(barrier.payload()).notes().get(NOTE);
    }

    private void report(UnlinkedOutline outline, String why) {
        String text = "the entries up to %d differ between nodes in a term, a membership or a barrier, and %s"
                .formatted(outline.lastIndex(), why);
        problem = text;
        incidents.report("The log is not anchored, since " + text + ".");
    }

    private boolean holds(@Nullable Fingerprint entry) {
        return entry != null
                && entry.index() <= log.lastIndex()
                && log.fingerprintAt(entry.index()).equals(entry);
    }

    private long backOff() {
        restNanos = Math.min(2 * restNanos, ROUTINE_NANOS);
        return restNanos;
    }
}

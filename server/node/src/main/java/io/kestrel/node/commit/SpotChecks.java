package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.index.api.IndexView;
import io.kestrel.model.Member;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.Findings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the leader takes a front's word. It does only for a voter, and only for findings as of a head in this epoch's own
 * chain. It also resolves a sample again first: a hundred a second from each front, so at a low rate every one.
 *
 * <p>If the two differ, either index may be wrong. That append is refused, and both indexes are {@linkplain IndexDisputes disputed}. The
 * audits may find nothing, so the front is also fenced: this node takes no findings from it until one of the two has restarted, or has
 * another index.
 */
final class SpotChecks {
    private static final Logger LOG = LoggerFactory.getLogger(SpotChecks.class);
    private static final long EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int MOST_IN_A_BURST = 32;
    /** Commits must not wait for this node's index. If that stays behind the front's, a sample is resolved like a local append. */
    private static final Duration LONGEST_WAIT_FOR_INDEX = Duration.ofMillis(250);

    private final Map<String, Trust> fronts = new ConcurrentHashMap<>();
    private final LongAdder adopted = new LongAdder();
    private final LongAdder checked = new LongAdder();
    private final LongAdder unplaced = new LongAdder();

    private final Consensus consensus;
    private final Supplier<@Nullable Epoch> currentEpoch;
    private final IndexedLog indexed;
    private final FairPool pool;
    private final Consumer<Member> dispute;

    SpotChecks(
            Consensus consensus,
            Supplier<@Nullable Epoch> currentEpoch,
            IndexedLog indexed,
            FairPool pool,
            Consumer<Member> dispute) {
        this.consensus = consensus;
        this.currentEpoch = currentEpoch;
        this.indexed = indexed;
        this.pool = pool;
        this.dispute = dispute;
    }

    /** Null if that node's findings count for nothing. */
    @Nullable
    Trust trustIn(String front, long itsIndex) {
        Trust trust = fronts.compute(front, (_, known) -> {
            if (known != null && known.isOf(itsIndex)) return known;
            return voterNamed(front).map(voter -> new Trust(voter, itsIndex)).orElse(null);
        });
        return trust == null || trust.isFenced ? null : trust;
    }

    private Optional<Member> voterNamed(String id) {
        return consensus.members().stream()
                .filter(voter -> voter.id().equals(id))
                .findAny();
    }

    List<String> fenced() {
        return consensus.members().stream()
                .map(Member::id)
                .filter(id -> fronts.get(id) instanceof Trust trust && trust.isFenced && trust.isOf(trust.itsIndex))
                .toList();
    }

    Map<String, Object> details() {
        return Map.of(
                "adopted", adopted.sum(), "checked", checked.sum(), "unplaced", unplaced.sum(), "fenced", fenced());
    }

    /** In one index of one front, as compared with one of this node's. */
    final class Trust {
        private final Member front;
        private final long itsIndex;
        private final int ownIndex = indexed.replacements();

        private long dueNanos = System.nanoTime() - MOST_IN_A_BURST * EVERY_NANOS;
        private volatile boolean isFenced;

        private Trust(Member front, long itsIndex) {
            this.front = front;
            this.itsIndex = itsIndex;
        }

        /** Passes the append on, with the front's findings if they may be used. It does not block. */
        void adopt(PendingAppend pending, Forwarded.Resolved found, Consumer<PendingAppend> onward) {
            Epoch.Head head = currentEpoch.get() instanceof Epoch epoch ? epoch.headAt(found.head()) : null;
            if (head == null || isFenced || !pending.isSmall() || !hasRoomForBalances(pending, head)) {
                unplaced.increment();
                pending.takeTurn(pool, onward);
            } else if (isDue()) {

                // A copy, since the rest of its bundle is not charged for while it waits.
                byte[] counts = new byte[found.counts().remaining()];
                found.counts().get(counts);
                check(pending, head, counts, onward);
            } else {
                take(pending, head, found.counts(), onward);
            }
        }

        private void check(PendingAppend pending, Epoch.Head head, byte[] counts, Consumer<PendingAppend> onward) {
            indexed.reach(
                            head.position(),
                            pending.caller.forAtMost(LONGEST_WAIT_FOR_INDEX).deadlineNanos())
                    .handle((view, behind) -> {
                        pending.takeTurn(
                                pool, behind == null ? _ -> compare(pending, view, head, counts, onward) : onward);
                        return pending;
                    });
        }

        private void compare(
                PendingAppend pending, IndexView view, Epoch.Head head, byte[] counts, Consumer<PendingAppend> onward) {
            checked.increment();
            if (voterNamed(front.id()).isEmpty()) fronts.remove(front.id());

            Findings own = new Findings(pending.group).advance(new IndexHistory(view, head.position()), head.rules());
            if (own.canBeHandedOn() && Arrays.equals(own.countsToBytes(), counts))
                take(pending, head, ByteBuffer.wrap(counts), onward);
            else if (own.canBeHandedOn() || own.hadKeyUsedBy(head.position())) fence(pending, head);
            else onward.accept(pending);
        }

        private void take(PendingAppend pending, Epoch.Head head, ByteBuffer counts, Consumer<PendingAppend> onward) {
            try {
                pending.adopt(counts, head);
            } catch (RuntimeException _) {
                // It counted under other rules than the log has there.
                fence(pending, head);
                return;
            }
            adopted.increment();
            onward.accept(pending);
        }

        private void fence(PendingAppend pending, Epoch.Head head) {
            boolean isNews = !isFenced;
            isFenced = true;
            if (isNews) dispute.accept(front);
            pending.giveUp(Unavailable.indexesDiffer());
            if (!isNews) return;

            LOG.error(
                    "The index of {} differs from this node's, as of position {}. Neither answers until it has passed an audit.",
                    front.id(),
                    head.position());
        }

        private boolean isOf(long index) {
            return index == itsIndex && ownIndex == indexed.replacements();
        }

        private synchronized boolean isDue() {
            long lateNanos = System.nanoTime() - dueNanos;
            if (lateNanos >= 0) dueNanos += Math.max(0, lateNanos - MOST_IN_A_BURST * EVERY_NANOS) + EVERY_NANOS;
            return lateNanos >= 0;
        }

        private static boolean hasRoomForBalances(PendingAppend pending, Epoch.Head head) {
            try {
                pending.chargeForBalances(head.rules());
                return true;
            } catch (UnavailableException _) {
                return false;
            }
        }
    }
}

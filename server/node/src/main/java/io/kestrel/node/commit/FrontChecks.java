package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.index.api.IndexView;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.sequencer.Findings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares what a front has found with what the leader's index finds as of the same head. If they agree, two indexes have, and no
 * other voter need be asked. Only a voter's findings count, and only as of a head in this epoch's own chain.
 */
final class FrontChecks {
    /** Commits must not wait for this node's index. If that stays behind the front's, the append is resolved like a local one. */
    private static final Duration LONGEST_WAIT_FOR_INDEX = Duration.ofMillis(250);

    /** What a front says that its index has found. */
    record Claim(String front, Epoch.Head head, ByteBuffer counts) {}

    private final NodeEnvironment env;
    private final LongAdder adopted = new LongAdder();
    private final LongAdder unplaced = new LongAdder();
    private final Consensus consensus;
    private final Supplier<@Nullable Epoch> currentEpoch;
    private final IndexedLog indexed;
    private final FairPool pool;

    FrontChecks(
            NodeEnvironment env,
            Consensus consensus,
            Supplier<@Nullable Epoch> currentEpoch,
            IndexedLog indexed,
            FairPool pool) {
        this.env = env;
        this.consensus = consensus;
        this.currentEpoch = currentEpoch;
        this.indexed = indexed;
        this.pool = pool;
    }

    boolean isVoter(String front) {
        return consensus.members().stream().anyMatch(voter -> voter.id().equals(front));
    }

    /** Passes a voter's append on, with its claim if that can be compared. It does not block. */
    void takeClaim(PendingAppend pending, String front, Forwarded.Resolved found, Consumer<PendingAppend> onward) {
        Epoch.Head head = currentEpoch.get() instanceof Epoch epoch ? epoch.headAt(found.head()) : null;
        if (head == null || !pending.isSmall()) {
            unplaced.increment();
            pending.takeTurn(pool, onward);
            return;
        }
        // A copy, since the rest of its bundle is not charged for while it waits.
        pending.claim = new Claim(
                front,
                head,
                ByteBuffer.allocate(found.counts().remaining())
                        .put(found.counts())
                        .flip());
        if (indexed.head() >= head.position()) {
            onward.accept(pending);
            return;
        }
        var _ = indexed.reach(
                        head.position(),
                        pending.caller
                                .forAtMost(LONGEST_WAIT_FOR_INDEX, env.nanoTime())
                                .deadlineNanos())
                .whenComplete((_, behind) -> {
                    if (behind == null) onward.accept(pending);
                    else pending.takeTurn(pool, onward);
                });
    }

    /** Returns whether the append's findings are now those of its claim. If it throws, it may be called again. */
    boolean confirm(PendingAppend pending, IndexView view) {
        if (!(pending.claim instanceof Claim(String front, Epoch.Head head, ByteBuffer counts))) return false;
        Findings own = pending.findings();
        if (view.head() >= head.position() && own.furthestAfter() <= head.position()) {
            long closedKeys = Math.min(head.closedKeys(), view.end().closedKeys());
            own.advance(IndexHistory.asOf(view, head.position(), closedKeys), head.rules());
            pending.isConfirmed =
                    own.canBeHandedOn() && ByteBuffer.wrap(own.countsToBytes()).equals(counts);
            if (pending.isConfirmed) adopted.increment();
            else if (own.canBeHandedOn() || own.hadKeyUsedBy(head.position())) pending.dissenter = front;
        }
        pending.claim = null;
        return pending.isConfirmed;
    }

    Map<String, Object> details() {
        return Map.of("adopted", adopted.sum(), "unplaced", unplaced.sum());
    }
}

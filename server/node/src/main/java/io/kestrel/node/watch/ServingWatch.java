package io.kestrel.node.watch;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.core.StallTimer;
import io.kestrel.index.EventIndex;
import io.kestrel.log.io.PendingReads;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.Caller;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Loop;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a node that has been ready and can serve no more, so that its clients leave it and do not wait out their timeouts.
 *
 * <p>A disk that takes no writes is a fault only once the node cannot reach a fresh head. So if every voter's disk is full, and nothing
 * commits, all go on answering reads. Time is counted in turns, so that a pause of the whole process blames no disk.
 */
public final class ServingWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ServingWatch.class);
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SLOW_WRITE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long HUNG_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** A flush may wait two seconds for compaction, and then take several on busy cores. */
    private static final long HUNG_FLUSH_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Several elections fit into it. */
    private static final long LEADERLESS_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final Duration TO_REACH_THE_HEAD = Duration.ofMillis(250);
    private static final Duration TO_HEAR_OF_A_LEADER = Duration.ofSeconds(2);

    private final LocalState state;
    private final Consensus consensus;
    private final ReadIndex readIndex;
    private final Loop loop;
    private final PauseWatch pauses;
    private final StallTimer reading = new StallTimer();
    private final StallTimer flushing = new StallTimer();
    private final StallTimer leaderless = new StallTimer();
    private long awakeNanos;
    private CompletableFuture<Boolean> keepsUp = CompletableFuture.completedFuture(true);
    private @Nullable String heldBackBy;
    private volatile boolean isCutOff;

    public ServingWatch(LocalState state, Consensus consensus, ReadIndex readIndex, Consumer<Throwable> onFatal) {
        this.state = state;
        this.consensus = consensus;
        this.readIndex = readIndex;
        pauses = new PauseWatch(System::nanoTime, () -> readIndex.get(Caller.within(0, TO_HEAR_OF_A_LEADER)));
        loop = new Loop("serving-watch", this::turn, onFatal);
    }

    public void start() {
        loop.start();
    }

    /** Whether it has known no leader for some seconds. It then answers only reads that may lag. */
    public boolean isCutOff() {
        return isCutOff;
    }

    /** Whether the process was paused, and no leader has confirmed its head since. */
    public boolean hasJustWoken() {
        return pauses.hasJustWoken();
    }

    private long turn() {
        pauses.tick();
        awakeNanos += TURN_NANOS;
        isCutOff = leaderless.stalledNanos(consensus.leader() == null, 0, awakeNanos) >= LEADERLESS_NANOS;

        String writeTrouble = writeTrouble();
        if (keepsUp.isDone()) {
            if (keepsUp.join()) heldBackBy = null;
            else if (writeTrouble != null) heldBackBy = writeTrouble;
            else if (heldBackBy != null) heldBackBy = "it is catching up, now that its disk takes writes again.";
            keepsUp = writeTrouble == null && heldBackBy == null
                    ? CompletableFuture.completedFuture(true)
                    : reachesAFreshHead(writeTrouble == null || heldBackBy == null);
        }
        report(hasHungRead() ? "a read from its disk has not returned. Check the device." : heldBackBy);
        return TURN_NANOS;
    }

    private @Nullable String writeTrouble() {
        boolean indexIsFull = state.indexer().index() instanceof EventIndex index && !index.hasRoom();
        long flushNanos = flushing.stalledNanos(indexIsFull, state.indexer().reached(), awakeNanos);
        if (!state.log().hasRoom()) return "its disk is full; free some space, and it carries on by itself.";
        if (state.log().pendingWriteNanos() > SLOW_WRITE_NANOS)
            return "a write to this node's disk has not returned. Check the device.";
        if (indexIsFull && state.indexer().writeFailure() instanceof String failure) return failure;
        return flushNanos >= HUNG_FLUSH_NANOS ? "its index cannot be saved in time. Check the index's disk." : null;
    }

    /** The leader stays ready: it hands over if another voter would do better, and otherwise its clients have nowhere to go. */
    private boolean hasHungRead() {
        long oldest = Math.min(
                state.log().pendingReads().oldest(),
                state.indexer().index() instanceof EventIndex index
                        ? index.pendingReads().oldest()
                        : PendingReads.NONE);
        return reading.stalledNanos(oldest != PendingReads.NONE, oldest, awakeNanos) >= HUNG_READ_NANOS
                && consensus.role() != NodeStatus.Role.LEADER;
    }

    private CompletableFuture<Boolean> reachesAFreshHead(boolean ifNoLeaderAnswers) {
        return readIndex
                .get(Caller.within(0, TO_REACH_THE_HEAD))
                .thenCompose(head -> state.indexed()
                        .reach(head.position(), head.timestampMillis(), System.nanoTime() + TO_REACH_THE_HEAD.toNanos())
                        .handle((_, behind) -> behind == null))
                .exceptionally(_ -> ifNoLeaderAnswers);
    }

    private void report(@Nullable String fault) {
        if (Objects.equals(fault, state.readiness().diskFault())) return;
        state.readiness().setDiskFault(fault);
        if (fault != null) LOG.warn("This node sends its clients elsewhere, because {}", fault);
    }

    @Override
    public void close() {
        loop.close();
    }
}

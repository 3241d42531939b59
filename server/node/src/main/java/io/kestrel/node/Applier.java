package io.kestrel.node;

import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.raft.ArchiveGate;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.index.EventIndex;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.PendingReads;
import io.kestrel.model.Rule;
import io.kestrel.node.commit.Appends;
import io.kestrel.node.salvage.CutSuffixes;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.tree.ReplicaTree;
import io.kestrel.node.watch.ClockSkewMonitor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes each committed batch into the applied log, and tells those who wait for it. The same on every node. */
record Applier(
        LocalState state,
        Appends appends,
        ReplicaTree tree,
        BooleanSupplier mayStand,
        ArchiveGate archiveGate,
        CutSuffixes cuts,
        ClockSkewMonitor clockSkew,
        Consumer<Restart> restart)
        implements CommitListener {
    /** Within the time that a step of the founding has. */
    private static final Duration INDEX_WAIT = Duration.ofSeconds(2);

    @Override
    public void onApply(long index, long term, byte @Nullable [] batch) {
        if (batch != null) onApplyChecked(index, term, appends.batchOf(batch));
        tree.onApplied(index);
    }

    @Override
    public void onApplyChecked(long index, long term, Batch batch) {
        state.applied().terms().aboutToApply(term);
        if (state.applied().apply(index, batch)) state.indexer().onApplied();
        appends.onBatch(state.applied().head());
        clockSkew.onApplied(state.applied().head().timestampMillis());
    }

    @Override
    public void onDurable() {
        state.applied().onDurable();
    }

    @Override
    public void onLeaderStart(long term) {
        appends.onLeaderStart(term);
    }

    @Override
    public void onLeaderStop() {
        appends.onLeaderStop();
    }

    @Override
    public boolean canServeAppends() {
        return state.readiness().couldLead() && !appends.shouldLetAnotherLead();
    }

    @Override
    public boolean isCold() {
        return state.isIndexCold();
    }

    @Override
    public boolean hasAppendsWaiting() {
        return appends.areWaitingToBeSequenced();
    }

    @Override
    public long sequencingProgress() {
        return appends.sequencingProgress();
    }

    @Override
    public long sequencerCpuNanos() {
        return appends.sequencerCpuNanos();
    }

    @Override
    public boolean isSequencingHugeAppend() {
        return appends.isSequencingHugeOne();
    }

    @Override
    public List<Rule> rulesAt(ChainHead head) {
        long deadlineNanos = System.nanoTime() + INDEX_WAIT.toNanos();
        try {
            return state.indexed()
                    .reach(head.position(), head.timestampMillis(), deadlineNanos)
                    .join()
                    .end()
                    .rules()
                    .all();
        } catch (CompletionException _) {
            throw Raft.unavailable(
                    "--rules needs a voter that has indexed its whole log. Watch 'kestrel status', and run init again.");
        }
    }

    @Override
    public long appliedPosition() {
        return state.applied().head().position();
    }

    @Override
    public long oldestPendingRead() {
        return state.indexer().index() instanceof EventIndex index
                ? index.pendingReads().oldest()
                : PendingReads.NONE;
    }

    @Override
    public void onHistoryChange(HistoryChange change) {
        restart.accept(new Restart.NewHistory(change));
    }

    /** Raft never cuts what this node knows to be committed. */
    @Override
    public void beforeCutAfter(long index) {
        cuts.keepAfter(index, 0);
    }

    @Override
    public void onForfeited() {
        restart.accept(new Restart.Forfeited());
    }

    @Override
    public boolean isLogDisputed() {
        return !mayStand.getAsBoolean();
    }
}

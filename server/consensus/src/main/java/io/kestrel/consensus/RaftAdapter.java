package io.kestrel.consensus;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.Replication;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** JRaft as the core sees it. Whatever may wait for JRaft's lock goes to the pool, and comes back as a step. */
record RaftAdapter(Raft raft, StepRunner steps, Executor pool, Consumer<Throwable> onFatal) implements Replication {
    @Override
    public long term() {
        return raft.term();
    }

    @Override
    public long leadingTerm() {
        return raft.leadingTerm();
    }

    @Override
    public boolean isInOffice() {
        return raft.isInOffice();
    }

    @Override
    public boolean hasStarted(long term) {
        return raft.hasStarted(term);
    }

    @Override
    public Voters voters() {
        return raft.voters();
    }

    @Override
    public LogPoint lastEntry() {
        return raft.votesBy();
    }

    @Override
    public long lastIndex() {
        return raft.lastIndex();
    }

    @Override
    public long commitIndex() {
        return raft.commitIndex();
    }

    @Override
    public long appliedIndex() {
        return raft.appliedIndex();
    }

    @Override
    public long appliedTerm() {
        return raft.appliedTerm();
    }

    @Override
    public long durableIndex() {
        return raft.durableIndex();
    }

    @Override
    public long entriesBehind() {
        return raft.entriesBehind();
    }

    @Override
    public boolean hasOutsizeBatchInFlight() {
        return raft.hasOutsizeBatchInFlight();
    }

    @Override
    public void learnCommit(LogPoint committed) {
        steps.afterwards(() -> raft.learnCommit(committed));
    }

    @Override
    public void stand(long highestTerm, Runnable onBegun) {
        inPool(() -> {
            raft.stand(highestTerm);
            steps.run(onBegun);
        });
    }

    @Override
    public void resign(long term, String reason) {
        inPool(() -> raft.resign(term, reason));
    }

    @Override
    public void handOver(String successor, Consumer<Completion> onBegun) {
        inPool(() -> report(raft.handOverTo(successor).thenApply(_ -> 0L), onBegun));
    }

    @Override
    public void propose(long term, Barrier barrier, Consumer<Completion> onApplied) {
        steps.afterwards(() -> report(raft.propose(term, barrier), onApplied));
    }

    @Override
    public void startFeeding(long term, String learner) {
        inPool(() -> raft.startFeeding(term, learner));
    }

    @Override
    public void stopFeeding(long term, String learner, Runnable onStopped) {
        inPool(() -> {
            raft.stopFeeding(term, learner);
            steps.run(onStopped);
        });
    }

    @Override
    public void changeVoters(long term, List<String> next, Consumer<Completion> onChanged) {
        inPool(() -> report(raft.changeVoters(term, next).thenApply(_ -> 0L), onChanged));
    }

    private void inPool(Runnable work) {
        steps.afterwards(() -> pool.execute(() -> {
            try {
                work.run();
            } catch (RuntimeException | Error e) {
                onFatal.accept(e);
            }
        }));
    }

    private void report(CompletableFuture<Long> work, Consumer<Completion> onEnd) {
        work.whenComplete((index, failure) -> steps.run(() -> onEnd.accept(
                failure == null
                        ? new Completion.Succeeded(index)
                        : new Completion.TryLater(String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure)
                                .getMessage())))));
    }
}

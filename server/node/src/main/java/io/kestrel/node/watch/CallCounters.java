package io.kestrel.node.watch;

import io.kestrel.log.io.SampledTimer;
import io.kestrel.model.AppendResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Counts the calls of this node's own clients. What other nodes forward is counted there, so the cluster's sum is exact. */
public final class CallCounters {
    private final LongAdder committed = new LongAdder();
    private final LongAdder duplicate = new LongAdder();
    private final LongAdder conflict = new LongAdder();
    private final LongAdder declined = new LongAdder();
    private final LongAdder refused = new LongAdder();
    private final LongAdder unknown = new LongAdder();
    private final LongAdder invalid = new LongAdder();
    private final LongAdder readsAnswered = new LongAdder();
    private final LongAdder readsFailed = new LongAdder();
    private final SampledTimer appendWaits = new SampledTimer(System::nanoTime);
    private final SampledTimer readWaits = new SampledTimer(System::nanoTime);
    private final AppendWaits usualWaits = new AppendWaits(appendWaits::count, appendWaits::sumMicros);
    private final ScanShare scanShare = new ScanShare(usualWaits::report, System.nanoTime());

    public CompletableFuture<List<AppendResult>> append(CompletableFuture<List<AppendResult>> answers) {
        appendWaits.watch(answers);
        answers.thenAccept(this::count);
        return answers;
    }

    public <T> CompletableFuture<T> read(CompletableFuture<T> answer) {
        readWaits.watch(answer);
        answer.whenComplete((_, failure) -> (failure == null ? readsAnswered : readsFailed).increment());
        return answer;
    }

    public void readAnswered(long arrivalNanos) {
        readWaits.ended(arrivalNanos);
        readsAnswered.increment();
    }

    /** Somebody must sample them. */
    public AppendWaits usualWaits() {
        return usualWaits;
    }

    public double scanShare() {
        return scanShare.at(System.nanoTime());
    }

    public Map<String, Object> details() {
        return Map.of(
                "appends",
                        Map.of(
                                "committed",
                                committed.sum(),
                                "duplicate",
                                duplicate.sum(),
                                "conflict",
                                conflict.sum(),
                                "declined",
                                declined.sum(),
                                "refused",
                                refused.sum(),
                                "unknown",
                                unknown.sum(),
                                "invalid",
                                invalid.sum()),
                "reads", Map.of("answered", readsAnswered.sum(), "failed", readsFailed.sum()),
                "appendWaits", appendWaits.details(),
                "readWaits", readWaits.details());
    }

    private void count(List<AppendResult> answers) {
        for (AppendResult answer : answers) counterFor(answer).increment();
    }

    private LongAdder counterFor(AppendResult answer) {
        return switch (answer) {
            case AppendResult.Committed done -> done.duplicate() ? duplicate : committed;
            case AppendResult.Conflict _ -> conflict;
            case AppendResult.Declined _ -> declined;
            case AppendResult.Refused _ -> refused;
            case AppendResult.Unknown _ -> unknown;
            case AppendResult.Invalid _ -> invalid;
        };
    }
}

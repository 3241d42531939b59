package io.kestrel.node.declined;

import static io.kestrel.model.InvalidRequestException.malformed;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.DeclinedFollowUps;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleViolations;
import io.kestrel.model.Settlement;
import io.kestrel.model.Settlement.Outcome;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.FollowUps;
import io.kestrel.node.followup.DeclinedRows;
import io.kestrel.node.followup.DeclinedStep;
import io.kestrel.node.read.Reads;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Any node answers these. A retry or a dismissal then goes to the leader as any append does, with the follow-up's own key: see {@link
 * DeclinedStep} for why that settles it once.
 */
public record NodeFollowUps(
        Reads reads,
        AppliedLog applied,
        RuleForecasts forecasts,
        BiFunction<FlatGroup, Caller, CompletableFuture<List<AppendResult>>> appends)
        implements FollowUps {
    private static final Settlement COMMITTED_BEFORE =
            new Settlement(Outcome.COMMITTED, true, "An earlier retry has committed it.");
    private static final Settlement DISMISSED_BEFORE =
            new Settlement(Outcome.DISMISSED, true, "It has been dismissed already, and will never commit.");

    @Override
    public boolean continuesCheck(Rule rule, String resumeAfter) {
        return ScanPlace.parse(rule, resumeAfter) != null;
    }

    @Override
    public CompletableFuture<RuleViolations> check(Rule rule, String resumeAfter, Caller caller) {
        return reads.reach(Consistency.FRESH, caller).thenCompose(_ -> forecasts.page(rule, resumeAfter, caller));
    }

    @Override
    public CompletableFuture<DeclinedFollowUps> declined(Position after, Caller caller) {
        return reads.inPool(Consistency.FRESH, caller, view -> DeclinedReads.page(after, view, logFor(caller)));
    }

    @Override
    public CompletableFuture<Settlement> retry(
            Position position, boolean force, @Nullable Consumer<String> requireType, Caller caller) {
        return ifUnsettled(position, requireType, caller, decline -> retry(decline, force, caller));
    }

    @Override
    public CompletableFuture<Settlement> dismiss(
            Position position, @Nullable Consumer<String> requireType, Caller caller) {
        var dismissed = new Settlement(Outcome.DISMISSED, false, "It is dismissed, and will never commit.");
        return ifUnsettled(position, requireType, caller, decline -> abandon(decline, dismissed, caller));
    }

    private CompletableFuture<Settlement> ifUnsettled(
            Position position,
            @Nullable Consumer<String> requireType,
            Caller caller,
            Function<FollowUpEnded, CompletableFuture<Settlement>> settle) {
        return reads.inPool(Consistency.FRESH, caller, view -> DeclinedRows.at(position.value(), view))
                .thenCompose(row -> {
                    FollowUpEnded last = row.orElseThrow(() -> notListed(position));
                    return typesFor(requireType, position, caller).thenCompose(_ -> switch (last.outcome()) {
                        case DECLINED -> settle.apply(last);
                        case RETRIED, COMMITTED -> CompletableFuture.completedFuture(COMMITTED_BEFORE);
                        case DISMISSED, DROPPED -> CompletableFuture.completedFuture(DISMISSED_BEFORE);
                    });
                });
    }

    private CompletableFuture<Void> typesFor(@Nullable Consumer<String> requireType, Position position, Caller caller) {
        if (requireType == null) return CompletableFuture.allOf();
        return inPool(caller, _ -> DeclinedReads.typesAt(position.value(), logFor(caller)))
                .thenAccept(types -> types.forEach(requireType));
    }

    private CompletableFuture<Settlement> retry(FollowUpEnded decline, boolean force, Caller caller) {
        return inPool(caller, _ -> Retry.of(decline.turn(), force, logFor(caller)))
                .thenCompose(retry -> send(retry.append(), retry.sentFor(caller))
                        .thenCompose(answer -> afterRetry(answer, retry, decline, caller)));
    }

    private CompletableFuture<Settlement> afterRetry(
            AppendResult answer, Retry retry, FollowUpEnded decline, Caller caller) {
        if (!(answer instanceof AppendResult.Conflict conflict
                && conflict.cause() instanceof AppendResult.BrokenClause broken))
            return CompletableFuture.completedFuture(settlementOf(answer, DISMISSED_BEFORE));
        if (retry.isOfUnless(broken)) {
            String why = "The event at position " + broken.position() + " matches its unless, so it is dropped.";
            return abandon(decline, new Settlement(Outcome.DROPPED, false, why), caller);
        }
        return reads.inPool(
                Consistency.atLeast(broken.position()),
                caller,
                view -> new Settlement(
                        Outcome.OVERTAKEN,
                        false,
                        "Later events carry its tags, so it could undo what they did. Force the retry if it would not.",
                        DeclinedReads.laterEvents(retry.tags(), decline.turn().position(), view, applied)));
    }

    private CompletableFuture<Settlement> abandon(FollowUpEnded decline, Settlement ifItCloses, Caller caller) {
        return send(FlatGroup.of(Group.abandoning(StoredFollowUps.keyOf(decline.turn()))), caller)
                .thenApply(answer -> settlementOf(answer, ifItCloses));
    }

    private static Settlement settlementOf(AppendResult answer, Settlement ifItCloses) {
        return switch (answer) {
            case AppendResult.Committed done when done.duplicate() -> COMMITTED_BEFORE;
            case AppendResult.Committed done ->
                new Settlement(Outcome.COMMITTED, false, "It is committed, through position " + done.last() + ".");
            case AppendResult.Declined closed
            when closed.reason() instanceof AppendResult.Abandoned ->
                closed.duplicate() ? DISMISSED_BEFORE : ifItCloses;
            case AppendResult.Declined again ->
                new Settlement(Outcome.DECLINED, false, "Again " + DeclinedStep.describe(again.reason()) + ".");
            case AppendResult.Refused refused -> throw new UnavailableException(refused.reason(), refused.retryAfter());
            case AppendResult.Unknown unknown ->
                throw new UnavailableException(
                        "it may or may not be settled: " + unknown.reason(),
                        Unavailable.leaderChanged().retryAfter());
            case AppendResult.Invalid invalid -> throw new InvalidRequestException(invalid);
            case AppendResult.Conflict _ -> throw new IllegalStateException("a conflict names no clause");
        };
    }

    private static InvalidRequestException notListed(Position position) {
        return malformed("position", position + " has no declined follow-up; take one from the list of those");
    }

    private CompletableFuture<AppendResult> send(FlatGroup append, Caller caller) {
        return appends.apply(append, caller).thenApply(List::getFirst);
    }

    /** This node has reached the follow-up already. */
    private <T> CompletableFuture<T> inPool(Caller caller, Function<IndexView, T> work) {
        return reads.inPool(Consistency.ANY, caller, work);
    }

    private StoredFollowUps logFor(Caller caller) {
        return new StoredFollowUps(applied, caller.charge());
    }
}

package io.kestrel.client.decision;

import io.kestrel.client.flow.Promise;
import io.kestrel.client.flow.Task;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenLimit;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Causes;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Keys;
import io.kestrel.model.Position;
import io.kestrel.model.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One call of {@code decide} on its way to an outcome. Applications do not use it. */
public final class PendingDecision<R> extends Task {
    private static final Refused TOO_LATE =
            new Refused("the deadline passed before the decision was settled", RETRY_AFTER_A_TIMEOUT);

    public final Promise<Outcome<R>> outcome = new Promise<>();

    final Decision<R> decision;

    /** Adds the trace context of the thread that made the call. */
    final UnaryOperator<Append> tracing;

    /** Its next read must be fresh: it has a "no" or an exception to confirm, or lost to events that it has not seen. */
    boolean needsFreshRead;

    /** It travels outside any group, because a group that it was in was invalid. */
    boolean alone;

    /** An append of its events is on the way and unanswered. */
    boolean appending;

    /** Whether its key may have been seen by anyone, the store included. */
    boolean keyIsKnown;

    int conflicts;

    private final Decider decider;
    private @Nullable String key;
    private boolean settlingItsKey;

    public PendingDecision(Decider decider, Decision<R> decision, UnaryOperator<Append> tracing, long deadlineNanos) {
        super(decider.store, deadlineNanos);
        this.decider = decider;
        this.decision = decision;
        this.tracing = tracing;
        this.key = decision.key;
        this.keyIsKnown = key != null;
    }

    @Override
    protected void answerInDoubt(Unknown why) {
        outcome.complete(new Outcome.Failed<>(why, key(), 0));
    }

    @Override
    public void start() {
        decider.start(this);
    }

    @Override
    protected void addTagsTo(List<String> tags) {
        decision.addKnownTagsTo(tags);
    }

    @Override
    protected void addLimitTagsTo(List<String> tags) {
        if (!decision.facts.isEmpty() || !decider.store.keepsOrder()) decision.addLimitTagsTo(tags);
    }

    @Override
    protected boolean willProbablyOnlyRead() {
        return decider.spent().suspectOf(decision) != null;
    }

    @Override
    public void giveUp(@Nullable Refused why) {
        Refused refusal = why == null ? TOO_LATE : why;
        fail(appending ? new Unknown(refusal.reason()) : refusal);
    }

    /** Made only when it is needed. The store must look on disk for one that has grown old in a queue. */
    synchronized String key() {
        if (key == null) key = Keys.next();
        return key;
    }

    boolean needsARound() {
        return !settlingItsKey && !isDone();
    }

    /**
     * Its logic said no on a fresh read. That appends nothing, so it stops no earlier attempt that is still on its way.
     * With a key of our own there is none: each was answered with a Conflict, after which no copy can commit.
     */
    void onNo(R reason, Position head) {
        if (decision.key == null) {
            finish(new Outcome.Declined<>(reason, head, conflicts));
            return;
        }
        settlingItsKey = true;
        decider.store.append(Group.abandoning(decision.key), true, deadlineNanos, answers -> {
            AppendResult answer = answers.get(0);
            if (answer instanceof Declined) finish(new Outcome.Declined<>(reason, head, conflicts));
            else if (answer instanceof Committed earlier) finishAs(Replay.of(this, earlier, decider.store));
            else fail(answer);
        });
    }

    /** The fresh read of its facts showed this limit to be used up. */
    void onLimitReached(int index, Position head) {
        onNo(decision.reasonOfLimit(index), head);
    }

    /** Any answer to its append but a Conflict. */
    void onAnswer(AppendResult answer) {
        if (answer instanceof Committed committed) finish(new Outcome.Accepted<>(committed, conflicts));
        else if (answer instanceof Declined declined) onDeclined(declined);
        else if (answer instanceof Invalid invalid && invalid.kind() == Invalid.Kind.KEY_REUSED) onKeyReused(invalid);
        else if (answer instanceof Invalid invalid && isAboutItsVerdict(invalid)) unlessCommitted(() -> fail(answer));
        else fail(answer);
    }

    /** Its logic, or one of its limits, threw on a fresh read. */
    void onThrow(Throwable fromItsCode) {
        unlessCommitted(() -> rethrow(fromItsCode));
    }

    static boolean isAboutItsVerdict(Invalid invalid) {
        return invalid.kind() == Invalid.Kind.MALFORMED || invalid.kind() == Invalid.Kind.TOO_LARGE;
    }

    /** A repeat sees its own events among the facts, and its logic need not be made for that. */
    private void unlessCommitted(Runnable failure) {
        if (decision.key == null) {
            failure.run();
            return;
        }
        settlingItsKey = true;
        lookUp().whenComplete((found, unanswered) -> {
            if (unanswered != null) fail(unanswered);
            else if (found.committed() == null) failure.run();
            else finishAs(Replay.of(this, found.committed(), decider.store));
        });
    }

    /** Ends it because a read failed, or its own code threw. */
    void fail(Throwable failure) {
        Throwable cause = Causes.unwrap(failure);
        if (cause instanceof UnavailableException unavailable) fail(unavailable.asRefusal());
        else if (cause instanceof InvalidRequestException invalid) fail(invalid.answer());
        else rethrow(cause);
    }

    private void rethrow(Throwable fromItsCode) {
        if (end()) outcome.onFailure(fromItsCode);
    }

    private void onDeclined(Declined declined) {
        if (declined.reason() instanceof BrokenLimit broken && !declined.duplicate())
            decider.spent().note(decision, broken.limit());
        R reason;
        try {
            reason = decision.reasonFor(declined);
        } catch (Throwable fromItsCode) {
            rethrow(fromItsCode);
            return;
        }
        if (reason == null) fail(declined);
        else finish(new Outcome.Declined<>(reason, declined.position(), conflicts));
    }

    /** Its events may differ only because the facts do now, as the next invoice number does. */
    private void onKeyReused(Invalid invalid) {
        settlingItsKey = true;
        finishAs(lookUp().thenCompose(found -> {
            if (found.committed() == null) throw new InvalidRequestException(invalid);
            return Replay.of(this, found.committed(), decider.store);
        }));
    }

    private CompletableFuture<KeyLookup> lookUp() {
        Promise<KeyLookup> found = new Promise<>();
        decider.store.lookUp(key(), deadlineNanos, found);
        return found;
    }

    private void finishAs(CompletableFuture<Outcome<R>> result) {
        result.whenComplete((value, failure) -> {
            if (failure == null) finish(value);
            else fail(failure);
        });
    }

    private void fail(AppendResult answer) {
        // The store need not record that it declined a key which nobody has seen, so nobody may see it afterwards.
        boolean keepsKey = answer instanceof Declined && decision.key == null;
        finish(new Outcome.Failed<>(answer, keepsKey ? "" : key(), conflicts));
    }

    private void finish(Outcome<R> result) {
        if (end()) outcome.complete(result);
    }
}

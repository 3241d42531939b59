package io.kestrel.client.decision;

import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Causes;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Keys;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call of {@code decide} on its way to an outcome. */
final class Pending<R> {
    final Decision<R> decision;
    final List<Selection> selections;
    final long deadlineNanos;
    final CompletableFuture<Outcome<R>> outcome;

    /** Its next read must be fresh: it has a "no" to confirm, or lost to events that it has not seen. */
    boolean needsFreshRead;
    /** It travels outside any group, because a group that it was in was invalid. */
    boolean alone;
    /** An append of its events is on the way and unanswered. */
    boolean appending;

    int conflicts;

    @Nullable
    Gate gate;

    private @Nullable String key;
    private @Nullable Outcome<R> businessAnswer;

    Pending(Decision<R> decision, long deadlineNanos, CompletableFuture<Outcome<R>> outcome) {
        this.decision = decision;
        this.selections = decision.selections();
        this.key = decision.key;
        this.deadlineNanos = deadlineNanos;
        this.outcome = outcome;
    }

    /** Made only when it is needed. The store must look on disk for one that has grown old in a queue. */
    String key() {
        if (key == null) key = Keys.next();
        return key;
    }

    /**
     * A key that we made was only ever sent by this call, which decides again only after a Conflict, and a Conflict
     * means that no copy can commit. So only the caller's own key can hide an earlier success.
     */
    boolean mayHaveSucceededBefore() {
        return decision.key != null;
    }

    int queryItems() {
        int items = 0;
        for (Selection selection : selections)
            items += Math.max(1, selection.query().items().size());
        return items;
    }

    void accept(Committed committed) {
        businessAnswer = new Outcome.Accepted<>(committed, conflicts);
        outcome.complete(businessAnswer);
    }

    void decline(R reason, Position head) {
        businessAnswer = new Outcome.Declined<>(reason, head, conflicts);
        outcome.complete(businessAnswer);
    }

    boolean wasAccepted() {
        return businessAnswer instanceof Outcome.Accepted<R> accepted
                && !accepted.committed().duplicate();
    }

    boolean foundItsLimitUsedUp() {
        Decision.Bound<R> large = decision.largeLimit();
        return large != null
                && businessAnswer instanceof Outcome.Declined<R> no
                && Objects.equals(no.reason(), large.reason());
    }

    void fail(AppendResult answer) {
        outcome.complete(new Outcome.Failed<>(answer, key(), conflicts));
    }

    /** Ends it because a read or a look-up failed. */
    void fail(Throwable failure) {
        Throwable cause = Causes.unwrap(failure);
        if (cause instanceof UnavailableException unavailable) fail(unavailable.asRefusal());
        else if (cause instanceof InvalidRequestException invalid) fail(invalid.answer());
        else outcome.completeExceptionally(cause);
    }

    void abandon(String why) {
        fail(appending ? new AppendResult.Unknown(why) : new AppendResult.Refused(why, Duration.ZERO));
    }
}

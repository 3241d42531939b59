package io.kestrel.client.decision;

import io.kestrel.client.flow.Promise;
import io.kestrel.model.Append;
import io.kestrel.model.AppendExtras;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Causes;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds out whether a key was committed by this very decision. If it was, its facts were true just before those events, as
 * its condition made sure. So the decision, made again on the log up to there, gives the same events.
 */
final class Replay {
    private Replay() {}

    static <R> CompletableFuture<Outcome<R>> of(PendingDecision<R> call, Committed earlier, Store store) {
        List<Selection> now = new ArrayList<>();
        List<Selection> then = new ArrayList<>();
        for (Fact<?> fact : call.decision.facts) {
            now.add(fact.selection());
            then.add(fact.selection().before(earlier.first()));
        }
        Function<ReadResult, GroupDraft> factsIn = result -> new GroupDraft(Readings.of(now, result), false);
        List<Selection> withItsEvents = new ArrayList<>(then);
        withItsEvents.add(Selection.events(Query.ALL)
                .startingAt(earlier.first())
                .before(Position.of(earlier.last().value() + 1)));
        return read(withItsEvents, call, earlier, store)
                .handle((result, failure) -> {
                    if (failure == null) {
                        List<StoredEvent> committed =
                                result.matches().get(now.size()).events();
                        boolean isOwn = factsIn.apply(result).verdictOf(call.decision) instanceof Verdict.Yes<R> yes
                                && same(yes.events(), committed);
                        return CompletableFuture.completedFuture(
                                isOwn ? accepted(call, earlier) : reused(call, committed));
                    }
                    if (!(Causes.unwrap(failure) instanceof InvalidRequestException invalid)
                            || invalid.answer().kind() != Invalid.Kind.FORBIDDEN)
                        return CompletableFuture.<Outcome<R>>failedFuture(failure);
                    return read(then, call, earlier, store)
                            .thenCompose(facts -> comparedByTheStore(factsIn.apply(facts), call, store));
                })
                .thenCompose(Function.identity());
    }

    /** For a token that reads only some types. The store compares a resend with its key's events, and one so late cannot commit. */
    private static <R> CompletableFuture<Outcome<R>> comparedByTheStore(
            GroupDraft facts, PendingDecision<R> call, Store store) {
        if (!(facts.verdictOf(call.decision) instanceof Verdict.Yes<R> yes))
            return CompletableFuture.completedFuture(reused(call, List.of()));
        Append resend = Append.of(yes.events())
                .withKey(call.key())
                .with(new AppendExtras(
                        Instant.EPOCH, call.decision.extras.apply(facts).followUp(), null));
        Promise<List<AppendResult>> answers = new Promise<>();
        store.append(Group.of(resend), false, call.deadlineNanos, answers);
        return answers.thenApply(all -> {
            AppendResult answer = all.get(0);
            if (answer instanceof Committed earlier) return accepted(call, earlier);
            if (!(answer instanceof Invalid invalid))
                return new Outcome.Failed<>(
                        new AppendResult.Unknown("the key has committed, but its events could not be compared"),
                        call.key(),
                        call.conflicts);
            if (invalid.kind() == Invalid.Kind.KEY_REUSED) return reused(call, List.of());
            throw new InvalidRequestException(invalid);
        });
    }

    private static CompletableFuture<ReadResult> read(
            List<Selection> selections, PendingDecision<?> call, Committed earlier, Store store) {
        Promise<ReadResult> found = new Promise<>();
        store.read(new Read(selections, Consistency.atLeast(earlier.last())), call.deadlineNanos, found);
        return found;
    }

    private static <R> Outcome<R> accepted(PendingDecision<R> call, Committed earlier) {
        return new Outcome.Accepted<>(new Committed(earlier.first(), earlier.last(), true), call.conflicts);
    }

    private static <R> Outcome<R> reused(PendingDecision<R> call, List<StoredEvent> committed) {
        return new Outcome.KeyReused<>(committed, call.conflicts);
    }

    private static boolean same(List<Event> events, List<StoredEvent> committed) {
        if (events.size() != committed.size()) return false;
        for (int i = 0; i < events.size(); i++) {
            if (!events.get(i).sameAs(committed.get(i).event())) return false;
        }
        return true;
    }
}

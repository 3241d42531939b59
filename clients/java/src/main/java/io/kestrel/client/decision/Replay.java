package io.kestrel.client.decision;

import io.kestrel.client.flow.Promise;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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
        then.add(Selection.events(Query.ALL)
                .startingAt(earlier.first())
                .before(Position.of(earlier.last().value() + 1)));

        Promise<ReadResult> found = new Promise<>();
        store.read(new Read(then, Consistency.atLeast(earlier.last())), call.deadlineNanos, found);
        return found.thenApply(result -> {
            List<StoredEvent> committed = result.matches().get(now.size()).events();
            Verdict<R> verdict = new GroupDraft(Readings.of(now, result), false).verdictOf(call.decision);
            return verdict instanceof Verdict.Yes<R> yes && same(yes.events(), committed)
                    ? new Outcome.Accepted<>(new Committed(earlier.first(), earlier.last(), true), call.conflicts)
                    : new Outcome.KeyReused<>(committed, call.conflicts);
        });
    }

    private static boolean same(List<Event> events, List<StoredEvent> committed) {
        if (events.size() != committed.size()) return false;
        for (int i = 0; i < events.size(); i++) {
            if (!events.get(i).sameAs(committed.get(i).event())) return false;
        }
        return true;
    }
}

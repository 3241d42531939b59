package io.kestrel.client;

import io.kestrel.client.decision.Store;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finishes reads that a node cut short for their size, all as of the head of the first answer. */
final class WholeReads implements Store {
    private final Route route;

    private final boolean ofDecisions;

    /** @param ofDecisions whether these are the reads of decisions */
    WholeReads(Route route, boolean ofDecisions) {
        this.route = route;
        this.ofDecisions = ofDecisions;
    }

    @Override
    public CompletableFuture<List<AppendResult>> append(Group group, long deadlineNanos) {
        return route.append(group, ofDecisions, deadlineNanos);
    }

    @Override
    public CompletableFuture<AppendResult> abandon(String key, long deadlineNanos) {
        return route.abandon(key, ofDecisions, deadlineNanos).thenApply(answers -> answers.get(0));
    }

    @Override
    public CompletableFuture<KeyLookup> lookUp(String key, long deadlineNanos) {
        return route.lookUp(key, Consistency.FRESH, ofDecisions, deadlineNanos);
    }

    @Override
    public CompletableFuture<ReadResult> read(Read read, long deadlineNanos) {
        return route.read(read, ofDecisions, deadlineNanos).thenCompose(first -> finish(read, first, 0, deadlineNanos));
    }

    private CompletableFuture<ReadResult> finish(Read read, ReadResult result, int from, long deadlineNanos) {
        for (int i = from; i < result.matches().size(); i++) {
            Selection selection = read.selections().get(i);
            Matches page = result.matches().get(i);
            if (!hasMore(selection, page)) continue;
            int index = i;
            return follow(selection, page, result.head(), new ArrayList<>(), deadlineNanos)
                    .thenCompose(whole -> {
                        List<Matches> matches = new ArrayList<>(result.matches());
                        matches.set(index, whole);
                        return finish(read, new ReadResult(result.head(), matches), index + 1, deadlineNanos);
                    });
        }
        return CompletableFuture.completedFuture(result);
    }

    private CompletableFuture<Matches> follow(
            Selection selection, Matches page, Position head, List<StoredEvent> events, long deadlineNanos) {
        events.addAll(page.events());
        if (!hasMore(selection, page)) return CompletableFuture.completedFuture(Matches.of(events, page.truncated()));
        Selection rest = rest(selection, page.events(), head);
        return route.read(Read.of(rest).with(Consistency.atLeast(head)), ofDecisions, deadlineNanos)
                .thenCompose(next -> follow(rest, next.first(), head, events, deadlineNanos));
    }

    private static boolean hasMore(Selection selection, Matches page) {
        return page.truncated() && page.events().size() < selection.limit();
    }

    /** What is left of a selection after these events. The log up to {@code head} never changes, on any node. */
    static Selection rest(Selection selection, List<StoredEvent> received, Position head) {
        Selection rest = selection.before().isAfter(head) ? selection.before(Position.of(head.value() + 1)) : selection;
        if (received.isEmpty()) return rest;
        if (selection.limit() != Selection.NO_LIMIT) rest = rest.limit(selection.limit() - received.size());
        return rest.beyond(received.get(received.size() - 1).position());
    }
}

package io.kestrel.client;

import io.kestrel.client.flow.Receiver;
import io.kestrel.model.Consistency;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.List;

/** Finishes reads that a node cut short for their size, all as of the head of the first answer. */
final class WholeReads implements Receiver<ReadResult> {
    private final ReadCall.OfEvents call;
    private final ReadResult result;

    // The selection that is being finished: which it is, what is left of it, and what it has found.
    private final int index;
    private Selection left;
    private final List<StoredEvent> events = new ArrayList<>();

    private WholeReads(ReadCall.OfEvents call, ReadResult result, int index) {
        this.call = call;
        this.result = result;
        this.index = index;
        this.left = call.selections.get(index);
    }

    /** Answers the call's receiver once the selections from this one on are whole, as they nearly always are. */
    static void finish(ReadCall.OfEvents call, ReadResult result, int from) {
        List<Matches> matches = result.matches();
        for (int i = from; i < matches.size(); i++) {
            if (!hasMore(call.selections.get(i), matches.get(i))) continue;
            new WholeReads(call, result, i).add(matches.get(i));
            return;
        }
        call.receiver.onAnswer(result);
    }

    @Override
    public void onAnswer(ReadResult next) {
        add(next.first());
    }

    @Override
    public void onFailure(Throwable why) {
        call.receiver.onFailure(why);
    }

    private void add(Matches page) {
        events.addAll(page.events());
        if (hasMore(left, page)) {
            left = rest(left, page.events(), result.head());
            Read more = Read.of(left).with(Consistency.atLeast(result.head()));
            var next = new ReadCall.OfEvents(call.route, more, call.ofADecision, false, call.deadlineNanos, this)
                    .withOwnPositions();
            if (call.ofADecision) call.route.startAtOnce(next);
            else call.route.admit(next);
        } else {
            List<Matches> matches = new ArrayList<>(result.matches());
            matches.set(index, Matches.of(events, page.truncated()));
            finish(call, new ReadResult(result.head(), matches), index + 1);
        }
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

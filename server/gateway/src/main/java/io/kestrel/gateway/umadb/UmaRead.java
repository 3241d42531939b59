package io.kestrel.gateway.umadb;

import io.kestrel.gateway.call.Numbering;
import io.kestrel.model.Cursors;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import io.kestrel.protocol.FromWire;
import java.util.List;

/**
 * One UmaDB read as a selection, and the {@code head} that its pages may claim.
 *
 * @param readsOn whether it goes forwards from a {@code start}. Its caller has then taken on what came before.
 */
record UmaRead(Selection selection, boolean readsOn, Cursors cursors) {
    static UmaRead of(Uma.ReadRequest request, Numbering numbering) {
        FromWire.requireKnownFields(request);
        if (request.getSubscribe())
            throw InvalidRequestException.malformed("subscribe", "is not supported; call Subscribe");
        if (request.hasStart() && request.hasAfter())
            throw InvalidRequestException.malformed("after", "cannot be given together with start; leave one out");
        Selection selection = Selection.events(UmaWire.query(request.getQuery()));
        if (request.getBackwards()) selection = selection.backwards();
        if (request.hasStart()) selection = selection.startingAt(unsigned(request.getStart()));
        if (request.hasAfter()) selection = selection.beyond(unsigned(request.getAfter()));
        if (request.hasLimit()) selection = selection.limit(Integer.toUnsignedLong(request.getLimit()));
        return new UmaRead(
                numbering.selection(selection),
                request.hasStart() && !request.getBackwards(),
                numbering.requireCursors());
    }

    /** @param events the latest that were found, if any */
    Uma.ReadResponse page(Position logHead, List<Uma.SequencedEvent> events) {
        var page = Uma.ReadResponse.newBuilder().addAllEvents(events);
        long head = safeAfter(logHead, events);
        return (head > 0 ? page.setHead(head) : page).build();
    }

    /** Clients guard their appends with it and read on from it, so by the end they must have had every match up to there. */
    private long safeAfter(Position logHead, List<Uma.SequencedEvent> events) {
        if (!readsOn && selection.after().isAfter(Position.START)) return 0;
        if (selection.limit() == Selection.NO_LIMIT)
            return cursors.cursorOf(Position.of(Math.clamp(selection.before().value() - 1, 0, logHead.value())));
        return selection.mode() == Selection.Mode.BACKWARDS || events.isEmpty()
                ? 0
                : events.getLast().getPosition();
    }

    private static Position unsigned(long position) {
        return position < 0 ? Position.END : Position.of(position);
    }
}

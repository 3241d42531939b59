package io.kestrel.gateway.http;

import io.kestrel.gateway.call.Call;
import io.kestrel.model.Delivery;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TimeRange;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * A subscription as server-sent events. Progress is a comment unless the client asks for events, so that a reader of
 * {@code data:} lines sees events and nothing else.
 */
final class EventStream {
    private final Response response;
    private final ResumePoint start;
    private final String idPrefix;
    private final boolean progressAsEvents;
    private final boolean wholeAppends;

    private EventStream(
            Response response, UUID history, ResumePoint from, boolean progressAsEvents, boolean wholeAppends) {
        this.wholeAppends = wholeAppends;
        this.response = response;
        this.start = new ResumePoint(history, from.term(), from.after());
        this.idPrefix = "id: " + ResumePoint.idPrefix(history);
        this.progressAsEvents = progressAsEvents;
        response.stream(EventSources.CONTENT_TYPE);
    }

    static void serve(Request request, Call call, Response response) {
        Query query = request.jsonParameter("query", FromJson::query, Query.ALL);
        ResumePoint point = ResumePoint.of(request, call.numbering());
        long sinceMillis = request.time("since") instanceof Instant since ? TimeRange.millisFrom(since) : 0;
        boolean progressAsEvents = switch (Objects.requireNonNullElse(request.parameter("progress"), "comments")) {
            case "comments" -> false;
            case "events" -> true;
            default -> throw InvalidRequestException.malformed("progress", "must be comments or events");
        };
        boolean wholeAppends = switch (Objects.requireNonNullElse(request.parameter("wholeAppends"), "false")) {
            case "false" -> false;
            case "true" -> true;
            default -> throw InvalidRequestException.malformed("wholeAppends", "must be true or false");
        };
        UUID history = point.requireValidAt(call);
        var stream = new EventStream(response, history, point, progressAsEvents, wholeAppends);
        call.subscribe(
                query,
                point.after(),
                sinceMillis,
                stream::open,
                delivery -> stream.send(delivery, call.appliedTerm()),
                null);
    }

    /** An id with no data is no event, but a reader that has had no event yet then names its history when it comes back. */
    private void open() {
        response.piece(out -> write(
                new Delivery(List.of(), start.after()),
                start.term(),
                progressAsEvents ? out : out.raw("id: " + start.id() + "\n")));
    }

    /** A node that has yet to reach the reader's position knows no term for it. */
    private void send(Delivery delivery, long appliedTerm) {
        long term = delivery.through().isAfter(start.after()) ? appliedTerm : start.term();
        response.piece(out -> write(delivery, term, out));
    }

    private void write(Delivery delivery, long term, JsonOut out) {
        List<StoredEvent> events = delivery.events();
        for (StoredEvent event : events)
            out.raw(idPrefix + event.position() + "\ndata: ")
                    .event(event, wholeAppends)
                    .raw("\n\n");
        Position through = delivery.through();
        if (events.isEmpty() || through.isAfter(events.getLast().position())) {
            if (progressAsEvents)
                out.raw("event: progress\n" + idPrefix + through + "\ndata: ")
                        .object(() -> out.position("through", through))
                        .raw("\n\n");
            else out.raw(": progress ").rawCursor(through).raw("\n\n");
        }
        if (term == 0 || (events.isEmpty() && !progressAsEvents)) return;
        Position last = progressAsEvents ? through : events.getLast().position();
        out.raw("id: " + new ResumePoint(start.history(), term, last).id() + "\n\n");
    }
}

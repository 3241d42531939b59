package io.kestrel.gateway.http;

import io.kestrel.gateway.call.Call;
import io.kestrel.model.Delivery;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * A subscription as server-sent events. Progress is a comment unless the client asks for events, so that a reader of
 * {@code data:} lines sees events and nothing else.
 */
final class EventStream {
    private final Response response;
    private final String idPrefix;
    private final boolean progressAsEvents;
    private final boolean wholeAppends;

    private EventStream(Response response, UUID history, boolean progressAsEvents, boolean wholeAppends) {
        this.wholeAppends = wholeAppends;
        this.response = response;
        this.idPrefix = "id: " + ResumePoint.idPrefix(history);
        this.progressAsEvents = progressAsEvents;
        response.stream(EventSources.CONTENT_TYPE);
    }

    static void serve(Request request, Call call, Response response) {
        Query query = request.jsonParameter("query", FromJson::query, Query.ALL);
        ResumePoint point = ResumePoint.of(request);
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
        var stream = new EventStream(response, history, progressAsEvents, wholeAppends);
        Runnable onOpen = () -> {
            ResumePoint.requireStill(history, call);
            stream.open(point.after());
        };
        call.subscribe(query, point.after(), onOpen, stream::send);
    }

    /** An id with no data is no event, but a reader that has had no event yet then names its history when it comes back. */
    private void open(Position after) {
        response.piece(out ->
                write(new Delivery(List.of(), after), progressAsEvents ? out : out.raw(idPrefix + after + "\n")));
    }

    private void send(Delivery delivery) {
        response.piece(out -> write(delivery, out));
    }

    private void write(Delivery delivery, JsonOut out) {
        List<StoredEvent> events = delivery.events();
        for (StoredEvent event : events)
            out.raw(idPrefix + event.position() + "\ndata: ")
                    .event(event, wholeAppends)
                    .raw("\n\n");
        Position through = delivery.through();
        if (events.isEmpty() || through.isAfter(events.getLast().position())) {
            out.raw(
                    progressAsEvents
                            ? "event: progress\n" + idPrefix + through + "\ndata: {\"through\":" + through + "}\n\n"
                            : ": progress " + through + "\n\n");
        }
    }
}

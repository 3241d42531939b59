package io.kestrel.gateway.http;

import io.kestrel.gateway.call.Call;
import io.kestrel.model.Delivery;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.util.List;
import java.util.Objects;

/**
 * A subscription as server-sent events. Progress is a comment unless the client asks for events, so that a reader of
 * {@code data:} lines sees events and nothing else.
 */
final class EventStream {
    private static final String LAST_EVENT_ID = "Last-Event-ID";

    private final Response response;
    private final boolean progressAsEvents;

    private EventStream(Response response, boolean progressAsEvents) {
        this.response = response;
        this.progressAsEvents = progressAsEvents;
        response.stream("text/event-stream; charset=utf-8");
    }

    static void serve(Request request, Call call, Response response) {
        Query query = request.jsonParameter("query", FromJson::query, Query.ALL);
        Position after = resumePoint(request);
        var stream = new EventStream(
                response,
                switch (Objects.requireNonNullElse(request.parameter("progress"), "comments")) {
                    case "comments" -> false;
                    case "events" -> true;
                    default -> throw InvalidRequestException.malformed("progress", "must be comments or events");
                });
        call.subscribe(query, after, () -> stream.send(new Delivery(List.of(), after)), stream::send);
    }

    /** A client that reconnects repeats its first URL, so the header wins. */
    private static Position resumePoint(Request request) {
        Position after = Objects.requireNonNullElse(request.position("after"), Position.START);
        String lastSeen = request.header(LAST_EVENT_ID);
        return lastSeen.isEmpty() ? after : Position.of(Request.wholeNumber(LAST_EVENT_ID, lastSeen));
    }

    private void send(Delivery delivery) {
        response.piece(out -> write(delivery, out));
    }

    private void write(Delivery delivery, JsonOut out) {
        List<StoredEvent> events = delivery.events();
        for (StoredEvent event : events)
            out.raw("id: " + event.position() + "\ndata: ").event(event).raw("\n\n");
        Position through = delivery.through();
        if (events.isEmpty() || through.isAfter(events.getLast().position())) {
            out.raw(
                    progressAsEvents
                            ? "event: progress\nid: " + through + "\ndata: {\"through\":" + through + "}\n\n"
                            : ": progress " + through + "\n\n");
        }
    }
}

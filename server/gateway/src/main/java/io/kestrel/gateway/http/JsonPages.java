package io.kestrel.gateway.http;

import io.kestrel.gateway.call.Call;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.util.List;
import java.util.function.Consumer;

/** Writes a read's events into an open array, and keeps the response alive while the search finds little. */
record JsonPages(Response response, JsonOut out, Consumer<StoredEvent> writer) implements Call.PageSink {
    @Override
    public void accept(List<StoredEvent> events, boolean truncated) {
        // The read may be waiting for memory, and must then still be able to get a 503.
        if (events.isEmpty()) return;
        events.forEach(writer);
        keepAlive();
    }

    @Override
    public void searchedTo(Position position) {
        keepAlive();
    }

    private void keepAlive() {
        out.flush();
        response.keepAlive();
    }
}

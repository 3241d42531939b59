package io.kestrel.lab.torture.load;

import io.kestrel.lab.http.HttpBodies;
import io.kestrel.model.Delivery;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads a subscription's server-sent events. */
final class EventSource {
    private static final String EVENT = "data: ";
    private static final String PROGRESS = ": progress ";
    private static final int MOST_EVENTS = 500;

    private final CompletableFuture<HttpResponse<InputStream>> response;
    private final NodeHistory history;
    private @Nullable BufferedReader lines;

    private EventSource(CompletableFuture<HttpResponse<InputStream>> response, NodeHistory history) {
        this.response = response;
        this.history = history;
    }

    static Feed feed(CompletableFuture<HttpResponse<InputStream>> response, NodeHistory history) {
        var source = new EventSource(response, history);
        return new Feed(() -> CompletableFuture.supplyAsync(source::next, Thread::startVirtualThread), source::close);
    }

    private Delivery next() {
        try {
            if (lines == null)
                lines = new BufferedReader(new InputStreamReader(response.join().body(), StandardCharsets.UTF_8));
            var events = new ArrayList<StoredEvent>();
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.startsWith(PROGRESS))
                    return new Delivery(events, positionOf(Long.parseLong(line.substring(PROGRESS.length()))));
                if (line.startsWith(EVENT))
                    events.add(HttpBodies.toEvent(HttpBodies.JSON.readTree(line.substring(EVENT.length()))));
                boolean enough = events.size() >= MOST_EVENTS || (!events.isEmpty() && !lines.ready());
                if (enough) return new Delivery(events, events.getLast().position());
            }
            throw new EOFException("the stream ended");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Position positionOf(long cursor) throws IOException {
        return history.positionOf(cursor).orElseThrow(() -> new IOException("its node gave no position for " + cursor));
    }

    private void close() {
        response.thenAccept(opened -> {
            try {
                opened.body().close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}

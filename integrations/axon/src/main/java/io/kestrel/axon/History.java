package io.kestrel.axon;

import io.kestrel.client.AsyncClient;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.axonframework.eventsourcing.eventstore.ConsistencyMarker;
import org.axonframework.messaging.core.Context;
import org.axonframework.messaging.core.MessageStream;
import org.axonframework.messaging.core.SimpleEntry;
import org.axonframework.messaging.eventhandling.EventMessage;
import org.axonframework.messaging.eventhandling.TerminalEventMessage;
import org.jspecify.annotations.Nullable;

/** The matching events as of one fresh head, and then that head as the consistency marker. */
final class History implements Pages {
    static final int PAGE_EVENTS = 512;

    private final AsyncClient client;
    private final Translation translation;
    private final Query query;
    private Selection rest;
    private volatile @Nullable Position head;

    History(AsyncClient client, Translation translation, Query query, Position after) {
        this.translation = translation;
        this.client = client;
        this.query = query;
        this.rest = Selection.events(query).after(after).limit(PAGE_EVENTS);
    }

    @Override
    public CompletableFuture<Page> next() {
        Read read = head == null ? Read.of(rest) : Read.of(rest).with(Consistency.atLeast(head));
        return client.read(read).thenApplyAsync(this::toPage, KestrelEventStorageEngine.HANDLERS);
    }

    /** Empty if nothing has been read. */
    Optional<Clause> stillHolds() {
        return Optional.ofNullable(head).map(seen -> Clause.noneAfter(query, seen));
    }

    private Page toPage(ReadResult result) {
        if (head == null) head = result.head();
        List<StoredEvent> events = result.first().events();
        List<MessageStream.Entry<EventMessage>> entries = new ArrayList<>();
        for (StoredEvent event : events) entries.add(translation.toAxon(event));

        if (result.first().truncated()) {
            rest = rest.after(events.getLast().position()).before(head.next());
            return new Page(entries, false);
        }
        ConsistencyMarker marker = translation.marker(head);
        entries.add(
                new SimpleEntry<>(TerminalEventMessage.INSTANCE, Context.with(ConsistencyMarker.RESOURCE_KEY, marker)));
        return new Page(entries, true);
    }
}

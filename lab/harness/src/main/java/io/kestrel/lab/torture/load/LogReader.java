package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.Seen;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Reads one node's whole log, a page at a time. */
final class LogReader {
    private static final int PAGE_EVENTS = 10_000;
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(20);

    private final DirectDoor door;
    private final Consumer<Fact.Logged> sink;
    private long events;
    private long digest;
    private Position reached = Position.START;
    private String lastFailure = "";

    LogReader(DirectDoor door, Consumer<Fact.Logged> sink) {
        this.door = door;
        this.sink = sink;
    }

    /** False if some page could not be had within the limit. */
    boolean readToFreshHead(Duration limit) {
        var more = new AtomicBoolean(true);
        while (more.get()) {
            if (!Patience.within(limit, () -> tryPage(more))) return false;
        }
        return true;
    }

    Fact.Copy copy() {
        return new Fact.Copy(door.node(), events, digest);
    }

    String lastFailure() {
        return lastFailure;
    }

    private boolean tryPage(AtomicBoolean more) {
        Matches page;
        try {
            page = door.read(Read.of(Selection.events(Query.ALL).after(reached).limit(PAGE_EVENTS)), PAGE_TIMEOUT)
                    .first();
        } catch (CompletionException e) {
            lastFailure = String.valueOf(e.getCause());
            return false;
        }
        for (StoredEvent stored : page.events()) {
            Fact.Logged event = Facts.logged(stored);
            sink.accept(event);
            digest = Seen.fold(digest, event.digest(), event.timestamp());
            events++;
            reached = stored.position();
        }
        more.set(page.truncated());
        return !page.truncated() || !page.events().isEmpty();
    }
}

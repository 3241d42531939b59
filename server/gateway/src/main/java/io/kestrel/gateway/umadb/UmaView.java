package io.kestrel.gateway.umadb;

import io.kestrel.gateway.call.Call;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.api.Snapshot;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The log as UmaDB's clients see it: as of one fresh head, since they can ask for no other, and without markers. */
final class UmaView {
    private final Call call;
    private final Snapshot snapshot;

    UmaView(Call call) {
        this.call = call;
        this.snapshot = call.snapshot(Consistency.FRESH);
    }

    static List<StoredEvent> withoutMarkers(List<StoredEvent> events) {
        return only(events, stored -> !Tracking.isMarker(stored));
    }

    /** A view and not a copy: a page of short tags, decoded all at once, takes twenty times what it was charged. */
    static List<StoredEvent> only(List<StoredEvent> events, Predicate<StoredEvent> wanted) {
        int[] kept = IntStream.range(0, events.size())
                .filter(i -> wanted.test(events.get(i)))
                .toArray();
        if (kept.length == events.size()) return events;
        return new AbstractList<>() {
            @Override
            public StoredEvent get(int index) {
                return events.get(kept[index]);
            }

            @Override
            public int size() {
                return kept.length;
            }
        };
    }

    Position head() {
        return snapshot.head();
    }

    /**
     * Hands over pages, none of them empty, and returns how many events they held.
     *
     * @param onEmptyPage runs in place of {@code sink}
     */
    long scan(Selection selection, Consumer<List<StoredEvent>> sink, Runnable onEmptyPage) {
        call.validate(selection.query());
        return walk(new Walk(selection, sink, onEmptyPage));
    }

    /** That of the last event that a client can see, whatever its token's scope. */
    @Nullable
    Position lastPosition() {
        List<Position> found = new ArrayList<>();
        walk(new Walk(
                Selection.latest(Query.ALL),
                events -> found.add(events.getFirst().position()),
                () -> {}));
        return found.isEmpty() ? null : found.getFirst();
    }

    private long walk(Walk walk) {
        boolean more = true;
        while (more && walk.shown < walk.limit) {
            // Markers count against the store's limit but not the client's. Asking for more each time keeps a long run
            // of them cheap.
            more = call.scanBeyondScope(
                    snapshot, walk.rest.limit(Math.max(walk.limit - walk.shown, walk.hidden)), walk);
        }
        return walk.shown;
    }

    @Nullable
    StoredEvent first(Selection selection) {
        List<StoredEvent> found = new ArrayList<>();
        scan(selection.limit(1), found::addAll, () -> {});
        return found.isEmpty() ? null : found.getFirst();
    }

    @Nullable
    Tracking tracked(String source) {
        Query query = Tracking.ofSource(source);
        call.validate(query);
        List<StoredEvent> latest = snapshot.select(Selection.latest(query)).events();
        return latest.isEmpty() ? null : Tracking.on(latest.getFirst().event());
    }

    private static final class Walk implements Call.PageSink {
        private final long limit;
        private final Consumer<List<StoredEvent>> sink;
        private final Runnable onEmptyPage;
        private Selection rest;
        private long shown;
        private long hidden;

        Walk(Selection selection, Consumer<List<StoredEvent>> sink, Runnable onEmptyPage) {
            this.onEmptyPage = onEmptyPage;
            this.limit = selection.limit();
            this.sink = sink;
            this.rest = selection;
        }

        @Override
        public void accept(List<StoredEvent> events, boolean truncated) {
            if (events.isEmpty()) {
                onEmptyPage.run();
                return;
            }
            Position reached = events.getLast().position();
            rest = rest.mode() == Selection.Mode.BACKWARDS ? rest.before(reached) : rest.after(reached);
            List<StoredEvent> visible = withoutMarkers(events);
            hidden += events.size() - visible.size();
            visible = visible.subList(0, (int) Math.min(visible.size(), limit - shown));
            shown += visible.size();
            if (visible.isEmpty()) onEmptyPage.run();
            else sink.accept(visible);
        }
    }
}

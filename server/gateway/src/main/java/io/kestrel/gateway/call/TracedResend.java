package io.kestrel.gateway.call;

import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.api.Snapshot;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A retry with new trace context has another {@link ResendKey}, so it conflicts with its own first attempt. That attempt met the
 * condition, so the first event that now breaks it is one of its own.
 */
public final class TracedResend {
    private TracedResend() {}

    /**
     * The last position of these events, if they are stored already. Otherwise null.
     *
     * @param conflict a position that breaks the condition
     */
    public static @Nullable Position find(Call call, List<Event> events, Clause condition, Position conflict) {
        boolean identified = events.stream().allMatch(event -> event.id() != null && !ResendKey.NIL.equals(event.id()));
        if (!identified || events.stream().noneMatch(Event::hasTraceContext)) return null;
        Snapshot log = call.snapshot(Consistency.atLeast(conflict));
        List<StoredEvent> first = log.select(Selection.events(condition.query())
                        .after(condition.after())
                        .limit(1))
                .events();
        if (first.isEmpty()) return null;
        int index = events.stream()
                .map(Event::id)
                .toList()
                .indexOf(first.getFirst().event().id());
        long before = first.getFirst().position().value() - index - 1;
        if (index < 0 || before < 0) return null;

        var same = new AtomicInteger();
        call.scan(
                log,
                Selection.events(Query.ALL).after(Position.of(before)).limit(events.size()),
                (page, _) -> page.forEach(stored -> {
                    if (stored.event()
                            .sameAs(events.get((int) (stored.position().value() - before - 1)))) same.incrementAndGet();
                }));
        return same.get() == events.size() ? Position.of(before + events.size()) : null;
    }
}

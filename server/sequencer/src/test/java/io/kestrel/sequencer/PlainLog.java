package io.kestrel.sequencer;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The store's model, by scanning a list. It is both the index that the sequencer is given and its judge. */
public final class PlainLog {
    private final List<Event> events = new ArrayList<>();
    private final Map<String, Committed> keys = new HashMap<>();

    public long head() {
        return events.size();
    }

    public Event event(long position) {
        return events.get((int) position - 1);
    }

    public Committed add(Append append) {
        Position first = Position.of(head() + 1);
        events.addAll(append.events());
        keys.put(append.key(), new Committed(first, Position.of(head()), true));
        return new Committed(first, Position.of(head()), false);
    }

    public void truncateAfter(long position) {
        events.subList((int) position, events.size()).clear();
        keys.values().removeIf(committed -> committed.last().value() > position);
    }

    public long count(Query query, long after, long through) {
        return matches(query, after, through).count();
    }

    public History asOf(long head) {
        return new History() {
            @Override
            public long head() {
                return head;
            }

            @Override
            public long count(Query query, long after) {
                return matches(query, after, head).count();
            }

            @Override
            public long newest(Query query, long after) {
                return matches(query, after, head).max().orElse(0);
            }

            @Override
            public @Nullable Committed lookUp(String key) {
                return keys.get(key) instanceof Committed known && known.last().value() <= head ? known : null;
            }
        };
    }

    private LongStream matches(Query query, long after, long through) {
        return LongStream.rangeClosed(after + 1, through).filter(position -> query.matches(event(position)));
    }
}

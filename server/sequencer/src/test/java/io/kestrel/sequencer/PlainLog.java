package io.kestrel.sequencer;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Event;
import io.kestrel.model.Int128;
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

    private final List<Map.Entry<String, Declined>> closed = new ArrayList<>();

    public List<Event> events() {
        return events;
    }

    public int closedKeys() {
        return closed.size();
    }

    public void close(String key, Declined answer) {
        closed.add(Map.entry(key, answer.asDuplicate()));
    }

    public void truncateAfter(long position, int closedKeys) {
        truncateAfter(position);
        closed.subList(closedKeys, closed.size()).clear();
    }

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
        return asOf(head, closed.size());
    }

    public History asOf(long head, int closedKeys) {
        return new History() {
            @Override
            public long closedKeys() {
                return closedKeys;
            }

            @Override
            public long balance(String tag, List<String> taken, List<String> returned, long after) {
                return matches(Query.tagged(tag), after, head)
                        .mapToObj(position -> event(position).type())
                        .mapToLong(type -> (taken.contains(type) ? 1 : 0) - (returned.contains(type) ? 1 : 0))
                        .sum();
            }

            @Override
            public Int128 sum(String tag, List<String> types, long after) {
                return matches(Query.of(new Query.Item(types, List.of(tag))), after, head)
                        .mapToObj(
                                position -> Int128.of(event(position).amounts().getOrDefault(tag, 0L)))
                        .reduce(Int128.ZERO, Int128::plus);
            }

            @Override
            public History through(long position) {
                return asOf(position, closedKeys);
            }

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
            public @Nullable AppendResult lookUp(String key) {
                for (Map.Entry<String, Declined> entry : closed.subList(0, closedKeys)) {
                    if (entry.getKey().equals(key)) return entry.getValue();
                }
                return keys.get(key) instanceof Committed known && known.last().value() <= head ? known : null;
            }
        };
    }

    private LongStream matches(Query query, long after, long through) {
        return LongStream.rangeClosed(after + 1, through).filter(position -> query.matches(event(position)));
    }
}

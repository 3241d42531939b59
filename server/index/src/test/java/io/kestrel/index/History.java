package io.kestrel.index;

import io.kestrel.index.api.AmountSum;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A log in a list, which answers every question by a plain scan. */
public final class History {
    final ChainHead origin;
    final List<Batch> batches = new ArrayList<>();
    final List<String> keys = new ArrayList<>();
    final List<ControlRecord.KeyClosed> closedKeys = new ArrayList<>();

    private final List<Event> events = new ArrayList<>();
    private final Map<String, KeyRange> ranges = new HashMap<>();
    private final Map<ChainHead, Control> controlAt = new HashMap<>();
    private final Map<String, Rule> rules = new TreeMap<>();

    /** What the control records add up to at one head. */
    record Control(int closedKeys, List<Rule> rules) {}

    public History(ChainHead origin) {
        this.origin = origin;
    }

    ChainHead head() {
        return batches.isEmpty() ? origin : batches.getLast().head();
    }

    public Batch append(String key, Event... appended) {
        return commit(Map.of(key, List.of(appended)));
    }

    Batch commit(Map<String, List<Event>> appends) {
        return commit(appends, List.of());
    }

    Batch commit(Map<String, List<Event>> appends, List<ControlRecord> records) {
        List<EncodedAppend> encoded = new ArrayList<>();
        appends.forEach((key, appended) -> {
            long first = origin.position() + events.size() + 1;
            events.addAll(appended);
            keys.add(key);
            ranges.put(key, new KeyRange(first, first + appended.size() - 1));
            encoded.add(EncodedAppend.of(key, appended));
        });
        batches.add(Batch.seal(head(), 1, RandomTraffic.START_MILLIS + events.size(), encoded, records));
        for (ControlRecord record : records) {
            switch (record) {
                case ControlRecord.KeyClosed closed -> closedKeys.add(closed);
                case ControlRecord.RuleAdded(Rule rule) -> rules.put(rule.name(), rule);
                case ControlRecord.RuleRemoved(String name) -> rules.remove(name);
                case ControlRecord.RowSet _, ControlRecord.RowRemoved _ -> {}
                case ControlRecord.FollowUpEnded _ -> {}
            }
        }
        controlAt.put(head(), new Control(closedKeys.size(), List.copyOf(rules.values())));
        return batches.getLast();
    }

    boolean hasClosed(String key) {
        return closedKeys.stream().anyMatch(closed -> closed.key().equals(key));
    }

    Control controlAt(ChainHead head) {
        return head.equals(origin) ? new Control(0, List.of()) : Objects.requireNonNull(controlAt.get(head));
    }

    /** Every tag through this position, in no order. */
    Stream<String> tags(long through) {
        return events.stream()
                .limit(through - origin.position())
                .flatMap(event -> event.tags().stream())
                .distinct();
    }

    List<Batch> after(ChainHead head) {
        return batches.stream().filter(batch -> head.isBefore(batch.head())).toList();
    }

    AmountSum sum(String tag, List<String> types, long after, long through) {
        return matches(Query.of(new Query.Item(types, List.of(tag))), after, through, false)
                .mapToObj(position -> events.get((int) (position - origin.position() - 1))
                        .amounts()
                        .get(tag))
                .filter(Objects::nonNull)
                .map(AmountSum::of)
                .reduce(AmountSum.ZERO, AmountSum::plus);
    }

    String typeAt(long position) {
        return events.get((int) (position - origin.position() - 1)).type();
    }

    boolean hasUncodedTypes() {
        return events.stream().map(Event::type).distinct().count() > TypeCodes.MAX;
    }

    /** For each type on the tag, its positions in the range. */
    Map<String, List<Long>> positionsByType(String tag, long after, long through) {
        return matches(Query.tagged(tag), after, through, false)
                .boxed()
                .collect(Collectors.groupingBy(position ->
                        events.get((int) (position - origin.position() - 1)).type()));
    }

    /** Newest first if backwards. */
    LongStream matches(Query query, long after, long through, boolean backwards) {
        long first = Math.max(after, origin.position()) + 1;
        long last = Math.min(through, head().position());
        return LongStream.rangeClosed(first, last)
                .map(position -> backwards ? first + last - position : position)
                .filter(position -> query.matches(events.get((int) (position - origin.position() - 1))));
    }

    @Nullable
    KeyRange lookUp(String key, long head) {
        KeyRange range = ranges.get(key);
        return range != null && range.last() <= head ? range : null;
    }
}

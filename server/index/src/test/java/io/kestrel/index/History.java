package io.kestrel.index;

import io.kestrel.index.api.KeyRange;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A log in a list, which answers every question by a plain scan. */
public final class History {
    final ChainHead origin;
    final List<Batch> batches = new ArrayList<>();
    final List<String> keys = new ArrayList<>();

    private final List<Event> events = new ArrayList<>();
    private final Map<String, KeyRange> ranges = new HashMap<>();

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
        List<EncodedAppend> encoded = new ArrayList<>();
        appends.forEach((key, appended) -> {
            long first = origin.position() + events.size() + 1;
            events.addAll(appended);
            keys.add(key);
            ranges.put(key, new KeyRange(first, first + appended.size() - 1));
            encoded.add(EncodedAppend.of(key, appended));
        });
        batches.add(Batch.seal(head(), 1, RandomTraffic.START_MILLIS + events.size(), encoded));
        return batches.getLast();
    }

    List<Batch> after(ChainHead head) {
        return batches.stream()
                .filter(batch -> batch.firstPosition() > head.position())
                .toList();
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

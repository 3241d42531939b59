package io.kestrel.node.consumer;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EventBlock;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Query;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.AnswerSize;
import io.kestrel.node.state.AppliedLog;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a consumer's messages in the log, a few milliseconds' worth at a time. It decodes no event. For one thread. */
final class MessageFinder {
    static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A stretch this short is always finished, so that a search gets on however slow the disk is. */
    private static final long LEAST_SPAN = 4096;
    /** A message with more goes alone. */
    private static final int MOST_ORDER_KEYS = 1000;

    private static final long MOST_KEY_BYTES_A_STEP = 1 << 20;

    /** A larger query is decoded for each search, which costs more than that anyway. */
    private static final int MOST_KEPT_QUERY_BYTES = 4 << 10;

    private static final int NAME_BYTES = 128;

    /** No message through {@code searchedThrough} is missing. */
    record Found(List<MessageOutline> messages, long searchedThrough) {}

    private final String name;
    private final long startsAfter;
    private final byte[] orderBy;
    private final OwnKeys ownKeys;
    private final AppliedLog applied;
    private @Nullable Query keptQuery;
    private long span = LEAST_SPAN;

    MessageFinder(ConsumerDefinition consumer, AppliedLog applied) {
        this.name = consumer.name();
        this.startsAfter = consumer.after().value();
        this.orderBy = consumer.orderBy().getBytes(StandardCharsets.UTF_8);
        this.ownKeys = new OwnKeys(consumer);
        this.applied = applied;
    }

    /**
     * The first messages in {@code (after, through]}. Neither bound may lie within a message.
     *
     * @param orderKey if given, only those that have it
     */
    Found search(IndexView view, @Nullable String orderKey, long after, long through, int mostEvents) {
        if (orderKey != null && ownKeys.contains(orderKey)) {
            long position = ownKeys.positionIn(orderKey);
            return new Found(
                    position > after && position <= through ? outline(view, new long[] {position}) : List.of(),
                    through);
        }
        long dueNanos = System.nanoTime() + STEP_NANOS;
        long end = after + Math.min(span, through - after);
        Query query = query(view);
        Supplier<long[]> find =
                () -> view.find(orderKey == null ? query : tagged(query, orderKey), after, end, false, mostEvents);
        long[] found;
        try {
            found = end - after <= LEAST_SPAN ? find.get() : TimeLimit.until(dueNanos, find);
        } catch (OutOfTimeException _) {
            span = Math.max(LEAST_SPAN, (end - after) / 4);
            return new Found(List.of(), after);
        }
        if (end < through && found.length < mostEvents) span *= 2;
        long knownThrough = found.length < mostEvents ? end : found[mostEvents - 1];
        List<MessageOutline> messages = outline(view, query, found, orderKey == null ? knownThrough : 0, dueNanos);
        if (messages.isEmpty()) return new Found(messages, knownThrough);
        long last = messages.getLast().last();
        return new Found(messages, last < found[found.length - 1] ? last : Math.max(last, knownThrough));
    }

    /** The messages that begin at the first few of these positions, which ascend. There is at least one. */
    List<MessageOutline> outline(IndexView view, long[] positions) {
        return outline(view, query(view), positions, 0, System.nanoTime() + STEP_NANOS);
    }

    /** For a position that a worker has named. Null if no message has an event there. */
    @Nullable
    MessageOutline messageAt(IndexView view, long position) {
        if (position <= startsAfter || position > view.head()) return null;
        long[] found = view.find(query(view), position - 1, position, false, 1);
        return found.length == 0 ? null : outline(view, found).getFirst();
    }

    /** @param completeThrough as far as here, these events are all that match the query in their appends */
    private List<MessageOutline> outline(
            IndexView view, Query query, long[] events, long completeThrough, long dueNanos) {
        List<MessageOutline> messages = new ArrayList<>();
        long keyBytes = 0;
        Batch batch = null;

        for (int next = 0; next < events.length && keyBytes < MOST_KEY_BYTES_A_STEP; ) {
            if (batch == null || events[next] > batch.lastPosition()) {
                if (next > 0 && System.nanoTime() - dueNanos > 0) break;
                batch = applied.batchAt(events[next]);
            }
            long end = batch.appendEnd(events[next]);
            int from = next;
            while (next < events.length && events[next] <= end) next++;
            long[] known = Arrays.copyOfRange(events, from, next);
            MessageOutline message =
                    describe(batch, end <= completeThrough ? known : allMatchesBeside(known, batch, view, query));
            messages.add(message);
            for (String key : message.orderKeys()) keyBytes += OrderKeys.heapBytes(key);
        }
        return messages;
    }

    /** Those of the append that has these. */
    private long[] allMatchesBeside(long[] known, Batch batch, IndexView view, Query query) {
        long end = batch.appendEnd(known[0]);
        long after = known[0] - 1;
        while (after > startsAfter && after >= batch.firstPosition() && batch.appendEnd(after) == end) after--;
        return known.length == end - after ? known : view.find(query, after, end, false, (int) (end - after));
    }

    private MessageOutline describe(Batch batch, long[] positions) {
        var keys = new KeyCollector();
        int bytes = 0;
        for (long position : positions) {
            EventBlock block = batch.blockAt(position);
            bytes += AnswerSize.ofUnread(block.length(position) + block.writerLength(position));
            if (orderBy.length > 0) batch.scan(keys, position - 1, () -> false);
        }
        boolean goesAlone = keys.found.size() > MOST_ORDER_KEYS;
        List<String> orderKeys = keys.found.isEmpty() ? ownKeys.of(positions[0]) : List.copyOf(keys.found);
        return new MessageOutline(new EventPositions(positions), goesAlone ? List.of() : orderKeys, goesAlone, bytes);
    }

    Query query(IndexView view) {
        if (keptQuery != null) return keptQuery;
        Query query = ConsumerRows.named(name, view)
                .orElseThrow(
                        () -> new UnavailableException("the leader's index is catching up", Duration.ofMillis(100)))
                .definition()
                .query();
        long bytes = query.items().stream()
                .flatMap(item -> Stream.concat(item.types().stream(), item.tags().stream()))
                .mapToLong(each -> NAME_BYTES + 2L * each.length())
                .sum();
        if (bytes <= MOST_KEPT_QUERY_BYTES) keptQuery = query.matchesEverything() ? Query.ALL : query;
        return query;
    }

    private static Query tagged(Query query, String tag) {
        if (query.matchesEverything()) return Query.tagged(tag);
        return new Query(query.items().stream()
                .map(item -> new Query.Item(
                        item.types(),
                        Stream.concat(item.tags().stream(), Stream.of(tag)).toList()))
                .toList());
    }

    private final class KeyCollector implements Batch.Visitor {
        private final Set<String> found = new TreeSet<>();

        @Override
        public void key(long firstPosition, long lastPosition, byte[] bytes, int offset, int length) {}

        @Override
        public void type(long position, byte[] bytes, int offset, int length) {}

        @Override
        public void tag(long position, byte[] bytes, int offset, int length) {
            if (length >= orderBy.length
                    && found.size() <= MOST_ORDER_KEYS
                    && Arrays.equals(bytes, offset, offset + orderBy.length, orderBy, 0, orderBy.length))
                found.add(new String(bytes, offset, length, StandardCharsets.UTF_8));
        }
    }
}

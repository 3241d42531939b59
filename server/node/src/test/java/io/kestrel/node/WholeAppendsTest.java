package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.Clause;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.api.Subscription;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether an event is the last of its append to match, compared with a scan of a list. */
class WholeAppendsTest {
    private final Random random = new Random(Long.getLong("seed", 1));
    private final List<Event> log = new ArrayList<>();
    private final List<Integer> appendEnds = new ArrayList<>();
    private int continued;

    @ParameterizedTest
    @ValueSource(ints = {EntryFormat.COMPRESSED_SEGMENTS, EntryFormat.NEWEST})
    void everyReadAndDeliverySaysSoInMemoryAndOnDisk(int format, @TempDir Path folder) {
        boolean isOfAnEarlierRelease = format < EntryFormat.LEAST_SERVED;
        for (int life = 0; life < 2; life++) {
            if (isOfAnEarlierRelease) writeAppendsIn(format, folder);
            try (ScriptedNode node = new ScriptedNode(folder).committingAtOnce()) {
                for (int i = 0; i < 100 && !isOfAnEarlierRelease; i++) node.commit(Append.of(nextAppend()));
                for (int i = 0; i < 400; i++) check(node, selection());
                for (int i = 0; i < 10; i++) follow(node, query());
            }
        }
        assertThat(continued).isGreaterThan(1000);
    }

    @Test
    void missedEventsGoByAllTheClausesTogether(@TempDir Path folder) {
        try (ScriptedNode node = new ScriptedNode(folder).committingAtOnce()) {
            node.commit(Append.of(Event.of("Sold", "a"), Event.of("Sold", "b"), Event.of("Sold", "c")));
            node.commit(Append.of(Event.of("Sold", "a")));

            var conflict = (Conflict) node.send(Append.of(Event.of("Sold", "a"))
                            .onlyIf(
                                    Clause.noneAfter(Query.tagged("a"), Position.START),
                                    Clause.noneAfter(Query.tagged("b"), Position.START))
                            .askingForMissed())
                    .join();

            assertThat(Objects.requireNonNull(conflict.missed()).events())
                    .extracting(StoredEvent::lastOfAppend)
                    .containsExactly(false, true, true);
        }
    }

    private void writeAppendsIn(int format, Path folder) {
        try (SegmentLog stored = SegmentLog.open(folder.resolve("log"), LogOptions.tiny())) {
            for (int i = 0; i < 100; i++) {
                long term = Math.max(1, stored.termAt(stored.lastIndex()));
                var append = EncodedAppend.of("key-" + log.size(), nextAppend());
                Batch batch = Batch.seal(stored.head(), term, 1, List.of(append), List.of(), format);
                stored.append(List.of(new LogEntry(stored.lastIndex() + 1, term, LogEntry.Kind.BATCH, batch.bytes())));
            }
        }
    }

    private List<Event> nextAppend() {
        List<Event> events = Stream.generate(() -> Event.of("T" + random.nextInt(2), tag()))
                .limit(1 + random.nextInt(random.nextInt(10) == 0 ? 200 : 5))
                .toList();
        log.addAll(events);
        events.forEach(_ -> appendEnds.add(log.size()));
        return events;
    }

    private Selection selection() {
        Selection selection = Selection.events(query())
                .after(Position.of(random.nextInt(log.size())))
                .limit(random.nextBoolean() ? 1 + random.nextInt(3) : Selection.NO_LIMIT);
        if (random.nextBoolean()) selection = selection.before(Position.of(random.nextInt(log.size())));
        return random.nextBoolean() ? selection : selection.backwards();
    }

    private void check(ScriptedNode node, Selection selection) {
        check(selection.query(), node.read(selection).first().events());
    }

    private void follow(ScriptedNode node, Query query) {
        try (Subscription subscription = node.store()
                .subscribe(query, Position.START, ScriptedNode.caller())
                .join()) {
            Delivery delivery;
            do {
                delivery = subscription.next();
                check(query, delivery.events());
            } while (delivery.through().value() < log.size());
        }
    }

    private void check(Query query, List<StoredEvent> events) {
        for (StoredEvent stored : events) {
            int position = (int) stored.position().value();
            boolean continues = IntStream.range(position, appendEnds.get(position - 1))
                    .anyMatch(later -> query.matches(log.get(later)));
            assertThat(stored.lastOfAppend()).as("%d in %s", position, query).isEqualTo(!continues);
            if (continues) continued++;
        }
    }

    private Query query() {
        return switch (random.nextInt(5)) {
            case 0 -> Query.ALL;
            case 1 -> Query.ofTypes("T0");
            case 2 -> Query.tagged(tag()).or(Query.tagged(tag()));
            default -> Query.tagged(tag());
        };
    }

    private String tag() {
        return "tag:" + random.nextInt(random.nextBoolean() ? 3 : 40);
    }
}

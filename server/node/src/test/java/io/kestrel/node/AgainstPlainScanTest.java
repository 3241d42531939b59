package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TimeRange;
import io.kestrel.node.api.Subscription;
import io.kestrel.node.config.NodeSize;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random conditions, reads, counts and subscriptions, compared with a scan of a list. Everything is tiny, so that they
 * cross the ends of batches, segments, the window, the index's memory and its files, and restarts too.
 */
@Tag("slow")
class AgainstPlainScanTest {
    private static final List<String> TYPES = List.of("Held", "Sold", "sold", "Zurück");
    private static final List<String> TAGS =
            List.of("a", "a\0", "ab", "b", "é", "e\u0301", "seat:1", "seat:10", "x".repeat(1024));

    private final List<StoredEvent> log = new ArrayList<>();
    private final Map<Append, Committed> acknowledged = new LinkedHashMap<>();
    private Random random = new Random(0);
    private long origin;

    @ParameterizedTest
    @ValueSource(longs = {0, 30_000_000_000L})
    void theNodeAgreesWithAPlainScan(long firstAfter, @TempDir Path folder) {
        long seed = Long.getLong("seed", System.nanoTime());
        random = new Random(seed);
        origin = firstAfter;
        NodeSize size = NodeSize.tiny().withLog(LogOptions.tiny().startingAfter(origin));
        try {
            for (int life = 0; life < 3; life++) {
                try (ScriptedNode node = new ScriptedNode(folder, size).committingAtOnce()) {
                    live(node);
                }
            }
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError(
                    "replay with ./kestrel test AgainstPlainScanTest -Dseed=" + seed + ": " + failure, failure);
        }
    }

    private void live(ScriptedNode node) {
        Query followed = query();
        Position from = position();
        // It may be a time that comes while the subscription waits.
        long sinceMillis = random.nextBoolean() ? time() : System.currentTimeMillis() + random.nextInt(300);
        try (Subscription subscription =
                node.store().subscribe(followed, from, ScriptedNode.caller()).join()) {
            subscription.beginAt(sinceMillis);
            AtomicLong end = new AtomicLong(Long.MAX_VALUE);
            var delivered = CompletableFuture.supplyAsync(() -> drain(subscription, end), Thread::startVirtualThread);
            for (int round = 0; round < 40; round++) {
                appendRivals(node);
                for (int i = 0; i < 10; i++) checkRead(node);
                checkResend(node);
            }
            end.set(head());
            assertThat(delivered.join())
                    .isEqualTo(
                            during(new TimeRange(sinceMillis, Long.MAX_VALUE), scan(followed, from.value(), head())));
        }
    }

    private static List<StoredEvent> drain(Subscription subscription, AtomicLong end) {
        List<StoredEvent> events = new ArrayList<>();
        Delivery delivery;
        do {
            delivery = subscription.next();
            events.addAll(delivery.events());
        } while (delivery.through().value() < end.get());
        return events;
    }

    /** Sends them all at once, and then checks each answer against the order that the node chose. */
    private void appendRivals(ScriptedNode node) {
        List<Append> rivals =
                Stream.generate(this::append).limit(1 + random.nextInt(24)).toList();
        List<AppendResult> answers = rivals.stream().map(node::send).toList().stream()
                .map(CompletableFuture::join)
                .toList();
        long before = head();
        log.addAll(node.read(Selection.events(Query.ALL).after(Position.of(before)))
                .first()
                .events());

        long committedEvents = 0;
        for (int i = 0; i < rivals.size(); i++) {
            Append append = rivals.get(i);
            if (answers.get(i) instanceof Committed at) {
                assertThat(scan(Query.ALL, at.first().value() - 1, at.last().value()))
                        .extracting(StoredEvent::event)
                        .isEqualTo(append.events());
                for (Clause clause : append.condition().clauses())
                    assertThat(matches(clause, at.first().value() - 1)).isLessThanOrEqualTo(clause.tolerate());
                acknowledged.put(append, at);
                committedEvents += append.events().size();
            } else {
                BrokenClause broken = (BrokenClause) ((Conflict) answers.get(i)).cause();
                Clause clause = append.condition().clauses().get(broken.clause());
                assertThat(scan(
                                clause.query(),
                                broken.position().value() - 1,
                                broken.position().value()))
                        .hasSize(1);
                assertThat(matches(clause, broken.position().value())).isGreaterThan(clause.tolerate());
            }
        }
        assertThat(head()).isEqualTo(before + committedEvents);
    }

    private void checkRead(ScriptedNode node) {
        Selection all = Selection.events(query())
                .after(position())
                .before(random.nextBoolean() ? Position.END : position())
                .during(new TimeRange(time(), random.nextInt(3) > 0 ? Long.MAX_VALUE : time()));
        int limit = random.nextInt(random.nextBoolean() ? 4 : 2000);
        List<StoredEvent> expected = during(
                all.times(), scan(all.query(), all.after().value(), all.before().value() - 1));
        boolean cut = expected.size() > limit;

        ReadResult result = node.read(
                all.limit(limit),
                all.backwards().limit(limit),
                Selection.count(all.query())
                        .after(all.after())
                        .before(all.before())
                        .during(all.times()));

        assertThat(result.head().value()).isEqualTo(head());
        assertThat(result.matches().get(2)).isEqualTo(Matches.counted(expected.size()));
        assertThat(result.matches().get(0))
                .isEqualTo(Matches.of(expected.stream().limit(limit).toList(), cut));
        Matches backwards = result.matches().get(1);
        // Two long answers may not fit one reply, and then the second must say so.
        assertThat(backwards.events())
                .isEqualTo(expected.reversed().subList(0, backwards.events().size()));
        assertThat(backwards.truncated()).isEqualTo(backwards.events().size() < expected.size());
        if (limit < 100) assertThat(backwards.events()).hasSize(Math.min(limit, expected.size()));
    }

    private void checkResend(ScriptedNode node) {
        if (acknowledged.isEmpty()) return;
        var earlier = List.copyOf(acknowledged.entrySet()).get(random.nextInt(acknowledged.size()));
        Committed duplicate =
                new Committed(earlier.getValue().first(), earlier.getValue().last(), true);
        assertThat(node.commit(earlier.getKey())).isEqualTo(duplicate);
        assertThat(node.store()
                        .lookUp(earlier.getKey().key(), Consistency.FRESH, ScriptedNode.caller())
                        .join()
                        .committed())
                .isEqualTo(duplicate);
    }

    private long matches(Clause clause, long through) {
        return scan(clause.query(), clause.after().value(), through).size();
    }

    private List<StoredEvent> scan(Query query, long after, long through) {
        return log.stream()
                .filter(stored -> stored.position().value() > after
                        && stored.position().value() <= through
                        && query.matches(stored.event()))
                .toList();
    }

    private static List<StoredEvent> during(TimeRange times, List<StoredEvent> events) {
        return events.stream()
                .filter(stored -> stored.timestampMillis() >= times.sinceMillis()
                        && stored.timestampMillis() < times.untilMillis())
                .toList();
    }

    /** None, or within a millisecond of some event's. */
    private long time() {
        if (log.isEmpty() || random.nextBoolean()) return 0;
        return log.get(random.nextInt(log.size())).timestampMillis() + random.nextInt(3) - 1;
    }

    private long head() {
        return origin + log.size();
    }

    private Append append() {
        List<Event> events = Stream.generate(() -> Event.of(
                        TYPES.get(random.nextInt(TYPES.size())), some(TAGS, 4), Data.of("#" + random.nextInt())))
                .limit(1 + random.nextInt(4))
                .toList();
        Append append = Append.of(events)
                .onlyIf(new Condition(
                        Stream.generate(this::clause).limit(random.nextInt(3)).toList()));
        return random.nextBoolean() ? append : append.withKey("key-" + random.nextLong());
    }

    private Clause clause() {
        Clause plain = Clause.noneAfter(query(), random.nextBoolean() ? Position.of(head()) : position());
        return random.nextInt(3) == 0
                ? plain
                : new Clause(plain.query(), plain.after(), matches(plain, head()) + random.nextInt(6));
    }

    private Position position() {
        return random.nextInt(4) == 0 ? Position.START : Position.of(origin + random.nextInt(log.size() + 1));
    }

    private Query query() {
        return new Query(Stream.generate(() -> new Query.Item(some(TYPES, 2), some(TAGS, 3)))
                .limit(random.nextInt(4))
                .toList());
    }

    private List<String> some(List<String> names, int most) {
        return random.ints(random.nextInt(most + 1), 0, names.size())
                .mapToObj(names::get)
                .toList();
    }
}

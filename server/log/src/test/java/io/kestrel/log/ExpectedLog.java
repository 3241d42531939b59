package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.EntryLink;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.read.BatchCursor;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.repair.EntrySource;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.StoredEvent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a log should hold, kept in plain lists, and a source of random entries to add to it. */
final class ExpectedLog {
    private final ChainHead origin;
    private final RandomGenerator random;
    private final List<LogEntry> entries = new ArrayList<>();
    private final List<Fingerprint> chains = new ArrayList<>();
    private final List<StoredEvent> events = new ArrayList<>();
    private long term = 1;
    private boolean controlRecords;
    private boolean links;
    private int batchesLeftWithoutEvents;

    ExpectedLog(ChainHead origin, RandomGenerator random) {
        this.origin = origin;
        this.random = random;
    }

    /** From now on batches may end in control records, and runs of them hold nothing else. Until then it draws nothing for those. */
    void addControlRecords() {
        controlRecords = true;
    }

    /** The next barrier begins the entry chain. This draws nothing. */
    void linkEntries() {
        links = true;
    }

    static Event randomEvent(RandomGenerator random) {
        byte[] data = new byte[random.nextInt(20) == 0 ? random.nextInt(3000) : random.nextInt(60)];
        random.nextBytes(data);
        List<String> tags = IntStream.range(0, random.nextInt(4))
                .mapToObj(i -> "tâg:" + random.nextInt(50))
                .toList();
        Event event = Event.of("Type" + random.nextInt(5), tags, Data.wrap(data));
        if (random.nextInt(4) == 0) event = event.withId(new UUID(random.nextLong(), random.nextLong()));
        return random.nextInt(4) == 0
                ? event.withMetadata(Map.of("by", "ada", "trace", "t" + random.nextInt()))
                : event;
    }

    /** Adds and returns entries: mostly batches that chain, some that do not, and control entries. */
    List<LogEntry> grow(int count) {
        for (int i = 0; i < count; i++) {
            if (random.nextInt(10) == 0) term++;
            switch (random.nextInt(10)) {
                case 0 -> add(LogEntry.Kind.NO_OP, new byte[0], head());
                case 1 -> add(LogEntry.Kind.BARRIER, barrier(Long.toString(random.nextLong())), head());
                case 2 -> addBatch(new ChainHead(head().position(), new ChainHash(1, random.nextLong()), 0));
                case 3 -> repeatLastEntry();
                default -> addBatch(head());
            }
        }
        return List.copyOf(entries.subList(entries.size() - count, entries.size()));
    }

    LogEntry addBarrier(String text) {
        add(LogEntry.Kind.BARRIER, barrier(text), head());
        return entries.getLast();
    }

    private byte[] barrier(String text) {
        byte[] payload = text.getBytes(StandardCharsets.UTF_8);
        return links ? EntryLink.beginningTheChain(payload) : payload;
    }

    void truncateAfter(long index) {
        entries.subList((int) index, entries.size()).clear();
        chains.subList((int) index, chains.size()).clear();
        events.subList((int) (head().position() - origin.position()), events.size())
                .clear();
        term++;
    }

    long lastIndex() {
        return entries.size();
    }

    ChainHead head() {
        return chainAt(lastIndex());
    }

    ChainHead chainAt(long index) {
        return fingerprintAt(index).chain();
    }

    Fingerprint fingerprintAt(long index) {
        return index == 0 ? new Fingerprint(0, 0, origin) : chains.get((int) index - 1);
    }

    LogEntry entry(long index) {
        return entries.get((int) index - 1);
    }

    /** A healthy replica with these entries, which hands out a few at a time. */
    EntrySource asPeer() {
        return (first, last, anchor) -> {
            assertThat(anchor).isEqualTo(fingerprintAt(anchor.index()));
            return List.copyOf(entries.subList((int) first - 1, (int) Math.min(last, first + random.nextInt(8))));
        };
    }

    void assertHeldBy(SegmentLog log) {
        assertThat(unreadableIn(log)).as("reads that met damage").isZero();
        List<StoredEvent> walked = new ArrayList<>();
        BatchCursor cursor = log.batchesAfter(origin);
        for (Batch batch = cursor.next(); batch != null; batch = cursor.next()) {
            for (long p = batch.firstPosition(); p <= batch.lastPosition(); p++) walked.add(batch.event(p));
        }
        same(events, walked);
        if (controlRecords) assertEachHeadLeadsToTheNext(log);
    }

    /** Several heads share a position, and a cursor must resume from the very one that it is given. */
    private void assertEachHeadLeadsToTheNext(SegmentLog log) {
        for (long index = 1; index <= lastIndex(); index++) {
            if (chainAt(index).equals(chainAt(index - 1))) continue;
            Batch next =
                    Objects.requireNonNull(log.batchesAfter(chainAt(index - 1)).next());
            same(ByteBuffer.wrap(entry(index).payload()), ByteBuffer.wrap(next.bytes()));
        }
        assertThat(log.batchesAfter(head()).next()).isNull();
    }

    /** Reads everything in every way. Each read must be right or report damage; returns how many did that. */
    int unreadableIn(SegmentLog log) {
        same(lastIndex(), log.lastIndex());
        same(head(), log.head());
        same(0L, log.termAt(lastIndex() + 1));
        int damaged = 0;
        for (LogEntry entry : entries) {
            damaged += rightOrDamaged(entry, () -> log.entry(entry.index()));
            damaged += rightOrDamaged(entry.term(), () -> log.termAt(entry.index()));
            damaged += rightOrDamaged(fingerprintAt(entry.index()), () -> log.fingerprintAt(entry.index()));
        }
        for (StoredEvent event : events) {
            long position = event.position().value();
            damaged += rightOrDamaged(event, () -> log.event(position));
            damaged += rightOrDamaged(event, () -> log.batchAt(position).event(position));
        }
        return damaged;
    }

    static int rightOrDamaged(Object expected, Supplier<Object> read) {
        try {
            same(expected, read.get());
            return 0;
        } catch (DamagedLogException e) {
            return 1;
        }
    }

    /** The simulation makes millions of these, for which a fluent assertion is too slow. */
    private static void same(Object expected, Object actual) {
        if (!expected.equals(actual)) throw new AssertionError("expected " + expected + " but read " + actual);
    }

    private void addBatch(ChainHead previous) {
        // The layouts alternate, so that every segment has both. This draws nothing.
        int format = entries.size() % 3 == 0 ? EntryFormat.COMPRESSED_BATCHES - 1 : EntryFormat.COMPRESSED_BATCHES;
        List<Event> added = new ArrayList<>();
        List<EncodedAppend> appends = new ArrayList<>();
        List<ControlRecord> records = controlRecords ? randomRecords() : List.of();
        for (int left = batchesLeftWithoutEvents > 0 ? 0 : 1 + random.nextInt(2); left > 0; left--) {
            List<Event> some = Stream.generate(() -> randomEvent(random))
                    .limit(1 + random.nextInt(2))
                    .map(event -> padded(event, format))
                    .toList();
            appends.add(EncodedAppend.of("key-" + random.nextLong(), some));
            added.addAll(some);
        }
        Batch batch =
                Batch.seal(previous, term, random.nextLong(1000) + 100L * entries.size(), appends, records, format);
        boolean chains = previous.equals(head());
        for (int i = 0; chains && i < added.size(); i++) {
            events.add(
                    new StoredEvent(Position.of(previous.position() + 1 + i), batch.timestampMillis(), added.get(i)));
        }
        add(LogEntry.Kind.BATCH, batch.bytes(), chains ? batch.head() : head());
    }

    /** Makes some batches large enough to be compressed, and some events large enough for a block each. */
    private Event padded(Event event, int format) {
        if (format < EntryFormat.COMPRESSED_BATCHES || entries.size() % 2 == 0) return event;
        int zeros = entries.size() % 5 == 0 ? 13_000 : 2_048;
        return event.withData(
                Data.wrap(Arrays.copyOf(event.data().sharedArray(), event.data().size() + zeros)));
    }

    private List<ControlRecord> randomRecords() {
        if (batchesLeftWithoutEvents > 0) batchesLeftWithoutEvents--;
        else if (random.nextBoolean()) batchesLeftWithoutEvents = 1 + random.nextInt(random.nextBoolean() ? 2 : 20);
        var answer = new AppendResult.Declined(new AppendResult.Abandoned(), Position.of(head().position()), false);
        return Stream.<ControlRecord>generate(() -> random.nextInt(4) == 0
                        ? new ControlRecord.RuleAdded(Rule.onPrefix("rule", "tâg:", random.nextInt(9), "Type0"))
                        : new ControlRecord.KeyClosed("k".repeat(random.nextInt(300)) + random.nextLong(), answer))
                .limit(random.nextInt(batchesLeftWithoutEvents > 0 ? 1 : 0, 3))
                .toList();
    }

    private void repeatLastEntry() {
        if (entries.isEmpty()) addBatch(head());
        else add(entries.getLast().kind(), entries.getLast().payload(), head());
    }

    private void add(LogEntry.Kind kind, byte[] payload, ChainHead chain) {
        entries.add(new LogEntry(entries.size() + 1, term, kind, payload));
        chains.add(EntryLink.fingerprintOf(entries.getLast(), fingerprintAt(chains.size()), chain));
    }
}

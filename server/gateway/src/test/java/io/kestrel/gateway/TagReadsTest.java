package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.EventIndex;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.api.IndexAccess;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The event loop answers from a real index. The store behind it is empty, and counts the reads that are passed on to it. */
class TagReadsTest extends GatewayTest {
    private static final Selection SEAT = Selection.newest(Query.tagged("seat:é"));
    private static final List<String> TYPES = List.of("Held", "Sold", "Rückgabe", "NeverUsed");

    private final Random random = new Random(1);
    private final List<StoredEvent> log = new ArrayList<>();
    private final Queue<Runnable> signals = new ConcurrentLinkedQueue<>();
    private final AtomicInteger freshReads = new AtomicInteger();
    private final AtomicInteger answered = new AtomicInteger();
    private final RawExchange exchange = new RawExchange(connect());
    private volatile CompletableFuture<IndexAccess.Goal> round = new CompletableFuture<>();
    private volatile boolean ready = true;
    private EventIndex index;

    @BeforeEach
    void openIndex(@TempDir Path folder) {
        index = EventIndex.open(folder, IndexOptions.SMALL, () -> Long.MAX_VALUE);
        store.index = new IndexAccess() {
            @Override
            public @Nullable IndexView view() {
                return ready ? index.view().withoutFileReads() : null;
            }

            @Override
            public CompletableFuture<Goal> freshGoal() {
                CompletableFuture<Goal> joined = round;
                freshReads.incrementAndGet();
                return joined;
            }

            @Override
            public void onNextView(Runnable signal) {
                signals.add(signal);
            }

            @Override
            public void answered(long arrivalNanos) {
                answered.incrementAndGet();
            }
        };
    }

    @AfterEach
    void closeIndex() {
        ready = false;
        index.close();
    }

    @Test
    void itsAnswersAreThoseOfAPlainScan() {
        for (int i = 0; i < 400; i++) {
            commit(Event.of(TYPES.get(random.nextInt(3)), anyTag(), anyTag()));
            List<Selection> selections =
                    Stream.generate(this::anySelection).limit(random.nextInt(6)).toList();
            var read = new Read(selections, Consistency.atLeast(Position.of(random.nextInt(log.size() + 1))));

            assertThat(FromWire.readResult(exchange.ask(request(i, read)).getRead()))
                    .as("%s", read)
                    .isEqualTo(new ReadResult(
                            Position.of(log.size()),
                            selections.stream().map(this::scan).toList()));
        }
        assertThat(store.reads).hasValue(0);
        assertThat(answered).hasValue(400);
    }

    @Test
    void itsAnswersStayRightWhileEventsMoveToTheFiles(@TempDir Path other) {
        index.close();
        index = EventIndex.open(other, IndexOptions.TINY, () -> Long.MAX_VALUE);
        int checkedSinceAFlush = 0;
        while (checkedSinceAFlush < 1000) {
            commit(Event.of(TYPES.get(random.nextInt(3)), random.nextInt(4) == 0 ? anyTag() : "fan:" + log.size()));
            Selection selection = anySelection();
            int before = answered.get();
            Wire.Reply reply = exchange.ask(request(1, Read.of(selection).with(Consistency.ANY)));
            if (answered.get() == before) continue;

            assertThat(FromWire.readResult(reply.getRead()).first())
                    .as("%s", selection)
                    .isEqualTo(scan(selection));
            if (index.view().memoryStart() > 0) checkedSinceAFlush++;
        }
    }

    @Test
    void whateverBytesItAnswersMeanTheSameToTheGeneratedParser() throws Exception {
        for (int i = 0; i < 100; i++) commit(Event.of(TYPES.get(random.nextInt(3)), anyTag()));
        round.complete(_ -> true);
        for (int i = 0; i < 4000; i++) {
            byte[] bytes = request(7, Read.of(anySelection(), anySelection()).with(Consistency.ANY))
                    .toByteArray();
            bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
            int before = answered.get();
            exchange.sendFramed(bytes);
            Wire.Reply reply = exchange.replies(1).getFirst();
            if (answered.get() == before) continue;

            Wire.Request parsed = Wire.Request.parseFrom(bytes);
            FromWire.requireKnownFields(parsed);
            Read read = FromWire.read(parsed.getRead());
            Limits.validate(read);
            assertThat(reply.getId()).isEqualTo(parsed.getId());
            assertThat(FromWire.readResult(reply.getRead()).matches())
                    .isEqualTo(read.selections().stream().map(this::scan).toList());
        }
        assertThat(answered).hasValueBetween(500, 3500);
    }

    @Test
    void otherShapesAndReadsOfAnUnreadyNodeArePassedOn() {
        Query seat = SEAT.query();
        List<Selection> others = List.of(
                Selection.latest(seat),
                SEAT.before(Position.of(2)),
                Selection.count(seat).after(Position.of(1)),
                Selection.newest(Query.tagged("a", "b")),
                Selection.newest(Query.ofTypes("Sold")),
                Selection.newest(seat.or(Query.tagged("b"))),
                Selection.newest(Query.ALL));
        for (Selection other : others)
            exchange.ask(request(1, Read.of(SEAT, other).with(Consistency.ANY)));
        ready = false;
        exchange.ask(atLeast(1, 0));

        assertThat(store.reads).hasValue(others.size() + 1);
        assertThat(answered).hasValue(0);
    }

    @Test
    void aReadWithALostCursorIsInvalid() {
        store.restore();
        commit(Event.of("Sold", "seat:é"));

        for (Wire.Request lost : List.of(
                atLeast(1, 1), request(2, Read.of(SEAT.after(Position.of(1))).with(Consistency.ANY))))
            assertThat(exchange.ask(lost).getInvalid().getKind()).isEqualTo(Wire.Invalid.Kind.OTHER_HISTORY);
    }

    /** Our clients convert a cursor of a history with a later base to such a position. */
    @Test
    void afterAForkAReadFromBeyondTheHeadIsInvalid() {
        store.restore();
        commit(Event.of("Sold", "seat:é"));

        exchange.sendBytes(Wire.Requests.newBuilder()
                .addRequests(request(1, Read.of(SEAT.after(Position.of(1000))).with(Consistency.ANY)))
                .setHistory(store.history.toString())
                .build()
                .toByteArray());

        assertThat(exchange.replies(1).getFirst().getInvalid().getKind()).isEqualTo(Wire.Invalid.Kind.BEYOND_HEAD);
    }

    @Test
    void aReadForAnotherHistoryIsInvalid() {
        exchange.sendBytes(Wire.Requests.newBuilder()
                .addRequests(atLeast(1, 0))
                .setHistory(UUID.randomUUID().toString())
                .build()
                .toByteArray());

        assertThat(exchange.replies(1).getFirst().getInvalid().getKind()).isEqualTo(Wire.Invalid.Kind.OTHER_HISTORY);
    }

    @Test
    void aReadWaitsForItsPositionAndItsStreamStaysOpenMeanwhile() {
        exchange.send(atLeast(1, 2), atLeast(2, 0));
        exchange.finish();
        assertThat(exchange.replies(1)).extracting(Wire.Reply::getId).containsExactly(2L);

        // Should a slow machine make it give up waiting, the store has the same answer.
        store.add(2, Event.of("Sold", "seat:é"));
        commit(Event.of("Sold", "seat:é"));
        commit(Event.of("Sold", "seat:é"));

        assertThat(exchange.replies(1)
                        .getFirst()
                        .getRead()
                        .getMatches(0)
                        .getNewest()
                        .getPosition())
                .isEqualTo(2);
    }

    @Test
    void aFreshReadWaitsForItsOwnRoundAndThenForTheIndex() {
        store.add(2, Event.of("Sold", "seat:é"));
        CompletableFuture<IndexAccess.Goal> first = round;
        exchange.send(request(1, Read.of(SEAT)));
        await("the first to join its round", () -> freshReads.get() == 1);
        round = new CompletableFuture<>();
        exchange.send(request(2, Read.of(SEAT)));
        await("the second to join the next", () -> freshReads.get() == 2);

        first.complete(view -> view.head() >= 1);
        commit(Event.of("Sold", "seat:é"));
        List<Wire.Reply> replies = new ArrayList<>(exchange.replies(1));
        round.complete(view -> view.head() >= 2);
        exchange.send(atLeast(3, 0));
        replies.addAll(exchange.replies(1));
        commit(Event.of("Sold", "seat:é"));
        replies.addAll(exchange.replies(3 - replies.size()));

        assertThat(replies)
                .filteredOn(reply -> reply.getId() < 3)
                .hasSize(2)
                .allMatch(reply -> reply.getRead().getHead() >= reply.getId());
    }

    @Test
    void aFailedRoundOrAPositionThatNeverComesEndsInTheStoresRefusal() {
        store.ready = false;
        round.completeExceptionally(new IllegalStateException("no leader"));
        exchange.send(
                request(1, Read.of(SEAT)),
                atLeast(2, 9).toBuilder().setTimeoutMillis(30).build(),
                atLeast(3, 9));

        assertThat(exchange.replies(3)).allMatch(Wire.Reply::hasRefused);
    }

    @Test
    void moreWaitersThanALoopKeepsAreAllAnswered() {
        exchange.send(IntStream.range(0, 3000).mapToObj(id -> atLeast(id, 9)).toList());

        assertThat(exchange.replies(3000)).hasSize(3000).allMatch(Wire.Reply::hasRefused);
    }

    private void commit(Event event) {
        log.add(new StoredEvent(Position.of(log.size() + 1L), log.size() + 1L, event));
        index.add(Batch.seal(
                index.head(), 1, log.size(), List.of(EncodedAppend.of("key-" + log.size(), List.of(event)))));
        for (int left = signals.size(); left > 0; left--) signals.remove().run();
    }

    private Matches scan(Selection selection) {
        List<StoredEvent> found = log.stream()
                .filter(stored -> stored.position().isAfter(selection.after())
                        && selection.before().isAfter(stored.position()))
                .filter(stored -> selection.query().matches(stored.event()))
                .toList();
        return switch (selection.mode()) {
            case SUM -> throw new AssertionError("sums are not answered in place");
            case COUNT -> Matches.counted(found.size());
            case NEWEST -> Matches.ofNewest(found.isEmpty() ? null : Newest.of(found.getLast()));
            case FORWARDS, BACKWARDS ->
                Matches.of(found.stream().limit(selection.limit()).toList(), found.size() > selection.limit());
        };
    }

    private Selection anySelection() {
        List<String> types = TYPES.stream().filter(_ -> random.nextInt(3) == 0).toList();
        Query query = Query.of(new Query.Item(types, List.of(anyTag())));
        Position after = Position.of(random.nextBoolean() ? 0 : random.nextInt(log.size() + 3));
        return switch (random.nextInt(3)) {
            case 0 -> Selection.count(query);
            case 1 -> Selection.newest(query).after(after);
            default -> Selection.latest(query).limit(0).after(after);
        };
    }

    private String anyTag() {
        return (random.nextBoolean() ? "seat:" : "sièges:") + random.nextInt(20);
    }

    private static Wire.Request atLeast(long id, long position) {
        return request(id, Read.of(SEAT).with(Consistency.atLeast(Position.of(position))));
    }

    private static Wire.Request request(long id, Read read) {
        return Wire.Request.newBuilder().setId(id).setRead(ToWire.read(read)).build();
    }
}

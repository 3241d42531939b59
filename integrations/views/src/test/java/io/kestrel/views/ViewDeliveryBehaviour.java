package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static io.kestrel.views.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;

/** On any database, a view applies each event once and in order, however its partitions move. */
abstract class ViewDeliveryBehaviour extends ViewFixture {
    @Test
    void itAppliesHistoryAndThenLiveEventsAndResumesAfterARestart() throws Exception {
        append("A:1", "B:1", "A:2");
        RunningView first = start(seats().onEvent(this::apply));
        awaitRows(first, append("A:3"), "A:123", "B:1");

        first.close();
        Position last = append("B:2");
        awaitRows(start(seats().onEvent(this::apply)), last, "A:123", "B:12");
    }

    @Test
    void instancesMayStartAtOnceOnAnEmptyDatabase() throws Exception {
        View view = seats().onEvent(this::apply);
        List<CompletableFuture<RunningView>> starts = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> view.start(cluster.client(), database.pool()), Thread::startVirtualThread))
                .limit(6)
                .toList();
        starts.forEach(start -> started.add(start.join()));
        awaitRows(started.getFirst(), append("A:1"), "A:1");
    }

    @Test
    void closingWaitsForThoseOfItsThreadsThatUseTheDatabase() throws Exception {
        assertWaitsForItsThreads(RunningView::close);
    }

    @Test
    void closingWaitsOnAThreadThatWasInterrupted() throws Exception {
        assertWaitsForItsThreads(view -> {
            Thread.currentThread().interrupt();
            view.close();
            assertThat(Thread.interrupted()).isTrue();
        });
    }

    @Test
    void closingWaitsThoughAnotherThreadHasBegunToClose() throws Exception {
        assertWaitsForItsThreads(view -> {
            CompletableFuture<Position> never = view.reached(Position.END);
            Thread.ofPlatform().start(view::close);
            eventually().until(never::isDone);
            view.close();
        });
    }

    private void assertWaitsForItsThreads(Consumer<RunningView> close) throws Exception {
        AtomicBoolean stall = new AtomicBoolean();
        CountDownLatch stalled = new CountDownLatch(1);
        CountDownLatch mayGoOn = new CountDownLatch(1);
        DataSource slow = (DataSource) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DataSource.class}, (_, method, arguments) -> {
                    boolean isMonitor = StackWalker.getInstance()
                            .walk(frames -> frames.anyMatch(
                                    frame -> frame.getClassName().equals(Monitor.class.getName())));
                    if (isMonitor && stall.get()) {
                        stalled.countDown();
                        mayGoOn.await();
                    }
                    return method.invoke(database.pool(), arguments);
                });
        RunningView view = start(seats().onEvent(this::apply), slow);
        awaitRows(view, append("A:1"), "A:1");
        stall.set(true);
        assertThat(stalled.await(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();

        CompletableFuture<Void> closed =
                CompletableFuture.runAsync(() -> close.accept(view), Thread.ofPlatform()::start);
        try {
            assertThatThrownBy(() -> closed.get(MOMENT.toMillis(), TimeUnit.MILLISECONDS))
                    .isInstanceOf(TimeoutException.class);
        } finally {
            mayGoOn.countDown();
        }
        closed.join();
    }

    @Test
    void itReachesPositionsWhoseEventsItDoesNotFollow() throws Exception {
        RunningView view = start(seats().onEvent(this::apply));
        awaitRows(view, cluster.append(List.of(Event.of("Other"))));
    }

    @Test
    void waitingEndsOnlyOnceTheEventIsCommitted() throws Exception {
        CountDownLatch mayReturn = new CountDownLatch(1);
        RunningView view = start(seats().partitionedBy("seat:", 4).onEvent((event, sql) -> {
            apply(event, sql);
            mayReturn.await();
        }));
        Position position = append("A:1");
        assertThat(view.await(position, MOMENT)).isFalse();
        eventually()
                .until(() ->
                        view.status().lagEvents() > 0 && view.status().lagTime().isPositive());

        mayReturn.countDown();
        awaitRows(view, position, "A:1");
        eventually()
                .until(() -> view.status().lagEvents() == 0
                        && view.status().lagTime().isZero());

        CompletableFuture<Position> never = view.reached(Position.END);
        view.close();
        assertThatThrownBy(never::join).isInstanceOf(CancellationException.class);
    }

    @Test
    void aBacklogIsAppliedInBatchesOfBoundedSize() throws Exception {
        Position last = append(IntStream.range(0, 95).mapToObj(i -> i + ":1").toArray(String[]::new));
        List<Integer> sizes = new ArrayList<>();
        RunningView view = start(seats().batchSize(40).onBatch((events, _) -> sizes.add(events.size())));

        assertThat(view.await(last, PATIENCE)).isTrue();
        assertThat(sizes).containsExactly(40, 40, 15);
    }

    @Test
    void instancesShareThePartitionsAndKeepEachSeatsOrderAsTheyComeAndGo() throws Exception {
        View view = seats().partitionedBy("seat:", 6).batchSize(3).onEvent(this::apply);
        List<String> seats = IntStream.range(10, 40).mapToObj(i -> "S" + i).toList();
        RunningView one = start(view);
        RunningView two = start(view);
        for (int step = 1; step <= 9; step++) {
            String data = ":" + step;
            Position last = append(seats.stream().map(seat -> seat + data).toArray(String[]::new));
            if (step == 3) eventually().until(() -> owned(one) == 3 && owned(two) == 3);
            if (step == 6) two.close();
            if (step == 9)
                awaitRows(
                        one,
                        last,
                        seats.stream().map(seat -> seat + ":123456789").toArray(String[]::new));
        }
        eventually().until(() -> owned(one) == 6 && one.status().instances() == 1);
    }

    @Test
    void aPartitionThatWasClaimedOnAStaleAssignmentIsTakenBackEvenOnAQuietLog() throws Exception {
        RunningView view = start(seats().onEvent(this::apply));
        awaitRows(view, append("A:1"), "A:1");

        database.execute("UPDATE kestrel_view_checkpoints SET owner_id = 'late'");
        String owner = "SELECT owner_id FROM kestrel_view_checkpoints";
        eventually().until(() -> database.select(owner).equals(List.of(view.instance())));
    }

    @Test
    void aWriterThatHasLostItsPartitionOrItsPlaceAppliesNothing() throws Exception {
        View view = seats().onEvent(this::apply);
        start(view).close();
        append("Z:0");
        UUID history = cluster.client().history().orElseThrow();
        PartitionWriter old =
                new PartitionWriter(view, new Database(database.pool(), "seats", "old"), "old", 0, history);
        PartitionWriter next =
                new PartitionWriter(view, new Database(database.pool(), "seats", "new"), "new", 0, history);
        Position from = old.claim().orElseThrow();
        Position to = Position.of(from.value() + 1);
        List<StoredEvent> batch = List.of(new StoredEvent(to, 0, event("A:1")));

        assertThat(next.claim()).contains(from);
        assertThat(old.apply(from, batch, to, new Attempt(dialect()))).isEmpty();
        assertThat(next.apply(from, batch, to, new Attempt(dialect()))).contains(to);
        assertThat(next.apply(from, batch, to, new Attempt(dialect()))).isEmpty();
        assertThat(rows()).containsExactly("A:1");
    }

    @Test
    void aCommitWhoseAnswerIsLostIsNeitherRepeatedNorParked() throws Exception {
        AtomicInteger lost = new AtomicInteger();
        DataSource lossy = LostCommits.of(database.pool(), lost);
        RunningView view = start(seats().onFailure(QUICK_PARK.withAttempts(1)).onEvent(this::apply), lossy);
        awaitRows(view, append("A:1"), "A:1");

        for (int step = 2; step <= 4; step++) {
            lost.set(1);
            assertThat(view.await(append("A:" + step), PATIENCE)).isTrue();
        }
        awaitRows(view, append("A:5"), "A:12345");
        assertThat(lost).hasValue(0);
        assertThat(view.parked()).isEmpty();
    }

    @Test
    void theConnectionSeesQueuedUpdatesAndRefusesToCommit() throws Exception {
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            try (var connection = sql.connection()) {
                apply(event, sql);
                new Sql(connection).update("UPDATE " + sql.table("seats") + " SET steps = steps || '!'");
                if (data(event).equals("2")) connection.commit();
            }
        }));
        awaitRows(view, append("A:1", "A:2"), "A:1!");
        assertThat(view.parked().getFirst().failure()).contains("may not call commit");
    }

    @Test
    void anInstanceThatCannotReachTheClusterTakesNoPartitions() throws Exception {
        View view = seats().partitionedBy("seat:", 2).onEvent(this::apply);
        try (KestrelClient cutOff = KestrelClient.connect("127.0.0.1:1");
                RunningView idle = view.start(cutOff, database.pool())) {
            awaitRows(start(view), append("A:1", "B:1", "C:1", "D:1"), "A:1", "B:1", "C:1", "D:1");
            eventually().untilAsserted(() -> assertThat(idle.status().problem()).contains("Kestrel cannot be read"));
        }
    }

    @Test
    void aStatementOnTheConnectionDoesNotOvertakeAnUpdate() throws Exception {
        Position last = append("A:sold", "A:refunded", "B:sold");
        RunningView view = start(seats().onBatch((events, sql) -> {
            String delete = "DELETE FROM " + sql.table("seats") + " WHERE seat = ?";
            try (var refund = sql.connection().prepareStatement(delete)) {
                for (var event : events) {
                    refund.setString(1, event.tagValue("seat:"));
                    if (data(event).equals("refunded")) refund.executeUpdate();
                    else apply(event, sql);
                }
            }
        }));

        awaitRows(view, last, "B:sold");
    }

    private static long owned(RunningView view) {
        return view.status().partitions().stream()
                .filter(partition -> view.instance().equals(partition.owner()))
                .count();
    }
}

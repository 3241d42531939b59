package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static io.kestrel.views.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.views.ViewStatus.State;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * What a view does on any database. The view under test writes each event's data to the end of its seat's row, so a row
 * shows a lost, repeated or reordered event.
 */
@Tag("slow")
abstract class ViewBehaviour {
    static final Duration MOMENT = Duration.ofMillis(300);
    static final FailurePolicy QUICK_STOP =
            FailurePolicy.stop().withAttempts(3).withBackoff(Duration.ofMillis(1), Duration.ofMillis(20));
    static final FailurePolicy QUICK_PARK = QUICK_STOP.withMostParked(100);

    static TestCluster cluster;

    final String type = "Step-" + UUID.randomUUID();
    final Set<String> poison = ConcurrentHashMap.newKeySet();
    final List<RunningView> started = new ArrayList<>();
    TestDatabase database;

    abstract TestDatabase newDatabase();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(1);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openDatabase() {
        database = newDatabase();
    }

    @AfterEach
    void closeEverything() {
        started.forEach(RunningView::close);
        database.close();
    }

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
        assertThat(old.apply(from, batch, to)).isFalse();
        assertThat(next.apply(from, batch, to)).isTrue();
        assertThat(next.apply(from, batch, to)).isFalse();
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
    void aFailureThatPassesIsRetriedWithNothingLeftOfTheFailedAttempts() throws Exception {
        AtomicInteger failures = new AtomicInteger(2);
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            apply(event, sql);
            sql.query("SELECT seat FROM {seats}", row -> row.getString(1));
            if (failures.getAndDecrement() > 0) throw new IOException("not yet");
        }));
        awaitRows(view, append("A:1"), "A:1");
    }

    @Test
    void itStopsExactlyAtAFailingEventAndGoesOnOnceThatIsPutRight() throws Exception {
        poison.add("4");
        Position last = append("A:1", "A:2", "B:3", "A:4", "B:5");
        RunningView view = start(seats().onFailure(QUICK_STOP).onEvent(this::apply));

        eventually().until(() -> view.status().state() == State.STOPPED);
        assertThat(view.status().problem()).contains("position " + (last.value() - 1), "cannot apply 4");
        assertThat(rows()).containsExactly("A:12", "B:3");

        poison.clear();
        awaitRows(view, last, "A:124", "B:35");
        eventually().until(() -> view.status().state() == State.LIVE);
    }

    @Test
    void aStoppedPartitionIsLeftBehindAndLaterSharesTheOthersSubscriptionAgain() throws Exception {
        poison.add("1");
        append("A:1");
        RunningView view =
                start(seats().partitionedBy("seat:", 2).onFailure(QUICK_STOP).onEvent((event, sql) -> {
                    if (event.event().data().size() == 1) apply(event, sql);
                }));
        String megabyte = "x".repeat(1 << 20);
        for (long sent = 0; sent < 2 * SharedFeeds.BUFFER_BYTES; sent += megabyte.length()) append("D:" + megabyte);
        Position last = append("A:2", "D:3");
        eventually().until(() -> rows().equals(List.of("D:3")));

        poison.clear();
        awaitRows(view, last, "A:12", "D:3");
        eventually()
                .until(() -> cluster.nodes()
                                .leader()
                                .http()
                                .metric("kestrel_subscriptions")
                                .orElse(0)
                        == 1);
    }

    @Test
    void aParkedEventHoldsUpOnlyItsOwnTagEvenAfterARestart() throws Exception {
        poison.add("2");
        View parking = seats().partitionedBy("seat:", 1).onFailure(QUICK_PARK).onEvent(this::apply);
        RunningView first = start(parking);
        awaitRows(first, append("A:1", "A:2", "B:1", "A:3"), "A:1", "B:1");
        first.close();

        RunningView view = start(parking);
        awaitRows(view, append("A:4", "B:5"), "A:1", "B:15");
        assertThat(view.parked()).extracting(ParkedEvent::tag).containsExactly("seat:A", "seat:A", "seat:A");
        assertThat(view.parked().getFirst().failure()).contains("cannot apply 2");
        assertThat(view.retryParked()).isZero();

        poison.clear();
        assertThat(view.retryParked()).isEqualTo(3);
        assertThat(view.retryParked()).isZero();
        awaitRows(view, append("A:6"), "A:12346", "B:15");
    }

    @Test
    void aRetryFreesATagWhoseEventsKeepComing() throws Exception {
        poison.add("1");
        RunningView view =
                start(seats().partitionedBy("seat:", 1).onFailure(QUICK_PARK).onEvent(this::apply));
        awaitRows(view, append("A:1", "A:2"));
        poison.clear();

        // Between the retry's listing of the parked events and its first transaction, the owner parks one more.
        AtomicInteger borrowed = new AtomicInteger();
        Thread retrying = Thread.currentThread();
        DataSource busy = (DataSource) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DataSource.class}, (_, method, arguments) -> {
                    if (Thread.currentThread().equals(retrying) && borrowed.decrementAndGet() == 0)
                        awaitRows(view, append("A:3"));
                    return method.invoke(database.pool(), arguments);
                });
        var retry = new ParkedRetry(view.view(), cluster.client(), new Database(busy, "seats", view.instance()));
        borrowed.set(2);

        assertThat(retry.retryAll()).isEqualTo(3);
        assertThat(view.parked()).isEmpty();
        awaitRows(view, append("A:4"), "A:1234");
    }

    @Test
    void aDiscardedEventIsSkippedAndAFullParkStopsThePartition() throws Exception {
        poison.add("1");
        RunningView view = start(seats().partitionedBy("seat:", 1)
                .onFailure(QUICK_PARK.withMostParked(2))
                .onEvent(this::apply));
        Position last = append("A:1", "A:2", "A:3", "B:4");
        eventually().until(() -> view.status().state() == State.STOPPED);
        assertThat(view.status().problem()).contains("no more than 2");

        assertThat(view.discardParked(view.parked().getFirst().position())).isTrue();
        assertThat(view.await(last, PATIENCE)).isTrue();
        assertThat(view.parked()).as("they only waited").allMatch(parked -> parked.failure() == null);
        assertThat(view.retryParked()).isEqualTo(2);
        assertThat(rows()).containsExactly("A:23", "B:4");
    }

    @Test
    void anEventThatTheDatabaseRejectsIsParkedEvenIfTheHandlerSwallowsTheError() throws Exception {
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            sql.update("INSERT INTO {seats} VALUES (?, ?)", event.tagValue("seat:"), data(event));
            try {
                sql.query("SELECT seat FROM {seats}", row -> row.getString(1));
            } catch (SQLException _) {
                // The insert is sent only now.
            }
        }));
        awaitRows(view, append("A:1", "A:2", "B:3"), "A:1", "B:3");
        assertThat(view.parked()).hasSize(1);
    }

    @Test
    void aMissingTableStopsTheViewAndParksNothing() throws Exception {
        RunningView view = start(seats().onFailure(QUICK_PARK)
                .onEvent((event, sql) -> sql.update("INSERT INTO notes VALUES (?)", data(event))));
        Position last = append("A:1");
        eventually().until(() -> view.status().state() == State.STOPPED);

        database.execute("CREATE TABLE notes (note VARCHAR)");
        assertThat(view.await(last, PATIENCE)).isTrue();
        assertThat(database.select("SELECT note FROM notes")).containsExactly("1");
    }

    @Test
    void anEventWithTwoPartitioningTagsFailsAndOneWithNoneDoesNot() throws Exception {
        RunningView view = start(seats().partitionedBy("seat:", 3)
                .onFailure(QUICK_PARK)
                .onEvent((event, sql) -> sql.update("INSERT INTO {seats} VALUES (?, '')", data(event))));
        Position last = cluster.append(List.of(
                Event.of(type, "seat:A", "seat:B").withData("both"),
                Event.of(type).withData("none")));
        awaitRows(view, last, "none:");
        assertThat(view.parked().getFirst().failure()).contains("2 tags");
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
    void aNewVersionIsBuiltBesideTheLiveOneAndReadersNeverGoBack() throws Exception {
        RunningView old = start(seats().partitionedBy("seat:", 1).onEvent(this::apply));
        AtomicBoolean selling = new AtomicBoolean(true);
        CompletableFuture<Integer> sales = CompletableFuture.supplyAsync(() -> {
            int sold = 0;
            while (selling.get()) {
                old.reached(append(++sold + ":1")).join();
                assertThat(database.number("SELECT COUNT(*) FROM seats")).isEqualTo(sold);
            }
            return sold;
        });
        // The head never stands still.
        Thread otherTraffic = Thread.startVirtualThread(() -> {
            while (selling.get()) cluster.append(List.of(Event.of("Other")));
        });
        eventually().until(() -> rows().size() > 20);

        RunningView rebuilt = start(View.named("seats", Query.ofTypes(type))
                .version(2)
                .table("seats", "edition INTEGER, seat VARCHAR PRIMARY KEY, steps VARCHAR")
                .setUp("CREATE INDEX IF NOT EXISTS {seats}_by_steps ON {seats} (steps)")
                .partitionedBy("seat:", 3)
                .onBatch((events, sql) -> {
                    // It trails the live version, so a switch that did not wait for it would lose rows.
                    Thread.sleep(50);
                    for (StoredEvent event : events)
                        sql.update("INSERT INTO {seats} VALUES (2, ?, ?)", event.tagValue("seat:"), data(event));
                }));
        eventually().until(() -> sales.isDone() || old.status().state() == State.RETIRED);
        selling.set(false);
        otherTraffic.join();

        long sold = sales.join();
        assertThat(rebuilt.await(cluster.client().lastSeen(), PATIENCE)).isTrue();
        assertThat(database.number("SELECT COUNT(*) FROM seats WHERE edition = 2"))
                .isEqualTo(sold);
        assertThat(rebuilt.dropRetired()).containsExactly(1);
        assertThatThrownBy(() -> database.select("SELECT seat FROM seats_v1")).hasCauseInstanceOf(SQLException.class);
        assertThat(start(old.view()).status().state()).isEqualTo(State.RETIRED);
    }

    @Test
    void aVersionThatIsBehindTheLiveOneCannotGoLive() throws Exception {
        RunningView old = start(seats().onEvent(this::apply));
        poison.add("late");
        View next = seats().version(2).switchOverManually().onEvent((event, sql) -> {
            if (data(event).equals("2") && poison.contains("late")) throw new SQLException("busy", "40001");
            apply(event, sql);
        });
        RunningView rebuilt = start(next);
        Position recentHead = append("A:1");
        eventually().until(() -> !recentHead.isAfter(rebuilt.status().position()));
        awaitRows(old, append("A:2"), "A:12");

        SwitchOver switchOver = new SwitchOver(next, new Database(database.pool(), "seats", "test"));
        assertThat(switchOver.attempt(cluster.client().history().orElseThrow(), recentHead, true))
                .isFalse();
        awaitRows(old, append("A:3"), "A:123");

        poison.clear();
        assertThat(rebuilt.switchOver(PATIENCE)).isTrue();
        assertThat(rows()).containsExactly("A:123");
    }

    @Test
    void aVersionWithParkedEventsGoesLiveOnlyWhenTold() throws Exception {
        RunningView old = start(seats().onEvent((_, _) -> {}));
        poison.add("2");
        Position last = append("A:1", "B:2");
        RunningView rebuilt = start(seats().version(2).onFailure(QUICK_PARK).onEvent(this::apply));

        eventually().untilAsserted(() -> assertThat(rebuilt.status().problem()).contains("parked events"));
        awaitRows(old, last);

        assertThat(rebuilt.switchOver(PATIENCE)).isTrue();
        assertThat(rows()).containsExactly("A:1");
    }

    @Test
    void aManualSwitchWaitsForTheWordAndASwitchThatFailsIsMadeAgain() throws Exception {
        start(seats().onEvent((_, _) -> {}));
        Position last = append("A:1");
        AtomicInteger switches = new AtomicInteger();
        RunningView rebuilt = start(seats().version(2)
                .switchOverManually()
                .onSwitch(_ -> {
                    if (switches.incrementAndGet() == 1) throw new IOException("cut short");
                })
                .onEvent(this::apply));
        eventually().during(MOMENT).until(() -> !last.isAfter(rebuilt.status().position()) && rows().isEmpty());

        assertThatThrownBy(() -> rebuilt.switchOver(PATIENCE)).hasMessageContaining("cut short");
        assertThat(rebuilt.switchOver(PATIENCE)).isTrue();
        awaitRows(rebuilt, append("A:2"), "A:12");
    }

    @Test
    void checkpointsOfAnotherHistoryStopTheViewUntilItIsRebuilt() throws Exception {
        View view = seats().onEvent(this::apply);
        RunningView before = start(view);
        awaitRows(before, append("A:1"), "A:1");
        before.close();

        try (TestCluster other = TestCluster.start(1)) {
            Position first = other.append(List.of(event("B:1")));
            try (RunningView stopped = view.start(other.client(), database.pool())) {
                eventually().until(() -> stopped.status().state() == State.STOPPED);
                assertThat(stopped.status().problem()).contains("new history");
                assertThat(stopped.await(first, MOMENT)).isFalse();
            }
            View next = seats().version(2).onEvent(this::apply);
            try (RunningView rebuilt = next.start(other.client(), database.pool())) {
                awaitRows(rebuilt, first, "B:1");
            }
        }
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
    void definitionsThatWouldCorruptAViewAreRefused() throws Exception {
        RunningView view = start(seats().onEvent(this::apply));
        awaitRows(view, append("A:1"), "A:1");
        view.close();

        assertThatThrownBy(() -> start(seats().partitionedBy("seat:", 2).onEvent(this::apply)))
                .hasMessageContaining("Raise its version");
        View other =
                View.named("other", Query.ALL).table("seats", "seat VARCHAR").onEvent(this::apply);
        assertThatThrownBy(() -> start(other)).hasMessageContaining("needs other names");

        Stream.of("versions", "checkpoints").forEach(table -> database.execute("DELETE FROM kestrel_view_" + table));
        assertThatThrownBy(() -> start(view.view())).hasMessageContaining("applied twice");
    }

    View.Builder seats() {
        return View.named("seats", Query.ofTypes(type))
                .table("seats", "seat VARCHAR PRIMARY KEY, steps VARCHAR")
                .lease(Duration.ofSeconds(2));
    }

    void apply(StoredEvent event, ViewTransaction sql) throws SQLException {
        if (poison.contains(data(event))) throw new IllegalStateException("cannot apply " + data(event));
        sql.update("""
                MERGE INTO {seats} s USING (VALUES (CAST(? AS VARCHAR), CAST(? AS VARCHAR))) e (seat, step) ON s.seat = e.seat
                WHEN MATCHED THEN UPDATE SET steps = s.steps || e.step
                WHEN NOT MATCHED THEN INSERT VALUES (e.seat, e.step)""", event.tagValue("seat:"), data(event));
    }

    RunningView start(View view) {
        return start(view, database.pool());
    }

    RunningView start(View view, DataSource source) {
        RunningView running = view.start(cluster.client(), source);
        started.add(running);
        return running;
    }

    /** Each is a seat, a colon and the event's data. */
    Position append(String... steps) {
        return cluster.append(Stream.of(steps).map(this::event).toList());
    }

    void awaitRows(RunningView view, Position position, String... expected) throws InterruptedException {
        assertThat(view.await(position, PATIENCE))
                .as(() -> view.status().toString())
                .isTrue();
        assertThat(rows()).containsExactly(expected);
    }

    List<String> rows() {
        return database.select("SELECT seat || ':' || steps FROM seats ORDER BY seat");
    }

    static String data(StoredEvent event) {
        return event.event().data().asText();
    }

    private Event event(String step) {
        String[] parts = step.split(":");
        return Event.of(type, "seat:" + parts[0]).withData(parts[1]);
    }

    private static long owned(RunningView view) {
        return view.status().partitions().stream()
                .filter(partition -> view.instance().equals(partition.owner()))
                .count();
    }
}

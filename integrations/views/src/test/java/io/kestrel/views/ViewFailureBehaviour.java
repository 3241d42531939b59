package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static io.kestrel.views.TestCluster.eventually;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import io.kestrel.views.ViewStatus.State;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;

/** On any database, an event that fails is retried, and then stops its partition or is parked. */
abstract class ViewFailureBehaviour extends ViewFixture {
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

        assertThat(retryThatMisses(view, "A:3").retryAll()).isEqualTo(3);
        assertThat(view.parked()).isEmpty();
        awaitRows(view, append("A:4"), "A:1234");
    }

    @Test
    void aRetryRepeatsNoEventThatEndedItsBatchWhenALaterOneFails() throws Exception {
        poison.addAll(List.of("1", "4"));
        List<Position> applied = new CopyOnWriteArrayList<>();
        RunningView view =
                start(seats().partitionedBy("seat:", 1).onFailure(QUICK_PARK).onEvent((event, sql) -> {
                    apply(event, sql);
                    applied.add(event.position());
                    sql.endBatchWith(event);
                }));
        awaitRows(view, append("A:1"));
        poison.remove("1");

        assertThat(retryThatMisses(view, "A:2", "A:3", "A:4", "A:5").retryAll()).isEqualTo(3);

        assertThat(applied).hasSize(3).doesNotHaveDuplicates();
        assertThat(rows()).containsExactly("A:123");
        assertThat(view.parked()).hasSize(2);
    }

    @Test
    void batchesThatEndEarlySkipAndRepeatNothingBesideAParkedTag() throws Exception {
        poison.add("0");
        RunningView view =
                start(seats().partitionedBy("seat:", 1).onFailure(QUICK_PARK).onBatch((events, sql) -> {
                    List<StoredEvent> first = events.subList(0, Math.min(2, events.size()));
                    for (StoredEvent event : first) apply(event, sql);
                    sql.endBatchWith(first.getLast());
                }));
        awaitRows(view, append("A:0", "B:1", "A:1", "A:2", "B:2", "B:3", "B:4", "A:3", "B:5"), "B:12345");
        awaitRows(view, append("A:4", "B:6", "B:7", "B:8", "A:5"), "B:12345678");

        poison.clear();
        assertThat(view.retryParked()).isEqualTo(6);
        assertThat(rows()).containsExactly("A:012345", "B:12345678");
    }

    /** Between its listing of the parked events and its first transaction, the owner parks these too. */
    private ParkedRetry retryThatMisses(RunningView view, String... late) throws Exception {
        AtomicInteger borrowed = new AtomicInteger();
        Thread retrying = Thread.currentThread();
        DataSource busy = (DataSource) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DataSource.class}, (_, method, arguments) -> {
                    if (Thread.currentThread().equals(retrying) && borrowed.decrementAndGet() == 0)
                        awaitRows(view, append(late));
                    return method.invoke(database.pool(), arguments);
                });
        // With no lease of its own, its transactions could be ended as those of a dead instance.
        Leases lease = new Leases(seats().version(2).lease(PATIENCE).onEvent(this::apply), dialect(), "retrying");
        try (Connection connection = database.pool().getConnection()) {
            lease.renew(new Sql(connection));
        }
        var retry = new ParkedRetry(
                view.view(), cluster.client(), new Database(busy, "seats", lease.instance()), new HashSet<>());
        borrowed.set(2);
        return retry;
    }

    @Test
    void aDiscardAndARetryFreeATagBehindWhichAnEventIsJustBeingParked() throws Exception {
        poison.add("1");
        var entered = new CompletableFuture<Boolean>();
        var mayGoOn = new CompletableFuture<Boolean>();
        RunningView view = start(seats().partitionedBy("seat:", 1)
                .lease(PATIENCE)
                .onFailure(QUICK_PARK)
                .onEvent((event, sql) -> {
                    if (data(event).equals("3")) {
                        entered.complete(true);
                        mayGoOn.get(PATIENCE.toSeconds(), SECONDS);
                    }
                    apply(event, sql);
                }));
        Position failed = append("A:1");
        awaitRows(view, failed);
        // After a failure, a batch has one event until one succeeds.
        awaitRows(view, append("B:2"), "B:2");
        // The owner's transaction has parked the first of these, and not yet committed.
        append("A:2", "B:3");
        entered.get(PATIENCE.toSeconds(), SECONDS);

        try {
            view.discardParked(failed);
        } catch (ViewException _) {
            // It has waited for the owner in vain.
            mayGoOn.complete(true);
            eventually().ignoreExceptions().until(() -> view.discardParked(failed));
        }
        view.retryParked();
        mayGoOn.complete(true);

        awaitRows(view, append("A:4"), "A:24", "B:23");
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
    void anEventWithTwoPartitioningTagsIsNeverAppliedAfterThoseThatPassedIt() throws Exception {
        RunningView view = start(seats().partitionedBy("seat:", 1)
                .onFailure(QUICK_PARK)
                .onEvent((event, sql) -> sql.update("INSERT INTO {seats} VALUES (?, '')", data(event))));
        Position both =
                cluster.append(List.of(Event.of(type, "seat:A", "seat:B").withData("both")));
        Position last = append("A:first", "B:second");
        awaitRows(view, last, "second:");

        assertThat(view.retryParked()).isZero();
        view.discardParked(both);
        assertThat(view.retryParked()).isEqualTo(1);
        awaitRows(view, last, "first:", "second:");
    }

    @Test
    void aRetryByAClientThatHasYetToHearOfANewHistoryAppliesNothingOfIt() throws Exception {
        poison.add("2");
        RunningView before = start(seats().onFailure(QUICK_PARK).onEvent(this::apply));
        Position last = append("A:1", "B:2");
        awaitRows(before, last, "A:1");
        before.close();
        poison.clear();

        try (TestCluster restored = TestCluster.start(1)) {
            for (long left = last.value(); left > 0; left -= 1_000)
                restored.append(Collections.nCopies(1_000, event("C:3")));
            LocalNode node = restored.nodes().leader();
            node.pause();
            try (KestrelClient client = KestrelClient.builder(restored.nodes().addressList())
                    .timeout(PATIENCE)
                    .build()) {
                var retry = new ParkedRetry(
                        before.view(), client, new Database(database.pool(), "seats", "test"), new HashSet<>());
                var applied = new FutureTask<>(retry::retryAll);
                Thread.startVirtualThread(applied);
                eventually().until(() -> client.stats().reads() > 0);
                node.resume();

                assertThat(applied).failsWithin(PATIENCE).withThrowableThat().withMessageContaining("another history");
            }
        }
        assertThat(rows()).containsExactly("A:1");
        assertThat(database.select("SELECT history_id FROM kestrel_view_checkpoints"))
                .containsExactly(cluster.client().history().orElseThrow().toString());
    }

    @Test
    void aViewWhoseDatabaseHasGoneBackAppliesTheLostEventsThoughNoMoreCome() throws Exception {
        RunningView view = start(seats().onEvent(this::apply));
        Position first = append("A:1");
        Position last = append("B:2");
        awaitRows(view, last, "A:1", "B:2");

        try (Connection connection = database.pool().getConnection()) {
            connection.setAutoCommit(false);
            // Only so does the table let a row go.
            Sql sql = new Sql(connection);
            Dialect dialect = dialect();
            dialect.begin(sql, "restore", "restore");
            Checkpoints.of(view.view()).mark(sql, dialect, 0);
            sql.update("DELETE FROM seats_v1 WHERE seat = 'B'");
            Checkpoints.of(view.view()).advance(sql, dialect, 0, first, 0);
            connection.commit();
        }

        awaitRows(view, last, "A:1", "B:2");
    }

    @Test
    void oneThatHasGoneBackToBeforeTheVersionGetsItAgain() throws Exception {
        RunningView view = start(seats().onEvent(this::apply));
        awaitRows(view, append("A:1"), "A:1");

        try (Connection connection = database.pool().getConnection()) {
            connection.setAutoCommit(false);
            Sql sql = new Sql(connection);
            dialect().beginSchemaChange(sql);
            sql.update("DELETE FROM kestrel_view_checkpoints");
            sql.update("DELETE FROM kestrel_view_versions");
            sql.execute("DROP VIEW seats");
            sql.execute("DROP TABLE seats_v1");
            connection.commit();
        }

        awaitRows(view, append("B:2"), "A:1", "B:2");
    }

    @Test
    void soDoesOneThatHasGoneBackToBeforeAllViews() throws Exception {
        RunningView view = start(seats().onEvent(this::apply));
        awaitRows(view, append("A:1"), "A:1");

        // The view's own transactions may deadlock with this one.
        eventually()
                .ignoreExceptions()
                .until(() -> new Database(database.pool(), "restore", "restore").schemaChange(sql -> {
                    sql.execute("DROP VIEW seats");
                    for (String table : List.of("checkpoints", "versions", "leases", "parked"))
                        sql.execute("DROP TABLE kestrel_view_" + table);
                    sql.execute("DROP TABLE seats_v1");
                    return true;
                }));

        awaitRows(view, append("B:2"), "A:1", "B:2");
    }

    @Test
    void aHandlerThatHangsShowsAsAProblem() throws Exception {
        CompletableFuture<Void> released = new CompletableFuture<>();
        RunningView view = start(seats().onEvent((event, sql) -> {
            released.join();
            apply(event, sql);
        }));
        Position last = append("A:1");
        try {
            eventually().untilAsserted(() -> assertThat(view.status().problem()).contains("handler"));
        } finally {
            released.complete(null);
        }
        awaitRows(view, last, "A:1");
    }

    @Test
    void aHandlerThatIsSlowInEveryInstanceFinishes() throws Exception {
        Duration lease = Duration.ofSeconds(1);
        View slow = seats().lease(lease).onFailure(QUICK_PARK).onEvent((event, sql) -> {
            Thread.sleep(lease.multipliedBy(3));
            apply(event, sql);
        });
        RunningView first = start(slow);
        start(slow);
        eventually().until(() -> first.status().instances() == 2);

        awaitRows(first, append("A:1"), "A:1");
    }
}

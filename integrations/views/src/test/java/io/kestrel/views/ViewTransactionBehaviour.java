package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static io.kestrel.views.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.views.ViewStatus.State;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On any database, nothing that a handler does to its transaction makes an event take effect twice, or not at all. */
abstract class ViewTransactionBehaviour extends ViewFixture {
    private final DriverConnections driver = new DriverConnections();

    @Override
    RunningView start(View view) {
        return start(view, driver.watching(database.pool()));
    }

    @Test
    void aTransactionThatIsRolledBackUnderItsHandlerIsMadeAgain() throws Exception {
        AtomicInteger rollbacks = new AtomicInteger(1);
        Position last = append("A:1", "A:2", "A:3");
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            sql.query("SELECT 1", _ -> true);
            if (data(event).equals("2") && rollbacks.getAndDecrement() > 0)
                driver.current().rollback();
            apply(event, sql);
        }));
        awaitRows(view, last, "A:123");
    }

    @Test
    void soIsOneThatIsRolledBackAfterItsLastWrite() throws Exception {
        AtomicInteger rollbacks = new AtomicInteger(1);
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            apply(event, sql);
            sql.query("SELECT 1", _ -> true);
            if (rollbacks.getAndDecrement() > 0) driver.current().rollback();
        }));
        awaitRows(view, append("A:1"), "A:1");
    }

    @Test
    void aRetryThatIsRolledBackUnderItsHandlerLeavesItsEventParked() throws Exception {
        AtomicInteger rollbacks = new AtomicInteger();
        poison.add("1");
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            if (rollbacks.getAndDecrement() > 0) driver.current().rollback();
            apply(event, sql);
        }));
        awaitRows(view, append("A:1"));
        poison.clear();

        rollbacks.set(1);
        assertThatThrownBy(view::retryParked).hasStackTraceContaining("ended under its handler");
        assertThat(view.retryParked()).isEqualTo(1);
        assertThat(rows()).containsExactly("A:1");
    }

    @Test
    void aRetryThatHangsIsGivenUpAndItsPartitionGoesOn() throws Exception {
        var hanging = new CompletableFuture<Void>();
        var released = new CompletableFuture<Void>();
        poison.add("1");
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            apply(event, sql);
            if (data(event).equals("1") && hanging.complete(null)) released.join();
        }));
        awaitRows(view, append("A:1"));
        poison.clear();

        CompletableFuture<Integer> retry = CompletableFuture.supplyAsync(view::retryParked);
        try {
            hanging.join();
            awaitRows(view, append("B:2"), "B:2");
        } finally {
            released.complete(null);
        }

        assertThatThrownBy(retry::join).hasStackTraceContaining("took too long");
        assertThat(view.retryParked()).isEqualTo(1);
        assertThat(rows()).containsExactly("A:1", "B:2");
    }

    @Test
    void settingTheIsolationLevelCommitsNothing() throws Exception {
        AtomicInteger failures = new AtomicInteger(1);
        Position last = append("A:1", "A:2", "A:3");
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            sql.connection().setTransactionIsolation(sql.connection().getTransactionIsolation());
            assertThatThrownBy(() -> sql.connection().setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ))
                    .isInstanceOf(SQLException.class);
            apply(event, sql);
            if (data(event).equals("3") && failures.getAndDecrement() > 0) throw new IOException("not yet");
        }));
        awaitRows(view, last, "A:123");
    }

    @Test
    void aViewWhoseHandlerHasCommittedStopsUntilItIsRebuilt() throws Exception {
        AtomicInteger commits = new AtomicInteger(1);
        Position last = append("A:1", "A:2");
        View committing = seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            apply(event, sql);
            sql.query("SELECT 1", _ -> true);
            if (commits.getAndDecrement() > 0) driver.current().commit();
        });
        for (int starts = 0; starts < 2; starts++) {
            RunningView view = start(committing);
            eventually().until(() -> view.status().state() == State.STOPPED);
            assertThat(view.await(last, MOMENT)).isFalse();
            assertThat(view.status().problem()).contains("has committed", "version");
            assertThat(view.parked()).isEmpty();
            assertThat(database.select("SELECT steps FROM seats_v1")).containsExactly("1");
            view.close();
        }

        RunningView rebuilt = start(seats().version(2).onEvent(this::apply));
        eventually().until(() -> rebuilt.status().state() == State.LIVE);
        awaitRows(rebuilt, last, "A:12");
    }

    @ParameterizedTest
    @ValueSource(strings = {"statement", "update", "prepared", "batch", "connection", "script"})
    void aCommitAfterARollbackIsRefusedSoNothingTakesEffectTwice(String way) throws Exception {
        AtomicInteger commits = new AtomicInteger(1);
        Position last = append("A:1");
        RunningView view = start(notes().onEvent((_, sql) -> {
            if (commits.getAndDecrement() <= 0) {
                sql.update("INSERT INTO notes VALUES ('1')");
                return;
            }
            try (Statement plain = sql.connection().createStatement()) {
                if (way.equals("script")) plain.executeUpdate("ROLLBACK; INSERT INTO notes VALUES ('1'); COMMIT");
                driver.current().rollback();
                new Sql(driver.current()).execute("INSERT INTO notes VALUES ('1')");
                switch (way) {
                    case "statement" -> plain.execute("/* done */ COMMIT");
                    case "update" -> sql.update("COMMIT");
                    case "prepared" -> {
                        try (PreparedStatement prepared = sql.connection().prepareStatement("END")) {
                            prepared.execute();
                        }
                    }
                    case "connection" -> plain.getConnection().commit();
                    case "batch" -> {
                        plain.addBatch("COMMIT");
                        plain.executeBatch();
                    }
                    default -> {}
                }
            }
        }));
        awaitRows(view, last);
        assertThat(database.select("SELECT note FROM notes")).containsExactly("1");
    }

    @Test
    void aCommitOnTheDriversConnectionAfterARollbackDoesNotTakeEffectTwice() throws Exception {
        AtomicInteger commits = new AtomicInteger(1);
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            Connection own = driver.current();
            if (commits.getAndDecrement() <= 0) {
                apply(event, sql);
                return;
            }
            own.rollback();
            new Sql(own).execute("INSERT INTO seats_v1 VALUES ('A', '1')");
            own.commit();
        }));
        awaitRows(view, append("A:1"), "A:1");
    }

    @Test
    void norDoesOneOfWhatWasWrittenThroughTheView() throws Exception {
        AtomicInteger commits = new AtomicInteger(1);
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            boolean first = commits.getAndDecrement() > 0;
            if (first) driver.current().rollback();
            apply(event, sql);
            sql.query("SELECT 1", _ -> true);
            if (first) driver.current().commit();
        }));
        awaitRows(view, append("A:1"), "A:1");
    }

    @Test
    void norIfTheTableIsTheApplications() throws Exception {
        AtomicInteger commits = new AtomicInteger(1);
        RunningView view = start(notes().onEvent((_, sql) -> {
            boolean first = commits.getAndDecrement() > 0;
            if (first) driver.current().rollback();
            sql.update("INSERT INTO notes VALUES ('1')");
            sql.query("SELECT 1", _ -> true);
            if (first) driver.current().commit();
        }));

        awaitRows(view, append("A:1"));
        assertThat(database.select("SELECT note FROM notes")).containsExactly("1");
    }

    /** The table has no trigger, so only the guard stands in the way. */
    @ParameterizedTest
    @ValueSource(strings = {"unwrap", "class", "metadata", "statement", "rows", "mapper"})
    void noWayLeadsFromTheViewsConnectionToOneThatCommits(String way) throws Exception {
        AtomicInteger commits = new AtomicInteger(1);
        List<String> refusals = new CopyOnWriteArrayList<>();
        RunningView view = start(notes().onEvent((_, sql) -> {
            if (commits.getAndDecrement() <= 0) {
                sql.update("INSERT INTO notes VALUES ('1')");
                return;
            }
            try (Statement plain = sql.connection().createStatement()) {
                Connection own = switch (way) {
                    case "unwrap" -> sql.connection().unwrap(Connection.class);
                    case "class" -> sql.connection().unwrap(driver.current().getClass());
                    case "metadata" ->
                        sql.connection()
                                .getMetaData()
                                .unwrap(DatabaseMetaData.class)
                                .getConnection();
                    case "statement" -> plain.unwrap(Statement.class).getConnection();
                    case "rows" -> plain.executeQuery("SELECT 1").getStatement().getConnection();
                    default ->
                        sql.query("SELECT 1", row -> row.getStatement().getConnection())
                                .getFirst();
                };
                own.rollback();
                new Sql(own).execute("INSERT INTO notes VALUES ('1')");
                own.commit();
            } catch (SQLException | BlockedException e) {
                refusals.add(e.getMessage());
                throw e;
            }
        }));
        awaitRows(view, append("A:1"));
        assertThat(database.select("SELECT note FROM notes")).containsExactly("1");
        assertThat(refusals).singleElement().asString().startsWith("a handler may not");
    }

    @Test
    void noOtherTransactionMayChangeTheViewsTable() throws Exception {
        awaitRows(start(seats().onEvent(this::apply)), append("A:1"), "A:1");

        for (String change : List.of(
                "INSERT INTO seats_v1 VALUES ('B', '1')", "UPDATE seats_v1 SET steps = '2'", "DELETE FROM seats_v1")) {
            assertThatThrownBy(() -> database.execute(change))
                    .hasStackTraceContaining(Tables.FENCE_REFUSAL)
                    .matches(refusal -> Failures.blame(refusal) == Failures.Blame.DEPLOYMENT);
        }
        assertThat(rows()).containsExactly("A:1");
    }

    @Test
    void norMayTheHandlerOfAnotherViewOrVersion() throws Exception {
        awaitRows(start(seats().onEvent(this::apply)), append("A:1"), "A:1");

        for (View.Builder other : List.of(
                View.named("other", Query.ofTypes(type)), seats().version(2).switchOverManually())) {
            RunningView view =
                    start(other.onFailure(QUICK_PARK).onEvent((_, sql) -> sql.update("DELETE FROM seats_v1")));
            eventually().until(() -> view.status().state() == State.STOPPED || rows().isEmpty());

            assertThat(rows()).containsExactly("A:1");
            assertThat(view.status().problem()).contains(Tables.FENCE_REFUSAL);
        }
    }

    @Test
    void aDeleteMayCascadeFromATableOfTheViewWhileTwoVersionsRun() throws Exception {
        assertThat(carriesOnAfterADeleteFrom("{fans}")).isTrue();
    }

    @Test
    void orFromOneOfTheApplication() throws Exception {
        database.execute("CREATE TABLE members (fan VARCHAR PRIMARY KEY)");
        assumeTrue(
                carriesOnAfterADeleteFrom("members"),
                "expected failure: a view stops if its delete cascades into another version's table");
    }

    @Test
    void aRebuildsDeleteOfLongAgoTakesNoRowOfTheLiveVersion() throws Exception {
        database.execute("CREATE TABLE members (fan VARCHAR PRIMARY KEY)");
        append("A:sold");
        append("A:left");
        Position returned = append("A:sold");
        assertThat(startWithSeatsOf("members", 1).await(returned, PATIENCE)).isTrue();
        List<String> live = database.select("SELECT fan FROM seats_v1");

        RunningView rebuild = startWithSeatsOf("members", 2);
        eventually().until(() -> hasStoppedOrReached(rebuild, returned));

        assertThat(database.select("SELECT fan FROM seats_v1")).isNotEmpty().isEqualTo(live);
    }

    private RunningView startWithSeatsOf(String parent, int number) throws Exception {
        return start(View.named("seats", Query.ofTypes(type))
                .version(number)
                .switchOverManually()
                .onFailure(QUICK_STOP)
                .table("fans", "fan VARCHAR PRIMARY KEY")
                .table("seats", "fan VARCHAR REFERENCES " + parent + " ON DELETE CASCADE")
                .onEvent((event, sql) -> {
                    sql.update("INSERT INTO " + parent + " VALUES ('ada') ON CONFLICT DO NOTHING");
                    sql.update(
                            data(event).equals("left")
                                    ? "DELETE FROM " + parent
                                    : "INSERT INTO {seats} VALUES ('ada')");
                }));
    }

    private static boolean hasStoppedOrReached(RunningView view, Position position) {
        return view.status().state() == State.STOPPED
                || !position.isAfter(view.status().position());
    }

    private boolean carriesOnAfterADeleteFrom(String parent) throws Exception {
        Position sold = append("A:sold");
        RunningView first = startWithSeatsOf(parent, 1);
        for (RunningView each : List.of(first, startWithSeatsOf(parent, 2)))
            assertThat(each.await(sold, TestCluster.PATIENCE)).isTrue();

        Position left = append("A:left");
        eventually().until(() -> hasStoppedOrReached(first, left));
        return first.status().state() != State.STOPPED;
    }

    @Test
    void norMayTheSwitchOfAnotherView() throws Exception {
        awaitRows(start(seats().onEvent(this::apply)), append("A:1"), "A:1");
        View other = View.named("other", Query.ofTypes(type))
                .onSwitch(sql -> sql.update("DELETE FROM seats_v1"))
                .onEvent((_, _) -> {});

        assertThatThrownBy(() -> start(other)).hasStackTraceContaining(Tables.FENCE_REFUSAL);
        assertThat(rows()).containsExactly("A:1");
    }

    @Test
    void butItsSetUpAndItsSwitchMay() throws Exception {
        View view = seats().setUp("INSERT INTO {seats} VALUES ('A', '0')")
                .onSwitch(sql -> sql.update("INSERT INTO {seats} VALUES ('B', '0')"))
                .onEvent(this::apply);
        awaitRows(start(view), append("A:1"), "A:01", "B:0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/* app=shop; */ ROLLBACK TO SAVEPOINT s",
                "-- it's there; abort; ignore\nROLLBACK TO SAVEPOINT s",
                "ROLLBACK TO SAVEPOINT s; SAVEPOINT t",
                "ROLLBACK TRANSACTION TO s; SELECT 'retry; abort; ignore' AS \"; abort; a\""
            })
    void aHandlerMayGoBackToASavepointAfterAFailure(String undo) throws Exception {
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            apply(event, sql);
            Sql library = new Sql(sql.connection());
            library.execute("SAVEPOINT s");
            try {
                library.execute("INSERT INTO seats_v1 VALUES ('A', 'again')");
            } catch (SQLException _) {
                library.execute(undo);
            }
        }));
        awaitRows(view, append("A:1"), "A:1");
    }

    @Test
    void aHandlersDdlIsPartOfItsTransaction() throws Exception {
        AtomicInteger failures = new AtomicInteger(1);
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            apply(event, sql);
            new Sql(sql.connection()).execute("CREATE TABLE notes (note VARCHAR)");
            if (failures.getAndDecrement() > 0) throw new IOException("not yet");
        }));
        assertThat(view.await(append("A:1"), PATIENCE)).isTrue();
        assertThat(rows()).containsExactly("A:1");
    }

    /** For a handler that writes to a table of the application. */
    private View.Builder notes() {
        database.execute("CREATE TABLE notes (note VARCHAR)");
        return seats().onFailure(QUICK_PARK);
    }
}

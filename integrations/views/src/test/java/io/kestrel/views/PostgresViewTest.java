package io.kestrel.views;

import static io.kestrel.views.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.postgres.PostgresServer;
import io.kestrel.views.ViewStatus.State;
import java.io.InputStream;
import java.io.StringReader;
import java.lang.reflect.Proxy;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.BaseStatement;

@Tag("slow")
class PostgresViewTest {
    private static @Nullable PostgresServer server;

    @BeforeAll
    static void startPostgres() {
        server = TestDatabase.startPostgresOrSkip();
    }

    @AfterAll
    static void stopPostgres() {
        if (server != null) server.close();
    }

    private static TestDatabase onPostgres() {
        return TestDatabase.at(requireNonNull(server).newDatabase());
    }

    @Nested
    class Delivery extends ViewDeliveryBehaviour {
        @Override
        TestDatabase newDatabase() {
            return onPostgres();
        }
    }

    @Nested
    class Failure extends ViewFailureBehaviour {
        @Override
        TestDatabase newDatabase() {
            return onPostgres();
        }
    }

    @Nested
    class Transaction extends ViewTransactionBehaviour {
        @Override
        TestDatabase newDatabase() {
            return onPostgres();
        }
    }

    @Nested
    class Version extends ViewVersionBehaviour {
        @Override
        TestDatabase newDatabase() {
            return onPostgres();
        }
    }

    @Nested
    class OnlyOnPostgres extends ViewFixture {
        @Override
        TestDatabase newDatabase() {
            return onPostgres();
        }

        /** The table has no trigger. The rollback takes the view's mark with it, so nothing would notice the commit. */
        @ParameterizedTest
        @ValueSource(strings = {"connection", "statement", "executor", "copy", "own copy", "array", "cursor"})
        void noInterfaceOfTheDriverEndsTheTransaction(String way) throws Exception {
            database.execute("CREATE TABLE notes (note VARCHAR)");
            String script = "ROLLBACK; BEGIN; INSERT INTO notes VALUES ('1'); COMMIT";
            AtomicInteger attempts = new AtomicInteger();
            RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((_, sql) -> {
                if (attempts.getAndIncrement() > 0) sql.update("INSERT INTO notes VALUES ('1')");
                else runBehindTheView(way, script, sql.connection());
            }));

            awaitRows(view, append("A:1"));
            assertThat(database.select("SELECT note FROM notes")).containsExactly("1");
            assertThat(attempts).hasValue(2);
        }

        @Test
        void arraysAndLargeObjectsWorkThroughTheGuard() throws Exception {
            database.execute("CREATE TABLE notes (numbers INT[], picture OID)");
            RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((_, sql) -> {
                Array numbers = sql.connection().createArrayOf("int", new Object[] {1, 2});
                long picture = sql.connection()
                        .unwrap(PGConnection.class)
                        .getLargeObjectAPI()
                        .createLO();
                // From its sixth use on, a statement's arrays arrive in binary.
                for (int use = 0; use < 8; use++)
                    numbers = sql.query("SELECT ?::INT[]", row -> row.getArray(1), numbers)
                            .getFirst();
                sql.update("INSERT INTO notes VALUES (?, ?)", numbers, picture);
            }));

            awaitRows(view, append("A:1"));
            assertThat(database.select("SELECT numbers::TEXT FROM notes")).containsExactly("{1,2}");
        }

        private static void runBehindTheView(String way, String script, Connection connection) throws Exception {
            String copy = script + "; COPY notes FROM STDIN";
            try (Statement plain = connection.createStatement()) {
                switch (way) {
                    case "connection" -> connection.unwrap(BaseConnection.class).execSQLUpdate(script);
                    case "statement" -> plain.unwrap(BaseStatement.class).executeWithFlags(script, 0);
                    case "executor" ->
                        connection
                                .unwrap(BaseConnection.class)
                                .getQueryExecutor()
                                .startCopy(copy, true)
                                .cancelCopy();
                    case "copy" ->
                        connection.unwrap(PGConnection.class).getCopyAPI().copyIn(copy, new StringReader(""));
                    case "own copy" ->
                        new CopyManager(connection.unwrap(BaseConnection.class)).copyIn(copy, new StringReader(""));
                    case "array" ->
                        connection
                                .createArrayOf("int", new Object[] {1})
                                .getResultSet()
                                .getStatement()
                                .execute(script);
                    default -> {
                        plain.execute("DECLARE c CURSOR FOR SELECT 1");
                        ResultSet rows = plain.executeQuery("SELECT 'c'::refcursor");
                        rows.next();
                        ((ResultSet) rows.getObject(1)).getStatement().execute(script);
                    }
                }
            }
        }

        /** With two partitions, the second instance's own share is never the whole, however the two are ordered. */
        @Test
        void anotherInstanceTakesOverFromAHandlerThatHangs() throws Exception {
            AtomicInteger hanging = new AtomicInteger();
            CompletableFuture<Void> released = new CompletableFuture<>();
            RunningView hung = start(seats().partitionedBy("seat:", 2).onEvent((event, sql) -> {
                apply(event, sql);
                sql.query("SELECT 1", _ -> true);
                hanging.incrementAndGet();
                released.join();
                // Its checkpoint is no longer locked by now, so nothing but the abandonment keeps this from committing.
                apply(event, sql);
            }));
            try {
                Position last = append("A:1", "D:2");
                eventually().until(() -> hanging.get() == 2);

                RunningView healthy = start(seats().partitionedBy("seat:", 2).onEvent(this::apply));

                awaitRows(healthy, last, "A:1", "D:2");
                eventually()
                        .untilAsserted(() -> assertThat(hung.status().problem()).contains("handler"));
            } finally {
                released.complete(null);
            }
            eventually().until(() -> hung.status().instances() == 2);
            hung.close();
            assertThat(rows()).containsExactly("A:1", "D:2");
        }

        @Test
        void aReaderWhoseSnapshotTheSwitchCannotSeeGetsAnErrorAndNotAHalfBuiltView() throws Exception {
            Position last = append("A:1");
            awaitRows(start(seats().onEvent((_, _) -> {})), last);
            poison.add("1");
            RunningView rebuilt = start(seats().version(2).onFailure(QUICK_STOP).onEvent(this::apply));

            try (Connection connection =
                    DriverManager.getConnection(database.pool().getJdbcUrl())) {
                // With a view's own label it is as unseen as a reader on a standby of PostgreSQL.
                connection.setClientInfo("ApplicationName", "kestrel-view unseen");
                connection.setAutoCommit(false);
                connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
                Sql report = new Sql(connection);
                report.execute("SELECT * FROM kestrel_view_leases");
                poison.clear();
                eventually().until(() -> rebuilt.status().state() == State.LIVE);

                String query = "SELECT steps FROM seats WHERE seat = 'A'";
                assertThatThrownBy(() -> report.query(query, row -> row.getString(1)))
                        .hasMessageContaining("began before the view was rebuilt");
                connection.rollback();
                assertThat(report.query(query, row -> row.getString(1))).containsExactly("1");
            }
        }

        @Test
        void aHandlerMayVisitAnotherSchema() throws Exception {
            database.execute("CREATE SCHEMA tenant");
            RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
                Sql library = new Sql(sql.connection());
                library.execute("SET LOCAL search_path TO tenant");
                library.execute("SET LOCAL search_path TO public");
                apply(event, sql);
            }));
            awaitRows(view, append("A:1"), "A:1");
        }

        @Test
        void aHandlerMayCopyThroughTheDriversInterface() throws Exception {
            RunningView view = start(seats().onEvent((event, sql) -> sql.connection()
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY seats_v1 FROM STDIN", new StringReader("A\t" + data(event)))));
            awaitRows(view, append("A:1"), "A:1");
        }

        @Test
        void aHandlerThatWritesOnAnotherConnectionStopsTheViewAndChangesNothing() throws Exception {
            RunningView view = start(seats().onFailure(QUICK_PARK)
                    .onEvent((_, _) -> database.execute("INSERT INTO seats_v1 VALUES ('A', '1')")));
            append("A:1");

            eventually().until(() -> view.status().state() == State.STOPPED);
            assertThat(view.status().problem()).contains(Tables.FENCE_REFUSAL);
            assertThat(view.parked()).isEmpty();
            assertThatThrownBy(() -> database.execute("TRUNCATE seats_v1")).hasMessageContaining(Tables.FENCE_REFUSAL);
            assertThat(rows()).isEmpty();
        }

        @Test
        void anOperatorMayRepairARowAsTheGuideSays() throws Exception {
            awaitRows(start(seats().onEvent(this::apply)), append("A:1"), "A:1");
            database.execute("BEGIN; SET LOCAL application_name = 'kestrel-view repair'; DELETE FROM seats_v1; COMMIT");
            assertThat(rows()).isEmpty();
        }

        @Test
        void aViewThatAnEarlierReleaseHasStoredGoesOnAndIsFenced() throws Exception {
            Position first = append("A:1");
            storeAsAnEarlierRelease(first, null);

            for (String changed : List.of("seat VARCHAR, steps VARCHAR, fan VARCHAR", "seat VARCHAR, steps INTEGER"))
                assertThatThrownBy(() -> start(withColumns(changed).onEvent(this::apply)))
                        .hasMessageContaining("columns");
            awaitRows(start(seats().onEvent(this::apply)), append("A:2"), "A:12");

            assertThatThrownBy(() -> database.execute("DELETE FROM seats_v1"))
                    .hasMessageContaining(Tables.FENCE_REFUSAL);
            assertThatThrownBy(() -> start(withColumns("seat VARCHAR").onEvent(this::apply)))
                    .hasMessageContaining("columns");
        }

        @Test
        void aTriggerThatAdmitsEveryViewIsReplaced() throws Exception {
            RunningView first = start(seats().onEvent(this::apply));
            awaitRows(first, append("A:1"), "A:1");
            first.close();
            database.execute("""
                    DROP TRIGGER kestrel_fence ON seats_v1;
                    CREATE OR REPLACE FUNCTION kestrel_view_refuse() RETURNS trigger LANGUAGE plpgsql
                    AS $$ BEGIN RAISE insufficient_privilege; END $$;
                    CREATE TRIGGER kestrel_fence BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON seats_v1
                    FOR EACH STATEMENT WHEN (NOT starts_with(current_setting('application_name'), 'kestrel-view '))
                    EXECUTE FUNCTION kestrel_view_refuse()""");

            awaitRows(start(seats().onEvent(this::apply)), append("A:2"), "A:12");

            assertThatThrownBy(() -> start(View.named("other", Query.ofTypes(type))
                            .setUp("DELETE FROM seats_v1")
                            .onEvent((_, _) -> {})))
                    .hasStackTraceContaining(Tables.FENCE_REFUSAL);
        }

        @Test
        void andOneThatItHasStoppedForACommitStaysStopped() throws Exception {
            Position last = append("A:1");
            storeAsAnEarlierRelease(
                    Position.START,
                    "The handler has committed a part of its transaction, as DDL does on H2, so events could take effect"
                            + " twice. Correct the handler, and raise the version to rebuild the view. Transaction 731");

            RunningView view = start(seats().onFailure(QUICK_PARK).onEvent(this::apply));

            eventually()
                    .until(() -> view.instance()
                            .equals(view.status().partitions().getFirst().owner()));
            assertThat(view.await(last, MOMENT)).isFalse();
            assertThat(view.status().state()).isEqualTo(State.STOPPED);
            assertThat(rows()).containsExactly("A:1");
        }

        /** The tables of 2f8ca06c and before, with the row A:1. */
        private void storeAsAnEarlierRelease(Position position, @Nullable String failure) throws Exception {
            String definition = "[" + (type.length() + 7) + ":[" + type.length() + ":" + type + "][]][5:seats]1 null";
            try (Connection connection = database.pool().getConnection();
                    InputStream tables = getClass().getResourceAsStream("earlier-release.sql")) {
                Sql sql = new Sql(connection);
                sql.execute(new String(tables.readAllBytes(), UTF_8));
                sql.update(
                        "INSERT INTO kestrel_view_versions VALUES ('seats', 1, 'LIVE', ?, 'seats')",
                        UUID.nameUUIDFromBytes(definition.getBytes(UTF_8)).toString());
                sql.update(
                        "INSERT INTO kestrel_view_checkpoints VALUES ('seats', 1, 0, ?, ?, '0123456789ah', FALSE, ?)",
                        position.value(),
                        cluster.client().history().orElseThrow().toString(),
                        failure);
            }
        }

        @Test
        void aVersionThatIsSlowToSetUpIsNotTakenForAFrozenInstance() throws Exception {
            awaitRows(start(seats().onEvent(this::apply)), append("A:1"), "A:1");
            RunningView rebuilt =
                    start(seats().version(2).setUp("SELECT pg_sleep(2)").onEvent(this::apply));
            eventually().until(() -> rebuilt.status().state() == State.LIVE);
        }

        @Test
        void aSuccessorWithOneConnectionStillEndsAFrozenTransaction() throws Exception {
            View view = seats().onEvent(this::apply);
            start(view).close();
            try (TestDatabase small = TestDatabase.at(database.pool().getJdbcUrl());
                    Connection frozen =
                            DriverManager.getConnection(database.pool().getJdbcUrl())) {
                small.pool().setMaximumPoolSize(1);
                small.select("SELECT 1");
                Position last = append("A:1");
                frozen.setAutoCommit(false);
                new PostgresDialect().begin(new Sql(frozen), "seats", "frozen");
                Checkpoints.of(view).lockAll(new Sql(frozen), dialect());

                try (RunningView successor = view.start(cluster.client(), small.pool())) {
                    awaitRows(successor, last, "A:1");
                }
            }
        }

        @Test
        void anInstanceEndsItsOwnSessionThatItHasLost() throws Exception {
            View view = seats().onEvent(this::apply);
            RunningView running = start(view);
            awaitRows(running, append("A:1"), "A:1");
            try (Connection lost = DriverManager.getConnection(database.pool().getJdbcUrl())) {
                lost.setAutoCommit(false);
                new PostgresDialect().begin(new Sql(lost), "seats", running.instance());
                Checkpoints.of(view).lockAll(new Sql(lost), dialect());

                awaitRows(running, append("A:2"), "A:12");
            }
        }

        @Test
        void aViewsTablesMayBeInAnotherSchemaThanItsCheckpoints() throws Exception {
            start(View.named("first", Query.ofTypes(type)).onEvent((_, _) -> {}));
            database.execute("CREATE SCHEMA shop");

            try (TestDatabase shop = TestDatabase.at(database.pool().getJdbcUrl() + "&currentSchema=shop,public");
                    RunningView view =
                            seats().onFailure(QUICK_STOP).onEvent(this::apply).start(cluster.client(), shop.pool())) {
                Position last = append("A:1");
                eventually().until(() -> view.status().state() == State.STOPPED || view.await(last, MOMENT));
            }

            assertThat(database.select("SELECT steps FROM shop.seats")).containsExactly("1");
        }

        @Test
        void aStartThatChangesTablesKeepsNoReaderBehindALongOne() throws Exception {
            start(seats().onEvent(this::apply)).close();
            database.execute("ALTER TABLE kestrel_view_checkpoints DROP COLUMN term");
            CompletableFuture<RunningView> starting;

            try (Connection report = database.pool().getConnection()) {
                report.setAutoCommit(false);
                new Sql(report).query("SELECT 1 FROM kestrel_view_checkpoints", _ -> true);
                starting = CompletableFuture.supplyAsync(
                        () -> start(seats().onEvent(this::apply)), Thread::startVirtualThread);
                eventually()
                        .until(() -> !database.select(
                                        "SELECT pid FROM pg_locks WHERE NOT granted AND relation = 'kestrel_view_checkpoints'::regclass")
                                .isEmpty());

                database.execute(
                        "BEGIN; SET LOCAL lock_timeout = '60s'; SELECT 1 FROM kestrel_view_checkpoints; COMMIT");
                report.rollback();
            }

            awaitRows(starting.join(), append("A:1"), "A:1");
        }

        @Test
        void aNamesakeInAnotherSchemaIsLeftAlone() throws Exception {
            database.execute("CREATE SCHEMA other");
            try (TestDatabase other = TestDatabase.at(database.pool().getJdbcUrl() + "&currentSchema=other");
                    RunningView namesake = seats().onEvent((_, _) -> {}).start(cluster.client(), other.pool())) {
                assertThat(namesake.await(append("A:1"), TestCluster.PATIENCE)).isTrue();
                RunningView slow = start(seats().onEvent((event, sql) -> {
                    sql.query("SELECT pg_sleep(2)", _ -> true);
                    apply(event, sql);
                }));

                awaitRows(slow, cluster.client().lastSeen(), "A:1");
            }
        }

        @Test
        void aTransactionThatASwallowedErrorHasDoomedDoesNotPassForCommitted() throws Exception {
            RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
                apply(event, sql);
                try {
                    sql.query("SELECT 1 / ?", row -> row.getInt(1), Integer.parseInt(data(event)));
                } catch (SQLException _) {
                    // PostgreSQL would now answer a commit with a rollback.
                }
            }));
            awaitRows(view, append("A:1", "A:0", "A:2"), "A:12");
            assertThat(view.parked()).hasSize(1);
        }

        @Test
        void anEventWhoseTagPostgresCannotStoreIsParked() throws Exception {
            RunningView view = start(
                    seats().partitionedBy("seat:", 2).onFailure(QUICK_PARK).onEvent(this::apply));
            awaitRows(view, append("A\0:1", "B:1"), "B:1");
            assertThat(view.parked()).hasSize(1);
        }

        @Test
        void aSwitchWaitsForAReaderWhoseSnapshotIsOlderThanTheNewVersionsRows() throws Exception {
            RunningView old = start(seats().onEvent(this::apply));
            awaitRows(old, append("A:1"), "A:1");
            try (Connection connection =
                    DriverManager.getConnection(database.pool().getJdbcUrl())) {
                connection.setAutoCommit(false);
                connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
                Sql report = new Sql(connection);
                report.execute("SELECT 1");

                RunningView rebuilt = start(seats().version(2).onEvent(this::apply));
                eventually()
                        .until(() -> rebuilt.status().state() == State.LIVE
                                || String.valueOf(rebuilt.status().problem()).contains("snapshot"));
                awaitRows(old, append("B:2"), "A:1", "B:2");

                assertThat(report.query("SELECT seat FROM seats", row -> row.getString(1)))
                        .containsExactly("A");
                connection.commit();
                eventually().until(() -> rebuilt.status().state() == State.LIVE);
            }
        }

        @Test
        void aSwitchWaitsForASnapshotThatWasTakenWhileTheLiveVersionWasHeld() throws Exception {
            Position first = append("A:1");
            View next = seats().version(2)
                    .switchOverManually()
                    .onFailure(QUICK_STOP)
                    .onEvent(this::apply);
            RunningView old = start(seats().onEvent((_, _) -> {}));
            poison.add("2");
            awaitRows(old, append("A:2"));
            RunningView rebuilt = start(next);
            eventually().until(() -> rebuilt.status().state() == State.STOPPED);

            try (Connection reader = DriverManager.getConnection(database.pool().getJdbcUrl())) {
                reader.setAutoCommit(false);
                reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
                DataSource source = beforeLockingCheckpoints(() -> {
                    new Sql(reader).execute("SELECT 1");
                    poison.clear();
                    eventually()
                            .until(() -> database.select("SELECT steps FROM seats_v2")
                                    .equals(List.of("12")));
                    return true;
                });
                SwitchOver switchOver = new SwitchOver(next, new Database(source, "seats", "test"));

                eventually().until(() -> {
                    var result = switchOver.attempt(cluster.client().history().orElseThrow(), first, true);
                    assertThat(result).isNotEqualTo(SwitchOver.Result.LIVE);
                    return poison.isEmpty();
                });
            }
        }

        private DataSource beforeLockingCheckpoints(Callable<?> step) {
            ClassLoader loader = getClass().getClassLoader();
            return (DataSource) Proxy.newProxyInstance(loader, new Class<?>[] {DataSource.class}, (_, _, _) -> {
                Connection real = database.pool().getConnection();
                return Proxy.newProxyInstance(loader, new Class<?>[] {Connection.class}, (_, method, arguments) -> {
                    if (method.getName().equals("prepareStatement")
                            && arguments[0].toString().endsWith("FOR UPDATE")) step.call();
                    return method.invoke(real, arguments);
                });
            });
        }

        @Test
        void aSwitchThatCannotBeMadeLeavesTheLiveVersionRunning() throws Exception {
            RunningView old = start(seats().onEvent(this::apply));
            database.execute("CREATE VIEW report AS SELECT steps FROM seats");
            RunningView rebuilt = start(View.named("seats", old.view().query())
                    .version(2)
                    .table("seats", "seat VARCHAR")
                    .onEvent((_, _) -> {}));

            eventually()
                    .untilAsserted(() -> assertThat(rebuilt.status().problem()).contains("other objects depend"));
            awaitRows(old, append("A:1"), "A:1");

            database.execute("DROP VIEW report");
            eventually().until(() -> rebuilt.status().state() == State.LIVE);
        }
    }
}

package io.kestrel.views;

import static io.kestrel.views.TestCluster.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Position;
import io.kestrel.postgres.PostgresServer;
import io.kestrel.views.ViewStatus.State;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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
                Checkpoints.of(view).lockAll(new Sql(frozen));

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
                Checkpoints.of(view).lockAll(new Sql(lost));

                awaitRows(running, append("A:2"), "A:12");
            }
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

package io.kestrel.views;

import static io.kestrel.views.TestCluster.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Position;
import io.kestrel.postgres.PostgresServer;
import io.kestrel.views.ViewStatus.State;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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

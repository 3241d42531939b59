package io.kestrel.views;

import static io.kestrel.views.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Position;
import io.kestrel.views.ViewStatus.State;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqliteViewTest {
    @TempDir
    Path folder;

    private String url() {
        return "jdbc:sqlite:" + folder.resolve("views.db");
    }

    @Nested
    class Delivery extends ViewDeliveryBehaviour {
        @Override
        TestDatabase newDatabase() {
            return TestDatabase.at(url());
        }
    }

    @Nested
    class Failure extends ViewFailureBehaviour {
        @Override
        TestDatabase newDatabase() {
            return TestDatabase.at(url());
        }
    }

    @Nested
    class Transaction extends ViewTransactionBehaviour {
        @Override
        TestDatabase newDatabase() {
            return TestDatabase.at(url());
        }
    }

    @Nested
    class Version extends ViewVersionBehaviour {
        @Override
        TestDatabase newDatabase() {
            return TestDatabase.at(url());
        }
    }

    @Nested
    class OnlyOnSqlite extends ViewFixture {
        @Override
        TestDatabase newDatabase() {
            return TestDatabase.at(url());
        }

        @Test
        void h2IsRefusedWithTheUpgradeStepAndLeftAsItIs() {
            try (TestDatabase h2 = TestDatabase.at("jdbc:h2:" + folder.resolve("old"))) {
                assertThatThrownBy(() -> start(seats().onEvent(this::apply), h2.pool()))
                        .isInstanceOf(ViewException.class)
                        .hasMessageContainingAll("H2", "jdbc:sqlite:", "rebuilds");
                assertThat(h2.select("SHOW TABLES")).isEmpty();
            }
        }

        @Test
        void soAreADatabaseInMemoryAndAReleaseThatCanLoseACommit() {
            for (String inMemory : List.of(":memory:", "file:views?mode=memory&cache=shared", "")) {
                try (TestDatabase memory = TestDatabase.at("jdbc:sqlite:" + inMemory)) {
                    assertThatThrownBy(() -> start(seats().onEvent(this::apply), memory.pool()))
                            .hasMessageContaining("in a file");
                }
            }
            assertThatThrownBy(() -> SqliteDialect.requireSoundRelease("3.51.2"))
                    .hasMessageContaining("3.51.3");
            SqliteDialect.requireSoundRelease("3.51.3");
            SqliteDialect.requireSoundRelease("3.100.0");
        }

        @Test
        void instancesMayTurnOnANewFilesLogAtOnce() throws Exception {
            for (int file = 0; file < 50; file++) {
                try (TestDatabase fresh = TestDatabase.at("jdbc:sqlite:" + folder.resolve(file + ".db"))) {
                    Database instance = new Database(fresh.pool(), "seats", "test");
                    List<Connection> warm = new ArrayList<>();
                    for (int each = 0; each < 4; each++) warm.add(fresh.pool().getConnection());
                    for (Connection connection : warm) connection.close();
                    Callable<Boolean> use = () -> instance.reading(_ -> true);
                    try (var threads = Executors.newCachedThreadPool()) {
                        for (var used : threads.invokeAll(Collections.nCopies(4, use)))
                            assertThat(used.get()).isTrue();
                    }
                }
            }
        }

        @Test
        void eachCommitIsSyncedWhateverTheUrlSays() throws Exception {
            List<String> settings = new CopyOnWriteArrayList<>();
            try (TestDatabase careless = TestDatabase.at(url() + "?synchronous=OFF&transaction_mode=IMMEDIATE");
                    RunningView view = seats().onEvent((_, sql) -> {
                                settings.addAll(sql.query("PRAGMA synchronous", row -> row.getString(1)));
                                settings.addAll(sql.query("PRAGMA journal_mode", row -> row.getString(1)));
                            })
                            .start(cluster.client(), careless.pool())) {
                awaitRows(view, append("A:1"));
            }
            assertThat(settings).containsExactly("2", "wal");
        }

        /** After that rollback, each statement would commit by itself. */
        @Test
        void aHandlerThatCatchesTheFailureWithWhichSqliteRollsBackWritesNothingMore() throws Exception {
            database.execute("CREATE TABLE notes (note VARCHAR NOT NULL ON CONFLICT ROLLBACK)");
            AtomicInteger failures = new AtomicInteger(1);
            Position last = append("A:1", "A:2");
            RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
                Sql library = new Sql(sql.connection());
                try {
                    if (failures.getAndDecrement() > 0) library.update("INSERT INTO notes VALUES (NULL)");
                } catch (SQLException _) {
                    // It takes that for a note that is not needed.
                }
                if (data(event).equals("1")) sql.update("INSERT INTO notes VALUES ('1')");
                else library.update("INSERT INTO notes VALUES ('2')");
                apply(event, sql);
            }));

            awaitRows(view, last, "A:12");
            assertThat(database.select("SELECT note FROM notes")).containsExactly("1", "2");
        }

        @Test
        void aFullDiskParksNothingAndTheViewGoesOnOnceThereIsRoom() throws Exception {
            AtomicInteger mostPages = new AtomicInteger(1);
            RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
                sql.query("PRAGMA max_page_count = " + mostPages.get(), _ -> true);
                apply(event, sql);
            }));
            String large = "A:" + "x".repeat(100_000);
            Position last = append("B:1", large);
            eventually().untilAsserted(() -> assertThat(view.status().problem()).contains("full"));

            mostPages.set(1_000_000);
            awaitRows(view, last, large, "B:1");
        }

        @Test
        void whatTheDriverWouldRunOnlyInPartStopsTheView() throws Exception {
            List<View.EventHandler> handlers = List.of(
                    (_, sql) -> sql.update("INSERT INTO {seats} VALUES (?, ?)", "A"),
                    (_, sql) -> sql.update("INSERT INTO {seats} VALUES ('A', ''); DELETE FROM {seats}"));
            append("A:1");
            int version = 0;
            for (View.EventHandler handler : handlers) {
                RunningView view =
                        start(seats().version(++version).onFailure(QUICK_PARK).onEvent(handler));
                eventually().until(() -> view.status().state() == State.STOPPED);
                assertThat(view.status().problem()).contains("statement");
                assertThat(database.select("SELECT seat FROM seats_v" + version))
                        .isEmpty();
            }
        }

        @Test
        void aSetUpMayHaveSeveralStatements() throws Exception {
            View view = seats().setUp("INSERT INTO {seats} VALUES ('A', '0'); INSERT INTO {seats} VALUES ('B', '0')")
                    .onEvent(this::apply);
            awaitRows(start(view), append("B:1"), "A:0", "B:01");
        }

        /** It holds the file's only write lock, so even a lone instance gives it up. */
        @Test
        void aHandlerThatHangsKeepsOutNeitherTheApplicationNorAnotherInstance() throws Exception {
            database.execute("CREATE TABLE notes (note VARCHAR)");
            CompletableFuture<Void> entered = new CompletableFuture<>();
            CompletableFuture<Void> released = new CompletableFuture<>();
            RunningView hung = start(seats().onEvent((event, sql) -> {
                apply(event, sql);
                sql.query("SELECT 1", _ -> true);
                entered.complete(null);
                released.join();
                sql.update("INSERT INTO notes VALUES ('late')");
            }));
            try {
                Position last = append("A:1");
                eventually().until(entered::isDone);

                eventually()
                        .ignoreExceptions()
                        .untilAsserted(() -> database.execute("INSERT INTO notes VALUES ('own')"));
                awaitRows(start(seats().onEvent(this::apply)), last, "A:1");
                eventually()
                        .untilAsserted(() -> assertThat(hung.status().problem()).contains("handler"));
            } finally {
                released.complete(null);
            }
            eventually().until(() -> hung.status().instances() == 2);
            hung.close();
            assertThat(rows()).containsExactly("A:1");
            assertThat(database.select("SELECT note FROM notes")).containsExactly("own");
        }

        @ParameterizedTest
        @ValueSource(strings = {"", "INSERT INTO notes "})
        void norDoesAStatementThatHangs(String writing) throws Exception {
            database.execute("CREATE TABLE notes (note VARCHAR)");
            var hasHung = new AtomicBoolean();
            RunningView view =
                    start(seats().onFailure(QUICK_PARK.withAttempts(1)).onEvent((event, sql) -> {
                        apply(event, sql);
                        if (hasHung.getAndSet(true)) return;
                        try (Statement endless = sql.connection().createStatement()) {
                            endless.execute("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) " + writing
                                    + "SELECT max(i) FROM n");
                        } finally {
                            sql.update("INSERT INTO notes VALUES ('late')");
                        }
                    }));

            awaitRows(view, append("A:1"), "A:1");
            assertThat(database.select("SELECT note FROM notes")).isEmpty();
        }

        @Test
        void norTheApplicationWhileTheClusterIsDown() throws Exception {
            database.execute("CREATE TABLE notes (note VARCHAR)");
            CompletableFuture<Void> entered = new CompletableFuture<>();
            CompletableFuture<Void> released = new CompletableFuture<>();
            try (TestCluster own = TestCluster.start(1)) {
                own.append(List.of(event("A:1")));
                View hanging = seats().onEvent((_, _) -> {
                    own.nodes().node("n1").kill();
                    entered.complete(null);
                    released.join();
                });
                started.add(hanging.start(own.client(), database.pool()));
                eventually().until(entered::isDone);

                eventually()
                        .ignoreExceptions()
                        .untilAsserted(() -> database.execute("INSERT INTO notes VALUES ('own')"));
            } finally {
                released.complete(null);
            }
        }

        @Test
        void aViewThatIsCatchingUpLetsTheApplicationWrite() throws Exception {
            database.execute("CREATE TABLE notes (note VARCHAR)");
            append(IntStream.range(0, 1_000).mapToObj(i -> i + ":1").toArray(String[]::new));
            start(seats().partitionedBy("seat:", 4).batchSize(1).onEvent((event, sql) -> {
                Thread.sleep(100);
                apply(event, sql);
            }));

            for (int write = 0; write < 5; write++) {
                int before = rows().size();
                eventually().until(() -> rows().size() > before);
                database.execute("INSERT INTO notes VALUES ('own')");
            }
            assertThat(rows()).hasSizeLessThan(1_000);
        }

        @Test
        void aReaderWhoseSnapshotIsOlderThanASwitchGoesOnSeeingTheOldVersion() throws Exception {
            awaitRows(
                    start(seats().onEvent((_, sql) -> sql.update("INSERT INTO {seats} VALUES ('A', 'old')"))),
                    append("A:1"),
                    "A:old");
            try (Connection reader = DriverManager.getConnection(url())) {
                reader.setAutoCommit(false);
                Sql report = new Sql(reader);
                report.query("SELECT * FROM kestrel_view_leases", _ -> true);

                RunningView rebuilt = start(seats().version(2).onEvent(this::apply));
                eventually().until(() -> rebuilt.status().state() == State.LIVE);

                assertThat(report.query("SELECT steps FROM seats", row -> row.getString(1)))
                        .containsExactly("old");
                reader.commit();
                assertThat(report.query("SELECT steps FROM seats", row -> row.getString(1)))
                        .containsExactly("1");
            }
        }

        @Test
        void triggersThatWereDroppedForARepairAreBackAtTheNextStart() throws Exception {
            start(seats().onEvent(this::apply)).close();
            database.execute("DROP TRIGGER kestrel_fence_insert_seats_v1");
            database.execute("INSERT INTO seats_v1 VALUES ('A', '0')");

            awaitRows(start(seats().onEvent(this::apply)), append("A:1"), "A:01");
            assertThatThrownBy(() -> database.execute("INSERT INTO seats_v1 VALUES ('B', '0')"))
                    .hasStackTraceContaining(Tables.FENCE_REFUSAL);
        }
    }
}

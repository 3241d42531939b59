package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static io.kestrel.views.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.model.Event;
import io.kestrel.model.Position;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.h2.jdbcx.JdbcDataSource;
import org.h2.tools.Server;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Left to itself, H2 can recover a part of a transaction from its file. */
class H2FileTest extends ViewFixture {
    private final AtomicInteger handled = new AtomicInteger();

    @TempDir
    Path folder;

    @Override
    TestDatabase newDatabase() {
        return TestDatabase.at("jdbc:h2:" + folder.resolve("views") + SlowSaves.NO_OTHER_SAVES);
    }

    @Test
    void aCrashInTheFirstTransactionThatWritesToOtherTablesLeavesNoPartOfIt() throws Exception {
        View view = writingElsewhere();
        Position last = crashInASave(start(view), "A:1");

        assertThat(rows()).isEmpty();
        assertThat(database.select("SELECT step FROM outbox")).isEmpty();
        assertThat(database.select("SELECT id FROM shop.lines")).containsExactly("1");
        assertThat(database.select("SCRIPT TABLE outbox")).noneMatch(line -> line.startsWith("INSERT"));
        database.execute("CREATE TABLE copied (step VARCHAR REFERENCES outbox)");
        database.execute("MERGE INTO copied USING outbox o ON FALSE WHEN NOT MATCHED THEN INSERT VALUES (o.step)");
        assertThat(database.select("SELECT step FROM copied")).isEmpty();
        assertThatThrownBy(() -> database.execute("INSERT INTO copied VALUES '1'"))
                .hasMessageContaining("Referential integrity");

        awaitRows(start(view), last, "A:1");
        assertThat(database.select("SELECT step FROM outbox")).containsExactly("1");
        assertThat(database.select("SELECT id FROM shop.lines")).isEmpty();
    }

    @Test
    void aViewCarriesOnAfterACrashAndIsNotRebuilt() throws Exception {
        RunningView running = start(counting());
        awaitRows(running, append("A:1"), "A:1");
        start(counting()).close();
        crash();
        assertThat(rows()).containsExactly("A:1");

        awaitRows(start(counting()), append("A:2"), "A:12");
        assertThat(handled).hasValue(2);
    }

    @Test
    void whatWasAwaitedIsThereAfterACrash() throws Exception {
        RunningView running = start(counting());
        awaitRows(running, append("A:1"), "A:1");
        database.execute("CHECKPOINT");
        awaitRows(running, append("A:2"), "A:12");

        try (Connection connection = database.pool().getConnection()) {
            SlowSaves.copy(SlowSaves.storeOf(connection).getMvStore(), image());
        }
        goOnWithImage();

        assertThat(rows()).containsExactly("A:12");
    }

    /** An earlier build left such triggers on the tables of a view that it did not close. */
    @Test
    void aTriggerWhoseClassIsGoneStopsTheViewAndParksNothing() throws Exception {
        database.execute("""
                CREATE TABLE outbox (step VARCHAR);
                CREATE FORCE TRIGGER kestrel_guard_1 BEFORE SELECT, INSERT ON outbox CALL 'io.kestrel.views.H2Guard'""");
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            apply(event, sql);
            sql.update("INSERT INTO outbox VALUES (?)", data(event));
        }));
        Position last = append("A:1");

        eventually()
                .until(() -> view.status().state() == ViewStatus.State.STOPPED
                        || !view.parked().isEmpty());
        assertThat(view.parked()).isEmpty();
        assertThat(view.status().problem()).contains("H2Guard");

        database.execute("DROP TRIGGER kestrel_guard_1");
        awaitRows(view, last, "A:1");
    }

    @Test
    void savesAreAtomicAgainOnceH2HasClosedTheFileUnderAView() throws Exception {
        View view = writingElsewhere();
        RunningView running = start(view, unpooled());
        try (Connection connection = DriverManager.getConnection(database.pool().getJdbcUrl())) {
            database.close();
            new Sql(connection).execute("SHUTDOWN");
        }
        database = newDatabase();

        Position last = crashInASave(running, "A:1");

        assertThat(database.select("SELECT step FROM outbox")).isEmpty();
        awaitRows(start(view), last, "A:1");
    }

    @Test
    void aSourceNeedKeepNoConnection() throws Exception {
        DataSource source = unpooled();
        database.close();
        RunningView running = start(counting(), source);
        start(counting(), source).close();

        assertThat(running.await(append("A:1"), PATIENCE)).isTrue();
        running.close();
        database = newDatabase();
        assertThat(rows()).containsExactly("A:1");
    }

    @Test
    void aFileThatAnEarlierBuildClosedIsTrusted() throws Exception {
        RunningView first = start(counting());
        awaitRows(first, append("A:1"), "A:1");
        first.close();
        database.close();
        database = newDatabase();

        awaitRows(start(counting()), append("A:2"), "A:12");
        assertThat(handled).hasValue(2);
    }

    @Test
    void aViewThatMayNotBeRebuiltIsRefusedAfterAnEarlierBuildsCrashWhateverOtherViewsDo() throws Exception {
        View plain = seats().onEvent(this::apply);
        View other = View.named("other", plain.query()).rebuildAfterACrash().onEvent((_, _) -> {});
        start(other);
        awaitRows(start(plain), append("A:1"), "A:1");
        // What H2 could recover: an event's effect, without the checkpoint that was to commit with it.
        database.execute("UPDATE seats_v1 SET steps = '12'");
        crashAsAnEarlierBuild();
        start(other).close();

        assertThatThrownBy(() -> start(plain))
                .isInstanceOf(ViewException.class)
                .hasMessageContaining("rebuildAfterACrash");
        assertReadersFail();
        assertThat(database.select("SELECT steps FROM seats_v1")).containsExactly("12");
        Position last = append("A:2");
        awaitRows(start(counting()), last, "A:12");
        start(plain).close();
    }

    @Test
    void aViewOfAnotherNameCannotTakeOverWhatAnEarlierBuildsCrashHasLeft() throws Exception {
        View plain = seats().onEvent(this::apply);
        awaitRows(start(plain), append("A:1"), "A:1");
        crashAsAnEarlierBuild();
        View renamed = View.named("renamed", plain.query())
                .table("seats", "seat VARCHAR PRIMARY KEY, steps VARCHAR")
                .onEvent(this::apply);

        Throwable refusal = catchThrowable(() -> start(renamed));

        assertReadersFail();
        assertThat(refusal).isInstanceOf(ViewException.class).hasMessageContaining("needs other names");
    }

    @Test
    void aFileBehindAServerIsRefused() throws Exception {
        Server server = Server.createTcpServer("-tcpPort", "0", "-ifNotExists").start();
        try (TestDatabase remote =
                TestDatabase.at("jdbc:h2:tcp://localhost:" + server.getPort() + "/" + folder.resolve("served"))) {
            assertThatThrownBy(() -> start(counting(), remote.pool()))
                    .isInstanceOf(ViewException.class)
                    .hasMessageContaining("H2 server");
        } finally {
            server.stop();
        }
    }

    @Test
    void aPoolWhoseConnectionsCannotBeUnwrappedIsRefused() {
        DataSource opaque = changed(
                DataSource.class,
                database.pool(),
                "getConnection",
                () -> changed(Connection.class, database.pool().getConnection(), "unwrap", () -> {
                    throw new SQLException("not a wrapper");
                }));

        assertThatThrownBy(() -> start(counting(), opaque))
                .isInstanceOf(ViewException.class)
                .hasStackTraceContaining("must let it unwrap");
    }

    @Test
    void anUnknownReleaseOfH2IsRefused() {
        DataSource newer = changed(DataSource.class, database.pool(), "getConnection", () -> {
            Connection real = database.pool().getConnection();
            DatabaseMetaData product = real.getMetaData();
            return changed(
                    Connection.class,
                    real,
                    "getMetaData",
                    () -> changed(
                            DatabaseMetaData.class,
                            product,
                            "getDatabaseProductVersion",
                            () -> "9.9.999 (2099-01-01)"));
        });

        assertThatThrownBy(() -> start(counting(), newer))
                .isInstanceOf(ViewException.class)
                .hasMessageContaining("H2 9.9.999");
    }

    private static <T> T changed(Class<T> type, T real, String name, Callable<?> instead) {
        return type.cast(Proxy.newProxyInstance(
                H2FileTest.class.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return method.getName().equals(name) ? instead.call() : method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }

    /** Even one who asks for a row that is not there, since a crash may have lost it. */
    private void assertReadersFail() {
        assertThatThrownBy(this::rows).hasMessageContaining("must be rebuilt");
        assertThatThrownBy(() -> database.select("SELECT steps FROM seats WHERE seat = 'Z'"))
                .hasMessageContaining("must be rebuilt");
    }

    private DataSource unpooled() {
        JdbcDataSource source = new JdbcDataSource();
        source.setURL(database.pool().getJdbcUrl());
        return source;
    }

    /** The event comes once the save has the view's own tables, and before it has the others. */
    private Position crashInASave(RunningView running, String step) throws Exception {
        assertThat(running.await(cluster.append(List.of(Event.of("Other"))), PATIENCE))
                .isTrue();
        Position[] last = new Position[1];
        try (Connection connection = database.pool().getConnection()) {
            SlowSaves saves = SlowSaves.in(connection);
            database.execute("""
                    CREATE TABLE outbox (step VARCHAR PRIMARY KEY);
                    CREATE SCHEMA shop;
                    CREATE TABLE shop."Orders" (id INTEGER PRIMARY KEY) AS VALUES 1;
                    CREATE TABLE shop.lines (id INTEGER REFERENCES shop."Orders" ON DELETE CASCADE) AS VALUES 1""");
            saves.crashInASave(image(), () -> {
                last[0] = append(step);
                // To await it would save it.
                String applied = "SELECT 1 FROM kestrel_view_checkpoints WHERE log_position >= " + last[0].value();
                eventually().until(() -> !database.select(applied).isEmpty());
            });
        }
        goOnWithImage();
        return last[0];
    }

    private void crash() throws Exception {
        database.execute("CHECKPOINT");
        try (Connection connection = database.pool().getConnection()) {
            SlowSaves.copy(SlowSaves.storeOf(connection).getMvStore(), image());
        }
        goOnWithImage();
    }

    private void crashAsAnEarlierBuild() throws Exception {
        crash();
        database.execute("UPDATE kestrel_view_leases SET instance_id = '0123456789ab'");
    }

    private Path image() {
        return folder.resolve("crashed.mv.db");
    }

    private void goOnWithImage() {
        started.forEach(RunningView::close);
        database.close();
        database = TestDatabase.at("jdbc:h2:" + folder.resolve("crashed"));
    }

    /** It writes to {@code lines} only through a foreign key. */
    private View writingElsewhere() {
        return seats().onEvent((event, sql) -> {
            apply(event, sql);
            sql.update("INSERT INTO outbox VALUES (?)", data(event));
            sql.update("DELETE FROM shop.\"Orders\"");
        });
    }

    private View counting() {
        return seats().rebuildAfterACrash().onEvent((event, sql) -> {
            handled.incrementAndGet();
            apply(event, sql);
        });
    }
}

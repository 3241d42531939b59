package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static io.kestrel.views.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.model.Position;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.h2.jdbcx.JdbcDataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a crash, an H2 file may hold a part of a transaction. */
class H2FileTest extends ViewFixture {
    private static final String TORN = "may hold a part of a transaction";

    private final AtomicInteger handled = new AtomicInteger();

    @TempDir
    Path folder;

    @Override
    TestDatabase newDatabase() {
        return TestDatabase.at("jdbc:h2:" + folder.resolve("views"));
    }

    @Test
    void aViewThatMayNotBeRebuiltIsRefusedAfterACrashWhateverOtherViewsDo() throws Exception {
        View plain = seats().onEvent(this::apply);
        View other = View.named("other", plain.query()).rebuildAfterACrash().onEvent((_, _) -> {});
        start(other);
        Position last = append("A:1");
        awaitRows(start(plain), last, "A:1");
        crash();
        start(other).close();

        assertThatThrownBy(() -> start(plain))
                .isInstanceOf(ViewException.class)
                .hasMessageContaining("rebuildAfterACrash");
        assertReadersFail();
        database.execute("DROP TRIGGER kestrel_guard_seats_v1");
        assertThat(database.select("SELECT steps FROM seats_v1")).containsExactly("1");
        awaitRows(start(counting()), last, "A:1");
    }

    @Test
    void aViewOfAnotherNameCannotVouchForWhatACrashHasLeft() throws Exception {
        View plain = seats().onEvent(this::apply);
        awaitRows(start(plain), append("A:1"), "A:1");
        crash();
        View renamed = View.named("renamed", plain.query())
                .table("seats", "seat VARCHAR PRIMARY KEY, steps VARCHAR")
                .onEvent(this::apply);

        Throwable refusal = catchThrowable(() -> start(renamed));

        assertReadersFail();
        assertThat(refusal).isInstanceOf(ViewException.class).hasMessageContaining("needs other names");
    }

    @Test
    void aFileThatAnEarlierBuildClosedIsTrusted() throws Exception {
        View plain = seats().onEvent(this::apply);
        RunningView first = start(plain);
        awaitRows(first, append("A:1"), "A:1");
        first.close();
        database.execute("CREATE OR REPLACE VIEW seats AS SELECT * FROM seats_v1");
        database.execute(
                "DROP TABLE kestrel_view_closed, kestrel_view_in_doubt, kestrel_view_users, kestrel_view_sound");

        awaitRows(start(plain), append("A:2"), "A:12");
        crash();
        assertReadersFail();
    }

    @Test
    void readersGetNoAnswerBetweenACrashAndTheRebuildButDoAfterAClose() throws Exception {
        Position last = append("A:1");
        awaitRows(start(counting()), last, "A:1");
        crash();
        assertReadersFail();

        RunningView rebuilt = start(counting());
        awaitRows(rebuilt, last, "A:1");
        rebuilt.close();
        database.close();
        database = newDatabase();
        assertThat(rows()).containsExactly("A:1");
    }

    @Test
    void aFileThatH2HasClosedUnderAViewCountsAsCrashed() throws Exception {
        RunningView before = start(counting(), unpooled());
        awaitRows(before, append("A:1"), "A:1");
        database.execute("UPDATE seats_v1 SET steps = 'torn'");
        String url = database.pool().getJdbcUrl();
        database.close();
        // As H2 does after a failed write, but at a moment when it tears nothing more.
        try (Connection connection = DriverManager.getConnection(url)) {
            new Sql(connection).execute("SHUTDOWN");
        }
        database = newDatabase();

        Position last = append("A:2");
        eventually().until(() -> String.valueOf(before.status().problem()).contains("closed its file"));
        assertReadersFail();
        before.close();
        awaitRows(start(counting()), last, "A:12");
    }

    @Test
    void aFileStaysOpenThoughItsSourceKeepsNoConnection() throws Exception {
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
    void aViewIsRebuiltAfterACrashThoughAnotherInstanceHadClosed() throws Exception {
        RunningView running = start(counting());
        awaitRows(running, append("A:1"), "A:1");
        start(counting()).close();
        // What H2 can recover: an event's effect, without the checkpoint that was to commit with it.
        database.execute("UPDATE seats_v1 SET steps = '12'");
        crash();
        Position last = append("A:2");

        awaitRows(start(counting()), last, "A:12");
    }

    @Test
    void aViewThatWasClosedCarriesOnButOnlyUntilTheNextCrash() throws Exception {
        RunningView first = start(counting());
        awaitRows(first, append("A:1"), "A:1");
        first.close();
        database.close();
        database = newDatabase();

        Position last = append("A:2");
        awaitRows(start(counting()), last, "A:12");
        assertThat(handled).hasValue(2);

        database.execute("DELETE FROM seats_v1");
        crash();
        awaitRows(start(counting()), last, "A:12");
    }

    @Test
    void aReaderOfAVersionsOwnTableGetsNoAnswerAfterACrashEither() throws Exception {
        awaitRows(start(counting()), append("A:1"), "A:1");
        crash();

        assertThatThrownBy(() -> database.select("SELECT steps FROM seats_v1")).hasMessageContaining("must be rebuilt");
        assertThatThrownBy(() -> database.number("SELECT COUNT(*) FROM seats_v1"))
                .hasMessageContaining("must be rebuilt");
    }

    @Test
    void aGuardedTableCanBeAlteredAndReadByAnyUserAndAClosedFileHasNoGuard() throws Exception {
        RunningView running = start(counting());
        awaitRows(running, append("A:1"), "A:1");
        database.execute("ALTER TABLE seats_v1 ALTER COLUMN steps SET DATA TYPE CHAR(3)");
        database.execute("CREATE USER reader PASSWORD ''; GRANT SELECT ON seats TO reader");

        try (Connection reader = DriverManager.getConnection(database.pool().getJdbcUrl(), "reader", "")) {
            assertThat(new Sql(reader).query("SELECT steps FROM seats", row -> row.getString(1)))
                    .containsExactly("1  ");
        }
        running.close();
        assertThat(database.select("SELECT TRIGGER_NAME FROM INFORMATION_SCHEMA.TRIGGERS"))
                .isEmpty();
    }

    @Test
    void aChangeOfAViewsTableGetsNoAnswerAfterACrashEither() throws Exception {
        awaitRows(start(counting()), append("A:1"), "A:1");
        crash();

        for (String change : List.of(
                "UPDATE seats_v1 SET steps = steps WHERE seat = 'Z'",
                "SELECT steps FROM OLD TABLE (UPDATE seats_v1 SET steps = steps)",
                "SELECT steps FROM OLD TABLE (DELETE FROM seats_v1)",
                "INSERT INTO seats_v1 VALUES ('B', '1')",
                "MERGE INTO seats_v1 VALUES ('A', '2')",
                "MERGE INTO seats_v1 USING (VALUES 'A') AS t(s) ON seat = s WHEN MATCHED THEN DELETE"))
            assertThatThrownBy(() -> database.execute(change), change).hasMessageContaining("must be rebuilt");
    }

    @Test
    void aReaderOfATableThatTheViewDoesNotDeclareGetsNoAnswerAfterACrashEither() throws Exception {
        awaitRows(start(writingElsewhere()), append("A:1"));
        assertThat(database.select("SELECT step FROM outbox")).containsExactly("1");
        crash();

        for (String table : List.of("outbox", "shop.\"Orders\"", "shop.lines"))
            assertThatThrownBy(() -> database.select("SELECT * FROM " + table)).hasMessageContaining(TORN);
        assertThat(database.select("SELECT step FROM steps"))
                .as("it only read this")
                .hasSize(2);
        dropTheGuardOf("outbox");
        assertThat(database.select("SELECT step FROM outbox")).containsExactly("1");
    }

    @Test
    void aRebuildWaitsForAnUndeclaredTableToBeMendedAndParksNothing() throws Exception {
        database.execute("CREATE TABLE outbox (step VARCHAR)");
        View view = seats().rebuildAfterACrash()
                .onFailure(FailurePolicy.park().withAttempts(1))
                .onEvent((event, sql) -> sql.update("INSERT INTO outbox VALUES (?)", data(event)));
        Position last = append("A:1");
        awaitRows(start(view), last);
        crash();

        RunningView rebuilt = start(view);
        eventually().until(() -> String.valueOf(rebuilt.status().problem()).contains(TORN));
        database.execute("TRUNCATE TABLE outbox");
        dropTheGuardOf("outbox");

        awaitRows(rebuilt, last);
        assertThat(database.select("SELECT step FROM outbox")).containsExactly("1");
    }

    @Test
    void anUndeclaredTableCanBeAlteredAndHasNoGuardOnceTheViewIsClosed() throws Exception {
        RunningView running = start(writingElsewhere());
        awaitRows(running, append("A:1"));
        database.execute("ALTER TABLE shop.lines ADD COLUMN price INTEGER");
        assertThat(database.select("SELECT id FROM shop.lines")).isEmpty();
        awaitRows(running, append("A:2"));

        running.close();

        assertThat(database.select("SELECT TRIGGER_NAME FROM INFORMATION_SCHEMA.TRIGGERS"))
                .isEmpty();
        assertThat(database.select("SELECT step FROM outbox")).containsExactly("1", "2");
    }

    @Test
    void aDatabaseThatIsLoadedFromTheDumpOfACrashedFileGivesNoAnswerEither() throws Exception {
        awaitRows(start(counting()), append("A:1"), "A:1");
        crash();
        database.execute("SCRIPT TO '" + folder.resolve("dump.sql") + "'");
        database.close();

        database = TestDatabase.at("jdbc:h2:" + folder.resolve("loaded"));
        database.execute("RUNSCRIPT FROM '" + folder.resolve("dump.sql") + "'");

        assertReadersFail();
    }

    /** Expected to fail: H2 fires no trigger for a table that is named as the source of a MERGE. */
    @Test
    void aMergeFromAVersionsOwnTableGetsNoAnswerAfterACrashEither() throws Exception {
        awaitRows(start(counting()), append("A:1"), "A:1");
        crash();
        database.execute("CREATE TABLE copied (seat VARCHAR)");
        String merge = "MERGE INTO copied USING %s s ON FALSE WHEN NOT MATCHED THEN INSERT VALUES (s.seat)";
        assertThatThrownBy(() -> database.execute(merge.formatted("seats"))).hasMessageContaining("must be rebuilt");

        Throwable refusal = catchThrowable(() -> database.execute(merge.formatted("seats_v1")));
        assumeTrue(refusal != null, "expected failure: the table is merged from, though the crash may have torn it");
        assertThat(refusal).hasMessageContaining("must be rebuilt");
    }

    /** Expected to fail: H2 tells which tables a transaction writes to only once it has done so. */
    @Test
    void anUndeclaredTableIsGuardedAlsoAgainstACrashInTheFirstTransactionThatWritesToIt() throws Exception {
        database.execute("CREATE TABLE outbox (step VARCHAR)");
        View view = seats().onEvent((event, sql) -> {
            sql.update("INSERT INTO outbox VALUES (?)", data(event));
            sql.query("SELECT 1", row -> true);
            takeImage();
        });
        awaitRows(start(view), append("A:1"));
        goOnWithImage();

        Throwable refusal = catchThrowable(() -> database.select("SELECT step FROM outbox"));
        assumeTrue(refusal != null, "expected failure: the table is read, though the crash may have torn it");
    }

    /** Expected to fail: H2 fires no trigger for a dump. */
    @Test
    void aDumpGetsNoAnswerAfterACrashEither() throws Exception {
        awaitRows(start(counting()), append("A:1"), "A:1");
        crash();

        Throwable refusal = catchThrowable(() -> database.select("SCRIPT TABLE seats_v1"));
        assumeTrue(refusal != null, "expected failure: the table is dumped, though the crash may have torn it");
        assertThat(refusal).hasMessageContaining("must be rebuilt");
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

    /** Goes on with a copy of the file, as it is while its views run. */
    private void crash() throws Exception {
        takeImage();
        goOnWithImage();
    }

    private void takeImage() throws Exception {
        database.execute("BACKUP TO '" + folder.resolve("image.zip") + "'");
    }

    private void goOnWithImage() throws Exception {
        try (var image = FileSystems.newFileSystem(folder.resolve("image.zip"))) {
            Files.copy(image.getPath("views.mv.db"), folder.resolve("crashed.mv.db"));
        }
        started.forEach(RunningView::close);
        database.close();
        database = TestDatabase.at("jdbc:h2:" + folder.resolve("crashed"));
    }

    /** As its error advises. */
    private void dropTheGuardOf(String table) throws Exception {
        String advice = Failures.describe(catchThrowable(() -> database.select("SELECT * FROM " + table)));
        database.execute(advice.substring(advice.indexOf("DROP TRIGGER")));
    }

    /** It only reads {@code steps}, and writes to {@code lines} only through a foreign key. */
    private View writingElsewhere() throws Exception {
        database.execute("""
                CREATE TABLE steps (step VARCHAR PRIMARY KEY) AS VALUES '1', '2';
                CREATE TABLE outbox (step VARCHAR REFERENCES steps);
                CREATE SCHEMA shop;
                CREATE TABLE shop."Orders" (id INTEGER PRIMARY KEY) AS VALUES 1;
                CREATE TABLE shop.lines (id INTEGER REFERENCES shop."Orders" ON DELETE CASCADE) AS VALUES 1""");
        return seats().onEvent((event, sql) -> {
            sql.update("INSERT INTO outbox SELECT step FROM steps WHERE step = ?", data(event));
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

package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.h2.api.Trigger;
import org.h2.engine.SessionLocal;
import org.h2.jdbc.JdbcConnection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Views come and go in an H2 file while the application uses it. */
class BusyH2FileTest extends ViewFixture {
    /** A trigger of the application's own, which can hold one statement. */
    public static final class Pause implements Trigger {
        static final AtomicReference<Runnable> NEXT = new AtomicReference<>(() -> {});

        @Override
        public void fire(Connection connection, Object[] before, Object[] after) {
            NEXT.getAndSet(() -> {}).run();
        }
    }

    @TempDir
    Path folder;

    @Override
    TestDatabase newDatabase() {
        return TestDatabase.at("jdbc:h2:" + folder.resolve("views"));
    }

    @Test
    void aStatementGoesOnWhileAViewFirstWritesToItsTable() throws Throwable {
        RunningView running = start(writingToTheOutbox());

        inTheMiddleOf("INSERT INTO outbox VALUES ('own')", () -> awaitRows(running, append("A:1")));

        assertThat(database.select("SELECT step FROM outbox ORDER BY step")).containsExactly("1", "own");
        assertThat(triggersOfViews()).isZero();
    }

    @Test
    void aStatementGoesOnWhileAViewThatWritesToItsTableCloses() throws Throwable {
        RunningView running = start(writingToTheOutbox());
        awaitRows(running, append("A:1"));

        inTheMiddleOf("INSERT INTO outbox VALUES ('own')", running::close);

        assertThat(triggersOfViews()).isZero();
        database.execute("ALTER TABLE outbox ALTER COLUMN step SET DATA TYPE CHAR(3)");
        database.close();
        database = newDatabase();
        assertThat(triggersOfViews()).isZero();
        inTheMiddleOf("INSERT INTO outbox VALUES ('own')", () -> {});
    }

    @Test
    void aReaderOfAViewGoesOnWhileItClosesAndWhileItStarts() throws Throwable {
        View view = seats().onEvent(this::apply);
        RunningView first = start(view);
        awaitRows(first, append("A:1"), "A:1");
        addPauses("SELECT", "seats_v1");

        inTheMiddleOf("SELECT * FROM seats", first::close);
        // Another query, since H2 would answer the same one from its cache.
        inTheMiddleOf("SELECT steps FROM seats", () -> start(view));

        assertThat(triggersOfViews()).isZero();
    }

    @Test
    void aReaderWithAnOldSnapshotIsNotRefusedOnceTheViewHasStarted() throws Throwable {
        View view = seats().onEvent(this::apply);
        RunningView first = start(view);
        awaitRows(first, append("A:1"), "A:1");
        first.close();

        try (Connection reader = database.pool().getConnection()) {
            reader.setAutoCommit(false);
            reader.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
            Executable read = () -> new Sql(reader).execute("SELECT * FROM seats");
            read.execute();

            start(view);

            read.execute();
        }
    }

    @Test
    void aViewClosesInTheMiddleOfAChangeOfItsTable() throws Throwable {
        View view = writingToTheOutbox();
        RunningView running = start(view);
        awaitRows(running, append("A:1"));
        addPauses("SELECT", "outbox");

        // It is held as it copies the rows.
        inTheMiddleOf("ALTER TABLE outbox ADD more INTEGER", running::close);

        requireACleanFile(view);
    }

    @Test
    void aViewClosesDuringOtherDdl() throws Exception {
        View view = writingToTheOutbox();
        RunningView running = start(view);
        awaitRows(running, append("A:1"));

        try (Connection other = database.pool().getConnection()) {
            SessionLocal ddl = (SessionLocal) other.unwrap(JdbcConnection.class).getSession();
            ddl.getDatabase().lockMeta(ddl);
            running.close();
            ddl.getDatabase().unlockMeta(ddl);
        }

        requireACleanFile(view);
    }

    @Test
    void aViewStartsAsATableThatItDeclaresIsAltered() throws Exception {
        View view = writingToTheOutbox();
        RunningView first = start(view);
        awaitRows(first, append("A:1"));
        first.close();
        for (int round = 0; round < 20; round++) {
            String change = "ALTER TABLE seats_v1 ADD more_" + round + " INTEGER";

            CompletableFuture<Void> altering = CompletableFuture.runAsync(() -> database.execute(change));
            RunningView running = start(view);
            altering.get(PATIENCE.toSeconds(), SECONDS);
            running.close();

            requireACleanFile(view);
        }
    }

    @Test
    void aViewClosesAsItsTableIsAltered() throws Exception {
        View view = writingToTheOutbox();
        for (int round = 0; round < 20; round++) {
            RunningView running = start(view);
            awaitRows(running, append("A:" + round));
            database.execute("INSERT INTO outbox (step) SELECT 'own' FROM SYSTEM_RANGE(1, 100)");
            String change = "ALTER TABLE outbox ADD more_" + round + " INTEGER";

            CompletableFuture<Void> altering = CompletableFuture.runAsync(() -> database.execute(change));
            running.close();
            altering.get(PATIENCE.toSeconds(), SECONDS);

            requireACleanFile(view);
        }
    }

    @Test
    void aFileIsRecognisedWhileOtherSessionsCommit() throws Exception {
        database.execute("CREATE TABLE own (id INTEGER PRIMARY KEY, n INTEGER) AS VALUES (0, 0), (1, 0), (2, 0)");
        AtomicBoolean done = new AtomicBoolean();
        List<Future<?>> writers = new ArrayList<>();
        try (ExecutorService threads = Executors.newCachedThreadPool();
                Connection connection = database.pool().getConnection()) {
            try {
                for (int id = 0; id < 3; id++) {
                    String update = "UPDATE own SET n = n + 1 WHERE id = " + id;
                    writers.add(threads.submit(() -> {
                        while (!done.get()) database.execute(update);
                    }));
                }
                for (int i = 0; i < 50_000; i++)
                    assertThat(H2File.isFile(connection)).isTrue();
            } finally {
                done.set(true);
            }
        }
        for (Future<?> writer : writers) writer.get();
    }

    private void requireACleanFile(View view) {
        database.close();
        database = newDatabase();
        assertThat(triggersOfViews()).isZero();
        assertThat(database.number("SELECT COUNT(*) FROM outbox")).isPositive();
        start(view).close();
    }

    private View writingToTheOutbox() {
        database.execute("CREATE TABLE outbox (step VARCHAR)");
        addPauses("INSERT", "outbox");
        return seats().onEvent((event, sql) -> sql.update("INSERT INTO outbox (step) VALUES (?)", data(event)));
    }

    /** Two, so that a statement that is held by the first has more triggers to go through. */
    private void addPauses(String action, String table) {
        for (String name : List.of("pause_1", "pause_2"))
            database.execute("CREATE TRIGGER %s_%s BEFORE %s ON %s CALL '%s'"
                    .formatted(name, action, action, table, Pause.class.getName()));
    }

    private void inTheMiddleOf(String statement, Executable meanwhile) throws Throwable {
        inTheMiddleOf(() -> database.execute(statement), meanwhile);
    }

    /** Fails if either does. */
    private void inTheMiddleOf(Runnable paused, Executable meanwhile) throws Throwable {
        CompletableFuture<Void> held = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        Pause.NEXT.set(() -> {
            held.complete(null);
            released.join();
        });
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            Future<?> outcome = thread.submit(paused);
            try {
                held.get(PATIENCE.toSeconds(), SECONDS);
                meanwhile.execute();
            } finally {
                released.complete(null);
            }
            outcome.get();
        }
    }

    private long triggersOfViews() {
        return database.number(
                "SELECT COUNT(DISTINCT TRIGGER_NAME) FROM INFORMATION_SCHEMA.TRIGGERS WHERE TRIGGER_NAME LIKE 'KESTREL%'");
    }
}

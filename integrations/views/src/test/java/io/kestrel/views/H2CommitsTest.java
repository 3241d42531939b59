package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.kestrel.model.Position;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.h2.engine.SessionLocal;
import org.h2.jdbc.JdbcConnection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On H2, a handler's work can be committed with no statement that says so. */
class H2CommitsTest extends ViewFixture {
    private static final AtomicReference<Runnable> NEXT_PAUSE = new AtomicReference<>();

    private final AtomicBoolean first = new AtomicBoolean(true);

    @TempDir
    Path folder;

    /** For H2 to call. */
    public static final class Functions {
        private Functions() {}

        public static int committing(Connection connection) throws SQLException {
            connection.commit();
            return 0;
        }

        public static String pausing(String value) {
            NEXT_PAUSE.getAndSet(() -> {}).run();
            return value;
        }
    }

    @Override
    TestDatabase newDatabase() {
        return TestDatabase.at("jdbc:h2:" + folder.resolve("views"));
    }

    @BeforeEach
    void createFunctions() {
        for (String name : List.of("committing", "pausing"))
            database.execute("CREATE ALIAS %s FOR '%s.%s'".formatted(name, Functions.class.getName(), name));
    }

    @ParameterizedTest
    @ValueSource(strings = {"function", "driver"})
    void whatFollowsARollbackIsRefusedSoAHiddenCommitFindsNothing(String way) throws Exception {
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            boolean breaks = first.getAndSet(false);
            Connection own = sql.connection().unwrap(Connection.class);
            if (breaks) own.rollback();
            apply(event, sql);
            if (breaks && way.equals("function")) sql.query("SELECT committing()", _ -> true);
            if (breaks && way.equals("driver")) own.commit();
        }));
        awaitRows(view, append("A:1"), "A:1");
    }

    /** As one may after a deadlock. It must not go on for ever, nor have its event parked. */
    @Test
    void aHandlerMayRepeatAStatementForAsLongAsItsFailureIsTransient() throws Exception {
        AtomicInteger rollbacks = new AtomicInteger(5);
        AtomicInteger repeats = new AtomicInteger();
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            Sql own = new Sql(sql.connection());
            if (rollbacks.getAndDecrement() > 0) own.execute("ROLLBACK");
            while (repeats.get() < 100) {
                try {
                    own.execute("INSERT INTO seats_v1 VALUES ('A', '1')");
                    return;
                } catch (SQLTransientException _) {
                    repeats.incrementAndGet();
                }
            }
        }));
        awaitRows(view, append("A:1"), "A:1");
        assertThat(repeats).hasValue(0);
    }

    /** The usual way to see through a library's wrapper. There are more rollbacks than attempts before parking. */
    @ParameterizedTest
    @ValueSource(strings = {"plain", "wrapped", "batch", "next"})
    void orForAsLongAsAnyCauseOfItIs(String way) throws Exception {
        AtomicInteger rollbacks = new AtomicInteger(5);
        AtomicInteger repeats = new AtomicInteger();
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((event, sql) -> {
            if (rollbacks.getAndDecrement() > 0) new Sql(sql.connection()).execute("ROLLBACK");
            while (repeats.get() < 100) {
                try {
                    insert(sql.connection(), way);
                    return;
                } catch (SQLException | RuntimeException e) {
                    if (!hasTransientCause(e)) throw e;
                    repeats.incrementAndGet();
                }
            }
        }));
        assertThat(view.await(append("A:1"), PATIENCE)).isTrue();
        assertThat(repeats).hasValue(0);
        assertThat(rows()).containsExactly("A:1");
    }

    private static void insert(Connection connection, String way) throws SQLException {
        String text = "INSERT INTO seats_v1 VALUES ('A', '1')";
        try (Statement statement = connection.createStatement()) {
            if (way.equals("batch")) {
                statement.addBatch(text);
                statement.executeBatch();
            } else statement.execute(text);
        } catch (SQLException e) {
            if (way.equals("wrapped")) throw new IllegalStateException(e);
            if (!way.equals("next")) throw e;
            SQLException batch = new BatchUpdateException();
            batch.setNextException(e);
            throw batch;
        }
    }

    private static boolean hasTransientCause(Throwable failure) {
        if (failure instanceof SQLException sql) {
            if (sql instanceof SQLTransientException
                    || String.valueOf(sql.getSQLState()).startsWith("40")) return true;
            if (sql.getNextException() != null && hasTransientCause(sql.getNextException())) return true;
        }
        return failure.getCause() != null && hasTransientCause(failure.getCause());
    }

    /** Expected to fail: H2 closes a session by a rollback and then a commit, and lets its statement run between them. */
    @Test
    void abortingTheViewsOwnSessionAppliesNothingTwice() throws Exception {
        database.execute("CREATE TABLE seen (step VARCHAR)");
        RunningView view = start(seats().onEvent((event, sql) -> {
            CompletableFuture<Void> inserted = new CompletableFuture<>();
            CompletableFuture<Void> aborted = first.getAndSet(false)
                    ? abortInNextPause(sql.connection(), inserted)
                    : CompletableFuture.completedFuture(null);
            try {
                new Sql(sql.connection()).update("INSERT INTO seen VALUES (pausing(?))", data(event));
            } finally {
                inserted.complete(null);
                join(aborted);
            }
        }));
        assertThat(view.await(append("A:1"), PATIENCE)).isTrue();

        List<String> seen = database.select("SELECT step FROM seen");
        if (seen.equals(List.of("1", "1"))) abort("expected failure: H2 commits what an aborted session goes on to do");
        assertThat(seen).containsExactly("1");
    }

    /** Expected to fail: HikariCP does not take H2's error for a lost connection, and tests only those that were idle. */
    @Test
    void aViewGoesOnWhenASessionOfItsPoolIsAborted() throws Exception {
        RunningView view = start(seats().onFailure(QUICK_STOP).onEvent((event, sql) -> {
            if (first.getAndSet(false)) {
                int session =
                        sql.query("SELECT SESSION_ID()", row -> row.getInt(1)).getFirst();
                database.execute("CALL ABORT_SESSION(" + session + ")");
            }
            apply(event, sql);
        }));
        Position last = append("A:1");

        boolean wentOn = view.await(last, Duration.ofSeconds(5));
        database.pool().getHikariPoolMXBean().softEvictConnections();
        awaitRows(view, last, "A:1");
        if (!wentOn) abort("expected failure: HikariCP goes on lending a connection whose H2 session was aborted");
    }

    /** The pause lasts until the abort has rolled back, and the abort then waits for {@code resume}. */
    private CompletableFuture<Void> abortInNextPause(Connection connection, CompletableFuture<Void> resume)
            throws Exception {
        SessionLocal session =
                (SessionLocal) connection.unwrap(JdbcConnection.class).getSession();
        CompletableFuture<Void> rolledBack = new CompletableFuture<>();
        CompletableFuture<Void> aborted = new CompletableFuture<>();
        // H2 goes through this list between the rollback and the commit.
        Field lobs = SessionLocal.class.getDeclaredField("temporaryLobs");
        lobs.setAccessible(true);
        lobs.set(session, new ArrayList<>() {
            @Override
            public Iterator<Object> iterator() {
                rolledBack.complete(null);
                join(resume);
                return super.iterator();
            }
        });
        NEXT_PAUSE.set(() -> {
            Thread.ofPlatform().start(() -> {
                database.execute("CALL ABORT_SESSION(" + session.getId() + ")");
                // The pool would go on lending the closed connection.
                database.pool().getHikariPoolMXBean().softEvictConnections();
                aborted.complete(null);
            });
            join(rolledBack);
        });
        return aborted;
    }

    private static void join(CompletableFuture<Void> future) {
        future.orTimeout(PATIENCE.toSeconds(), SECONDS).join();
    }
}

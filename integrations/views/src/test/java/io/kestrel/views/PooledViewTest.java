package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static io.kestrel.views.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Position;
import io.kestrel.postgres.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Behind PgBouncer in transaction mode, with the driver's defaults. */
@SuppressWarnings("NullAway.Init")
class PooledViewTest extends ViewDeliveryBehaviour {
    private static PostgresServer server;
    private static PgBouncer pooler;

    private String directUrl;

    @BeforeAll
    static void startServers() throws IOException {
        server = TestDatabase.startPostgresOrSkip();
        pooler = PgBouncer.startOrSkip(server.newDatabase());
    }

    @AfterAll
    static void stopServers() {
        if (pooler != null) pooler.close();
        if (server != null) server.close();
    }

    /** The test's own queries go straight to the server. */
    @Override
    TestDatabase newDatabase() {
        directUrl = server.newDatabase();
        return TestDatabase.at(pooler.before(directUrl), directUrl);
    }

    @Test
    void itLeavesNoStatementSettingOrLockInAnySession() throws Exception {
        List<Connection> sessions = inSeveralSessions();
        closeAll(sessions);
        RunningView view = start(seats().partitionedBy("seat:", 4).onEvent((event, sql) -> {
            apply(event, sql);
            try (var cursor = sql.connection().prepareStatement("SELECT * FROM seats_v1")) {
                cursor.setFetchSize(1);
                cursor.executeQuery().next();
            }
        }));
        for (int step = 1; step <= 9; step++) {
            String data = ":" + step;
            assertThat(view.await(append("A" + data, "B" + data, "C" + data, "D" + data), PATIENCE))
                    .isTrue();
        }
        view.close();

        assertThat(rows()).containsExactly("A:123456789", "B:123456789", "C:123456789", "D:123456789");
        sessions = inSeveralSessions();
        for (Connection session : sessions) {
            assertThat(new Sql(session).query("""
                            SELECT statement FROM pg_prepared_statements
                            UNION ALL SELECT name FROM pg_settings WHERE source = 'session' AND name LIKE '%timeout'
                            UNION ALL SELECT current_setting('application_name') WHERE current_setting('application_name') LIKE 'kestrel%'
                            UNION ALL SELECT locktype FROM pg_locks WHERE locktype = 'advisory'""", row -> row.getString(1))).isEmpty();
        }
        closeAll(sessions);
    }

    /** The name that the driver has given to that query means something else in the other sessions. */
    @Test
    void aQueryThatTheApplicationHasRunOnTheSameConnectionRunsNobodyElsesStatement() throws Exception {
        database.execute("CREATE TABLE strays (stray INT)");
        // On another connection, since DDL makes the driver forget its names too.
        seats().onEvent(this::apply).start(cluster.client(), database.own()).close();
        database.pool().setMaximumPoolSize(1);
        try (Connection shared = database.pool().getConnection()) {
            shared.setAutoCommit(false);
            for (int use = 0; use < 6; use++) new Sql(shared).query("SELECT 1", _ -> true);
            shared.commit();
        }
        List<Connection> sessions = inSeveralSessions();
        for (Connection session : sessions) {
            new Sql(session).execute("DEALLOCATE ALL");
            for (int name = 1; name <= 3; name++)
                new Sql(session).execute("PREPARE \"S_" + name + "\" AS INSERT INTO strays VALUES (1) RETURNING 1");
        }
        closeAll(sessions);

        RunningView view = start(seats().onEvent((event, sql) -> {
            sql.query("SELECT 1", _ -> true);
            apply(event, sql);
        }));

        awaitRows(view, append("A:1"), "A:1");
        assertThat(database.select("SELECT stray FROM strays")).isEmpty();
    }

    @Test
    void aSearchPathThatAnotherClientHasLeftStopsTheViewBeforeItWritesThere() throws Exception {
        database.execute("CREATE SCHEMA other");
        View view = seats().onEvent(this::apply);
        try (TestDatabase other = TestDatabase.at(directUrl + "&currentSchema=other")) {
            view.start(cluster.client(), other.pool()).close();
        }
        RunningView running = start(view);
        awaitRows(running, append("A:1"), "A:1");

        List<Connection> sessions = inSeveralSessions();
        for (Connection session : sessions) new Sql(session).execute("SET search_path TO other");
        closeAll(sessions);
        Position last = append("A:2");

        eventually().untilAsserted(() -> assertThat(running.status().problem()).contains("search_path", "ALTER ROLE"));
        assertThat(running.await(last, MOMENT)).isFalse();
        assertThat(database.select("SELECT seat FROM other.seats")).isEmpty();
    }

    @Test
    void aDirectConnectionGoesOnNamingItsStatements() throws Exception {
        try (TestDatabase direct = TestDatabase.at(directUrl)) {
            direct.pool().setMaximumPoolSize(1);
            seats().onEvent(this::apply).start(cluster.client(), direct.pool()).close();
            try (Connection used = direct.pool().getConnection()) {
                assertThat(used.unwrap(PGConnection.class).getPrepareThreshold())
                        .isEqualTo(5);
            }
        }
    }

    /** Open transactions on all 20 sessions that the pooler allows. */
    private List<Connection> inSeveralSessions() throws SQLException {
        List<Connection> sessions = new ArrayList<>();
        for (int _ : IntStream.range(0, 20).toArray()) {
            Connection connection = DriverManager.getConnection(pooler.before(directUrl) + "&prepareThreshold=0");
            connection.setAutoCommit(false);
            new Sql(connection).execute("SELECT 1");
            sessions.add(connection);
        }
        return sessions;
    }

    private static void closeAll(List<Connection> sessions) throws SQLException {
        for (Connection session : sessions) {
            session.commit();
            session.close();
        }
    }
}

package io.kestrel.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.views.Failures.Blame;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SQLite gives no SQLSTATE by which to tell what is an event's fault. */
class FailuresTest {
    private Path file;

    @BeforeEach
    void create(@TempDir Path folder) throws SQLException {
        file = folder.resolve("views.db");
        try (Connection connection = open("")) {
            new Sql(connection).execute("CREATE TABLE seats (seat INTEGER PRIMARY KEY, price INTEGER NOT NULL) STRICT");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO notes VALUES (1)",
                "INSERT INTO shop.lines VALUES (1)",
                "INSERT INTO seats VALUES (1, price_of(1))",
                "INSERT INTO seats VALUES (1, 2, 3)",
                "UPDATE seats SET fan = 1",
                "MERGE INTO seats KEY (seat) VALUES (1, 2)"
            })
    void whatIsMissingIsBlamedOnTheDeployment(String statement) throws SQLException {
        assertThat(blameFor(statement, "")).isEqualTo(Blame.DEPLOYMENT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO seats VALUES (1, 1), (1, 1)",
                "INSERT INTO seats VALUES ('A', 1)",
                "INSERT INTO seats VALUES (1, 'eighty')",
                "INSERT INTO seats VALUES (1, NULL)",
                "INSERT INTO seats VALUES (1, '{' ->> 'price')",
                "INSERT INTO seats VALUES (1, abs(-9223372036854775808))"
            })
    void badDataIsBlamedOnTheEvent(String statement) throws SQLException {
        assertThat(blameFor(statement, "")).isEqualTo(Blame.EVENT);
    }

    @Test
    void aReadOnlyDatabaseIsAnOutage() throws SQLException {
        assertThat(blameFor("INSERT INTO seats VALUES (1, 1)", "?open_mode=1")).isEqualTo(Blame.OUTAGE);
    }

    @Test
    void soIsAFullOne() throws SQLException {
        assertThat(blameFor("CREATE TABLE notes AS SELECT zeroblob(100000)", "?max_page_count=4"))
                .isEqualTo(Blame.OUTAGE);
    }

    @Test
    void soIsALockedOne() throws SQLException {
        try (Connection writer = open("")) {
            new Sql(writer).execute("BEGIN IMMEDIATE");
            assertThat(blameFor("INSERT INTO seats VALUES (1, 1)", "?busy_timeout=1"))
                    .isEqualTo(Blame.OUTAGE);
        }
    }

    @Test
    void soIsADamagedOne() throws Exception {
        byte[] bytes = Files.readAllBytes(file);
        bytes[4096] = 77;
        Files.write(file, bytes);

        assertThat(blameFor("INSERT INTO seats VALUES (1, 1)", "")).isEqualTo(Blame.OUTAGE);
    }

    private Blame blameFor(String statement, String settings) throws SQLException {
        try (Connection connection = open(settings)) {
            Throwable failure = catchThrowable(() -> new Sql(connection).execute(statement));
            assertThat(failure).isInstanceOf(SQLException.class);
            return Failures.blame(failure);
        }
    }

    private Connection open(String settings) throws SQLException {
        return DriverManager.getConnection("jdbc:sqlite:" + file + settings);
    }
}

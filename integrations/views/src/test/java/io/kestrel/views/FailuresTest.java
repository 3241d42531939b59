package io.kestrel.views;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.views.Failures.Blame;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.h2.message.DbException;
import org.h2.mvstore.DataUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** H2 has states of its own for much that is no event's fault. */
class FailuresTest {
    private String url;

    @BeforeEach
    void create(@TempDir Path folder) throws SQLException {
        url = "jdbc:h2:" + folder.resolve("views");
        try (Connection admin = DriverManager.getConnection(url)) {
            new Sql(admin).execute("""
                    CREATE TABLE seats (seat INT PRIMARY KEY);
                    CREATE TABLE notes (note INT);
                    CREATE SEQUENCE spent MAXVALUE 2;
                    CREATE USER clerk PASSWORD 'pw';
                    GRANT ALL ON seats TO clerk;
                    CREATE FORCE VIEW sales AS SELECT * FROM gone""");
            new Sql(admin).execute("GRANT SELECT ON sales TO clerk");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO notes VALUES 1",
                "INSERT INTO shop.lines VALUES 1",
                "INSERT INTO seats VALUES price_of(1)",
                "INSERT INTO seats VALUES NEXT VALUE FOR numbers",
                "INSERT INTO seats VALUES (1, 2)",
                "INSERT INTO seats VALUES NEXT VALUE FOR spent, NEXT VALUE FOR spent, NEXT VALUE FOR spent",
                "SELECT * FROM sales",
                "CHECKPOINT"
            })
    void whatIsMissingIsBlamedOnTheDeployment(String statement) throws SQLException {
        assertThat(blameFor(statement, ";USER=CLERK;PASSWORD=pw")).isEqualTo(Blame.DEPLOYMENT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"INSERT INTO seats VALUES 1, 1", "INSERT INTO seats VALUES 'A'", "INSERT INTO seats VALUES NULL"
            })
    void badDataIsBlamedOnTheEvent(String statement) throws SQLException {
        assertThat(blameFor(statement, ";USER=CLERK;PASSWORD=pw")).isEqualTo(Blame.EVENT);
    }

    /** H2 calls it an I/O error, like one of its own disk. */
    @Test
    void soIsDataThatFailsAsAStream() throws SQLException {
        var cutShort = new InputStream() {
            @Override
            public int read() throws IOException {
                throw new EOFException();
            }

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                return read();
            }
        };
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO notes VALUES ?")) {
            Throwable failure = catchThrowable(() -> insert.setBinaryStream(1, cutShort));
            assertThat(failure).isInstanceOf(SQLException.class);
            assertThat(Failures.blame(failure)).isEqualTo(Blame.EVENT);
        }
    }

    /** H2 has begun to store it by then. */
    @ParameterizedTest
    @ValueSource(ints = {100, 100_000, 3 << 20})
    void alsoIfTheStreamFailsPartWay(int goodBytes) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO notes VALUES ?")) {
            Throwable ofBytes = catchThrowable(() -> insert.setBinaryStream(1, failingAfter(goodBytes)));
            Throwable ofText = catchThrowable(
                    () -> insert.setCharacterStream(1, new InputStreamReader(failingAfter(goodBytes), UTF_8)));

            assertThat(List.of(ofBytes, ofText)).allSatisfy(failure -> {
                assertThat(failure).hasRootCauseInstanceOf(EOFException.class);
                assertThat(Failures.blame(failure)).isEqualTo(Blame.EVENT);
            });
        }
    }

    private static InputStream failingAfter(int goodBytes) {
        return new FilterInputStream(new ByteArrayInputStream(new byte[goodBytes])) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                int count = super.read(into, offset, length);
                if (count < 0) throw new EOFException();
                return count;
            }
        };
    }

    @Test
    void aFileThatH2CannotReadIsAnOutage(@TempDir Path folder) throws IOException {
        FileChannel file = FileChannel.open(Files.createFile(folder.resolve("unreadable")));
        file.close();

        Throwable failure =
                DbException.toSQLException(catchThrowable(() -> DataUtils.readFully(file, 0, ByteBuffer.allocate(1))));

        assertThat(((SQLException) failure).getSQLState()).isEqualTo("HY000");
        assertThat(Failures.blame(failure)).isEqualTo(Blame.OUTAGE);
    }

    @Test
    void aTemporaryFileThatH2CannotCreateIsAnOutage(@TempDir Path folder) throws IOException, SQLException {
        Path noFolder = Files.createFile(folder.resolve("file")).resolve("temporary");
        String usual = System.setProperty("java.io.tmpdir", noFolder.toString());
        try {
            assertThat(blameFor("SELECT x FROM SYSTEM_RANGE(1, 100) ORDER BY -x", ";MAX_MEMORY_ROWS=10"))
                    .isEqualTo(Blame.OUTAGE);
        } finally {
            System.setProperty("java.io.tmpdir", usual);
        }
    }

    @Test
    void aReadOnlyDatabaseIsAnOutage() throws SQLException {
        assertThat(blameFor("INSERT INTO seats VALUES 1", ";ACCESS_MODE_DATA=r"))
                .isEqualTo(Blame.OUTAGE);
    }

    private Blame blameFor(String statement, String settings) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url + settings)) {
            Throwable failure = catchThrowable(() -> new Sql(connection).execute(statement));
            assertThat(failure).isInstanceOf(SQLException.class);
            return Failures.blame(failure);
        }
    }
}

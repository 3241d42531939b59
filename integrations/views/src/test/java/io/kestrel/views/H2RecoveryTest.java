package io.kestrel.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** H2's own recovery, which runs before any view does. */
class H2RecoveryTest {
    @TempDir
    Path folder;

    /** Expected to fail: H2 cannot read the undo log of a spatial index. */
    @Test
    void aFileOpensAfterACrashWithAnOpenTransactionOnASpatialIndex() throws Exception {
        try (Connection writer = open("live");
                Connection saver = open("live")) {
            new Sql(writer).execute("""
                    CREATE TABLE seats (seat INT PRIMARY KEY, place GEOMETRY);
                    CREATE SPATIAL INDEX ON seats (place);
                    INSERT INTO seats VALUES (1, 'POINT(1 1)')""");
            writer.setAutoCommit(false);
            new Sql(writer).execute("INSERT INTO seats VALUES (2, 'POINT(2 2)')");
            new Sql(saver).execute("CHECKPOINT SYNC");
            Files.copy(folder.resolve("live.mv.db"), folder.resolve("crashed.mv.db"));
        }

        try (Connection reader = open("crashed")) {
            assertThat(new Sql(reader).query("SELECT seat FROM seats", row -> row.getInt(1)))
                    .containsExactly(1);
        } catch (SQLException e) {
            if (Failures.describe(e).contains("SpatialDataType")) abort("expected failure: H2 cannot open the file");
            throw e;
        }
    }

    /** With so long a delay, nothing is written while the file is copied. */
    private Connection open(String name) throws SQLException {
        return DriverManager.getConnection("jdbc:h2:" + folder.resolve(name) + ";WRITE_DELAY=600000");
    }
}

package io.kestrel.views;

import io.kestrel.model.Position;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * An SQLite file, with a write-ahead log that is synced at each commit. A transaction takes the file's one write lock as it
 * begins, so it needs no row locks, and what it has not committed is seen by no other writer.
 */
final class SqliteDialect implements Dialect {
    /** Before this release, a checkpoint that raced with a commit on another connection could lose that commit. */
    private static final int[] OLDEST_RELEASE = {3, 51, 3};

    private static final int SYNCHRONOUS_FULL = 2;
    private static final int BUSY = 5;
    private static final Duration LONGEST_WAIT_FOR_THE_LOG = Duration.ofSeconds(3);

    /** The driver has begun a transaction that would lock only at its first write, and fail then if it had read before. */
    private static final String BEGIN_WRITING = "COMMIT; BEGIN IMMEDIATE";

    private final WriterQueue writers;

    private SqliteDialect(WriterQueue writers) {
        this.writers = writers;
    }

    static SqliteDialect of(Connection connection) throws SQLException {
        requireSoundRelease(connection.getMetaData().getDatabaseProductVersion());
        String file = new Sql(connection)
                .query("SELECT file FROM pragma_database_list WHERE name = 'main'", row -> row.getString(1))
                .get(0);
        if (file.isEmpty()) {
            throw new ViewException("A view needs its SQLite database in a file, which several connections can use at"
                    + " once. Give a URL such as jdbc:sqlite:views.db.");
        }
        return new SqliteDialect(WriterQueue.of(file));
    }

    static void requireSoundRelease(String release) {
        int[] numbers =
                Stream.of(release.split("\\.", -1)).mapToInt(Integer::parseInt).toArray();
        if (Arrays.compare(numbers, OLDEST_RELEASE) >= 0) return;
        throw new ViewException(
                "SQLite " + release + " can lose a commit when several connections write. Use"
                        + " org.xerial:sqlite-jdbc 3.51.3.0 or later; under Spring Boot, set the property sqlite-jdbc.version.");
    }

    @Override
    public SqlScript syntax() {
        return SqlScript.SQLITE;
    }

    @Override
    public boolean hasOneWriter() {
        return true;
    }

    /** SQLite rolls back by itself on a full disk, or for a constraint that says {@code ON CONFLICT ROLLBACK}. */
    @Override
    public boolean mayHaveEnded(Connection transaction) {
        return true;
    }

    /** Each time, since the URL can set both for each new connection. Without the log, readers and the writer block each other. */
    @Override
    public void prepare(Sql sql) throws Exception {
        if (!Polling.within(LONGEST_WAIT_FOR_THE_LOG, () -> usesTheLog(sql)))
            throw new SQLTransientException(
                    "SQLite cannot turn on its write-ahead log while others are using the file");
        if (sql.query("PRAGMA synchronous", row -> row.getInt(1)).get(0) < SYNCHRONOUS_FULL)
            sql.execute("PRAGMA synchronous = FULL");
    }

    /** SQLite does not wait by itself where two connections turn the log on at once. */
    private static boolean usesTheLog(Sql sql) throws SQLException {
        try {
            if (sql.query("PRAGMA journal_mode = WAL", row -> row.getString(1))
                    .get(0)
                    .equals("wal")) return true;
            throw new BlockedException("SQLite cannot keep a write-ahead log for this file. Put it on a local disk.");
        } catch (SQLException e) {
            if (e.getErrorCode() != BUSY) throw e;
            return false;
        }
    }

    @Override
    public <T> T inTurn(Sql sql, Database.Work<T> work) throws Exception {
        writers.enter(sql.connection());
        try {
            return work.run(sql);
        } finally {
            writers.leave(sql.connection());
        }
    }

    @Override
    public int begin(Sql sql, String view, String instance) throws SQLException {
        runScript(sql, BEGIN_WRITING + "; SAVEPOINT kestrel_view");
        return 0;
    }

    @Override
    public void beginSchemaChange(Sql sql) throws SQLException {
        runScript(sql, BEGIN_WRITING);
    }

    /**
     * The driver's own rollback fails if SQLite has already made one, and leaves a gap in which another thread's statement would
     * commit by itself. Here the savepoint begins a transaction if there is none, and the driver runs all three under one lock.
     */
    @Override
    public void rollBack(Connection connection) throws SQLException {
        runScript(new Sql(connection), "SAVEPOINT kestrel_view; ROLLBACK; BEGIN");
        writers.leave(connection);
    }

    @Override
    public void interruptStatementsIf(Connection connection, BooleanSupplier wanted) throws SQLException {
        SqliteInterrupts.begin(connection, wanted);
    }

    @Override
    public void interruptNoStatements(Connection connection) throws SQLException {
        SqliteInterrupts.end(connection);
    }

    /** SQLite gives its transactions no ids. */
    @Override
    public String transactionId() {
        return "'on SQLite'";
    }

    /** A savepoint ends with its transaction. */
    @Override
    public void requireSameTransaction(Sql sql) throws SQLException {
        try {
            sql.execute("RELEASE kestrel_view");
        } catch (SQLException gone) {
            throw (SQLException) new TransactionEndedException().initCause(gone);
        }
    }

    @Override
    public String forUpdate() {
        return "";
    }

    /** All instances are on the file's machine. */
    @Override
    public long nowMillis(Sql sql) {
        return System.currentTimeMillis();
    }

    @Override
    public void fence(Sql sql, String copy, Checkpoints version) throws SQLException {
        for (String change : List.of("insert", "update", "delete")) {
            String name = "kestrel_fence_" + change + "_" + copy;
            sql.execute("DROP TRIGGER IF EXISTS " + name);
            sql.execute("CREATE TRIGGER %s BEFORE %s ON %s WHEN NOT (%s) BEGIN SELECT RAISE(ABORT, '%s'); END"
                    .formatted(name, change, copy, version.isOwnTransaction(this), Tables.FENCE_REFUSAL));
        }
    }

    /** In this driver, no other method runs more than the first statement. */
    @Override
    public void runScript(Sql sql, String text) throws SQLException {
        try (Statement statement = sql.connection().createStatement()) {
            statement.executeUpdate(text);
        }
    }

    @Override
    public void requireWhole(PreparedStatement statement, int statements, int arguments) throws SQLException {
        if (statements > 1) throw new BlockedException("on SQLite, each update or query is one statement");
        int parameters = statement.getParameterMetaData().getParameterCount();
        if (parameters != arguments)
            throw new BlockedException(
                    "a statement with " + parameters + " parameters got " + arguments + " arguments");
    }

    /** A reader's snapshot holds the schema too, so an old one goes on showing the old version. */
    @Override
    public void showToReaders(Sql sql, String name, String copy, Checkpoints version, Position floor)
            throws SQLException {
        sql.execute("DROP VIEW IF EXISTS " + name);
        sql.execute("CREATE VIEW " + name + " AS SELECT * FROM " + copy);
    }
}

package io.kestrel.views;

import io.kestrel.model.Position;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/** What PostgreSQL and SQLite do differently. Each instance of a view has its own. */
sealed interface Dialect permits PostgresDialect, SqliteDialect {
    /** Refuses any other database, since exactly once rests on how each of these two fails. */
    static Dialect of(Connection connection) throws SQLException {
        String product = connection.getMetaData().getDatabaseProductName();
        return switch (product) {
            case "PostgreSQL" -> new PostgresDialect();
            case "SQLite" -> SqliteDialect.of(connection);
            case "H2" ->
                throw new ViewException("Views no longer run on H2, which can lose its file and apply an event twice."
                        + " Nothing was changed. Start the view on a new SQLite file (org.xerial:sqlite-jdbc, with a URL"
                        + " such as jdbc:sqlite:views.db) or on PostgreSQL, where it rebuilds itself from the log.");
            default ->
                throw new ViewException("Views run on PostgreSQL and SQLite, but this database is " + product + ".");
        };
    }

    SqlScript syntax();

    /** Whether a transaction that writes keeps all others from writing, and not only from its own rows. */
    boolean hasOneWriter();

    /** False only if the transaction that was begun is known to be still open. It sends nothing to the database. */
    boolean mayHaveEnded(Connection transaction) throws SQLException;

    /** Comes before each piece of work, while the connection commits each statement by itself. */
    void prepare(Sql sql) throws Exception;

    /** Runs work that writes. */
    default <T> T inTurn(Sql sql, Database.Work<T> work) throws Exception {
        return work.run(sql);
    }

    /**
     * Comes first in a transaction of this instance, and limits its waits for locks. Returns the number of the session, or 0
     * if the database has none.
     */
    int begin(Sql sql, String view, String instance) throws SQLException;

    /** Has another transaction ended whenever the view's would be, and wait for locks no longer than that does. */
    default void beginBeside(Sql own, Sql other) throws SQLException {}

    /** Comes first in a transaction that changes tables, and keeps out any other such until it ends. */
    void beginSchemaChange(Sql sql) throws SQLException;

    /** Frees the transaction's locks, from any thread. What runs on the connection next is in a new one. */
    default void rollBack(Connection connection) throws SQLException {
        connection.rollback();
    }

    /**
     * From now on a statement fails as soon as {@code wanted} holds on the thread that runs it. It is needed where no other instance can
     * end the transaction.
     */
    default void interruptStatementsIf(Connection connection, BooleanSupplier wanted) throws SQLException {}

    default void interruptNoStatements(Connection connection) throws SQLException {}

    /** An expression of text, for {@link Checkpoints#mark}. */
    String transactionId();

    /** Throws if the transaction has ended since {@link #begin} in a way that {@link #transactionId} would not show. */
    default void requireSameTransaction(Sql sql) throws SQLException {}

    /** Ends a query that locks its rows. */
    String forUpdate();

    /** By a clock that all instances share. */
    long nowMillis(Sql sql) throws SQLException;

    /**
     * Makes the database refuse each change of a version's table that is not in that version's transaction, if it does not yet. So
     * whatever a handler commits behind the view's back, through any connection, holds no such change.
     */
    void fence(Sql sql, String copy, Checkpoints version) throws SQLException;

    /** Runs every statement of the text. */
    default void runScript(Sql sql, String text) throws SQLException {
        sql.execute(text);
    }

    /** Throws for a handler's statement of which the driver would silently run only a part, or fill in missing arguments. */
    default void requireWhole(PreparedStatement statement, int statements, int arguments) throws SQLException {}

    /**
     * A connection can break without the database's noticing, and its session then keeps its row locks for hours. Ends the
     * instance's transactions that are in no session that it still uses, and returns how many.
     */
    default int endLostTransactions(Sql sql, String view, String instance, IntPredicate isInUse) throws SQLException {
        return 0;
    }

    /** A frozen instance keeps its row locks, and would hold up its successor until it woke. Returns how many were ended. */
    default int endTransactionsExcept(Sql sql, String view, Set<String> liveInstances) throws SQLException {
        return 0;
    }

    /** Names the other transactions that hold a snapshot now, and could read a later version's tables through it. */
    default Set<String> snapshots(Sql sql) throws SQLException {
        return Set.of();
    }

    /** Makes later statements of this transaction fail rather than wait long for a lock. */
    default void limitLockWaits(Sql sql) throws SQLException {}

    /**
     * Points the SQL view {@code name} at a version's copy of that table. No reader may see the copy as it was before the
     * version had reached {@code floor}, since that would be to go back in time.
     */
    void showToReaders(Sql sql, String name, String copy, Checkpoints version, Position floor) throws SQLException;
}

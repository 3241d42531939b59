package io.kestrel.views;

import io.kestrel.model.Position;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;

/** The little that standard SQL cannot do. Exactly-once updates need none of it, if handlers leave their transactions open. */
interface Dialect {
    Dialect STANDARD = new Dialect() {};

    String SNAPSHOT_TOO_OLD = "This transaction began before the view was rebuilt. Try it again.";

    Pattern NEVER_COMMITS =
            Pattern.compile("(?i)(SELECT|INSERT|UPDATE|DELETE|MERGE|WITH|VALUES|ROLLBACK|SAVEPOINT|RELEASE)\\b");

    static Dialect of(Connection connection) throws SQLException {
        return switch (connection.getMetaData().getDatabaseProductName()) {
            case "PostgreSQL" -> new PostgresDialect();
            case "H2" -> H2File.isFile(connection) ? new H2File() : new H2Dialect();
            default -> STANDARD;
        };
    }

    /** Comes before each piece of work, and throws if the instance must no longer touch the database. */
    default void requireSound(Sql sql) throws SQLException {}

    /** Returns once all that has committed would outlive a crash. */
    default void saveCommits(Sql sql) throws SQLException {}

    /** An expression of text that differs between the transactions of a session, once they have locked a row. */
    default String transactionId() {
        return "'unknown'";
    }

    /** The value of {@link #transactionId}, or nothing if it would cost each transaction a round trip to ask. */
    default Optional<String> currentTransaction(Sql sql) throws SQLException {
        return Optional.empty();
    }

    /** For one of {@link SqlScript#statements}. It errs towards yes, which costs one query. */
    default boolean mightCommit(String statement) {
        return !NEVER_COMMITS.matcher(statement).lookingAt();
    }

    /**
     * Labels the current transaction as this instance's, for {@link #endTransactionsExcept}, and limits its waits for locks.
     * Otherwise workers that wait for a frozen instance could hold every connection, and leave none with which to end it.
     * Returns the number of the session, or 0 if the database gives none.
     */
    default int begin(Sql sql, String view, String instance) throws SQLException {
        return 0;
    }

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

    /** Names the other transactions that hold a snapshot now, and could read a view's tables through it. */
    default Set<String> snapshots(Sql sql) throws SQLException {
        return Set.of();
    }

    /** Comes first in the schema change with which a view starts. */
    default void beforeRegistering(Sql sql, View view) throws SQLException {}

    default boolean hasSchemaLock() {
        return false;
    }

    /** Until the current transaction ends. */
    default void lockSchema(Sql sql) throws SQLException {}

    /** Makes later statements of this transaction fail rather than wait long for a lock. */
    default void limitLockWaits(Sql sql) throws SQLException {}

    /**
     * The query through which readers see a version's copy of a table. It fails for one whose snapshot has that version before
     * {@code floor}, which {@link #snapshots} may not have seen, and who would otherwise go back in time.
     */
    default String forReaders(String copy, Checkpoints version, Position floor) {
        return "SELECT * FROM " + copy;
    }

    default void replaceSqlView(Sql sql, String name, String query) throws SQLException {
        sql.execute("CREATE OR REPLACE VIEW " + name + " AS " + query);
    }
}

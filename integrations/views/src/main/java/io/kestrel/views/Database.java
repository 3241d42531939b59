package io.kestrel.views;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.sql.DataSource;

/** The user's database, as one instance of one view uses it. A connection is borrowed for each piece of work. */
final class Database {
    private static final String LOCK_NOT_AVAILABLE = "55P03";
    private static final int MOST_WAITS_FOR_READERS = 100;
    private static final long READERS_TURN_MILLIS = 2_000;
    private static final int VALIDATION_SECONDS = 5;

    @FunctionalInterface
    interface Work<T> {
        T run(Sql sql) throws Exception;
    }

    private final DataSource source;
    private final String view;
    private final String instance;

    /** The session of each transaction that is under way. */
    private final Map<Object, Integer> sessionsInUse = new ConcurrentHashMap<>();

    private final Dialect dialect;

    Database(DataSource source, String view, String instance) throws SQLException {
        this.source = source;
        this.view = view;
        this.instance = instance;
        try (Connection connection = source.getConnection()) {
            dialect = Dialect.of(connection);
        }
    }

    Dialect dialect() {
        return dialect;
    }

    /** For work that writes nothing. */
    <T> T reading(Work<T> work) throws Exception {
        return borrowing(true, work);
    }

    /** Each statement commits by itself, so a process that freezes here holds no row lock. */
    <T> T autoCommitted(Work<T> work) throws Exception {
        return borrowing(true, sql -> dialect.inTurn(sql, work));
    }

    /** If this throws, the transaction may still have committed. */
    <T> T transaction(Work<T> work) throws Exception {
        Object transaction = new Object();
        try {
            return committing(sql -> {
                sessionsInUse.put(transaction, dialect.begin(sql, view, instance));
                return work.run(sql);
            });
        } finally {
            sessionsInUse.remove(transaction);
        }
    }

    /** Ends this instance's transactions whose connections it has lost, and returns how many there were. */
    int endLostTransactions() throws Exception {
        return reading(sql -> dialect.endLostTransactions(sql, view, instance, sessionsInUse::containsValue));
    }

    /**
     * A transaction that creates, switches or drops tables. One runs at a time, over all views and instances. It carries no
     * instance's label, since one that is starting has no lease yet and would be taken for dead.
     */
    <T> T schemaChange(Work<T> work) throws Exception {
        return committing(sql -> {
            dialect.beginSchemaChange(sql);
            return work.run(sql);
        });
    }

    /** For tables that are in use. All their readers queue behind a change that waits for one, so it waits only briefly each time. */
    <T> T schemaChangeBetweenReaders(Work<T> work) throws Exception {
        for (int attempt = 1; ; attempt++) {
            try {
                return schemaChange(sql -> {
                    dialect.limitLockWaits(sql);
                    return work.run(sql);
                });
            } catch (SQLException e) {
                if (!LOCK_NOT_AVAILABLE.equals(e.getSQLState()) || attempt == MOST_WAITS_FOR_READERS) throw e;
                Thread.sleep(READERS_TURN_MILLIS);
            }
        }
    }

    private <T> T committing(Work<T> work) throws Exception {
        Work<T> whole = sql -> {
            T result = work.run(sql);
            sql.connection().commit();
            return result;
        };
        return borrowing(false, sql -> dialect.inTurn(sql, whole));
    }

    private <T> T borrowing(boolean autoCommit, Work<T> work) throws Exception {
        try (Connection connection = connect()) {
            boolean before = autoCommit;
            T result;
            try {
                before = connection.getAutoCommit();
                connection.setAutoCommit(true);
                Sql sql = new Sql(connection);
                dialect.prepare(sql);
                connection.setAutoCommit(autoCommit);
                result = work.run(sql);
            } catch (Exception | Error failure) {
                if (recover(connection, before)) throw failure;
                throw new SQLRecoverableException("the connection to the database was lost", "08006", failure);
            }
            connection.setAutoCommit(before);
            return result;
        }
    }

    private Connection connect() throws SQLException {
        try {
            return source.getConnection();
        } catch (SQLException | RuntimeException e) {
            throw new SQLRecoverableException("the database gives no connection", "08001", e);
        }
    }

    /** Returns whether the connection still works. Turning auto-commit back on would commit, so the rollback comes first. */
    private boolean recover(Connection connection, boolean autoCommit) {
        try {
            if (!connection.getAutoCommit()) dialect.rollBack(connection);
            connection.setAutoCommit(autoCommit);
            return connection.isValid(VALIDATION_SECONDS);
        } catch (SQLException e) {
            return false;
        }
    }
}

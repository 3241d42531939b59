package io.kestrel.views;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import javax.sql.DataSource;

/** The user's database, as one instance of one view uses it. A connection is borrowed for each piece of work. */
final class Database {
    /** An embedded database has one process, so this serves where the dialect has no lock of its own. */
    private static final Lock LOCAL_SCHEMA_LOCK = new ReentrantLock();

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

    /** Shared by each piece of work, and taken for the last. */
    private final ReadWriteLock use = new ReentrantReadWriteLock();

    private volatile Dialect dialect;
    private boolean ended;

    Database(DataSource source, String view, String instance) throws SQLException {
        this.source = source;
        this.view = view;
        this.instance = instance;
        try (Connection connection = source.getConnection()) {
            dialect = Dialect.of(connection.getMetaData().getDatabaseProductName());
        }
    }

    Dialect dialect() {
        return dialect;
    }

    /** For what is found out only once the database is in use. */
    void use(Dialect finer) {
        dialect = finer;
    }

    /** Each statement commits by itself, so a process that freezes here holds no lock. */
    <T> T autoCommitted(Work<T> work) throws Exception {
        return borrowing(true, work);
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
        return autoCommitted(sql -> dialect.endLostTransactions(sql, view, instance, sessionsInUse::containsValue));
    }

    /**
     * A transaction that creates, switches or drops tables. One runs at a time, over all views and instances. It carries no
     * instance's label, since one that is starting has no lease yet and would be taken for dead.
     */
    <T> T schemaChange(Work<T> work) throws Exception {
        boolean local = !dialect.hasSchemaLock();
        if (local) LOCAL_SCHEMA_LOCK.lock();
        try {
            return committing(sql -> {
                dialect.lockSchema(sql);
                return work.run(sql);
            });
        } finally {
            if (local) LOCAL_SCHEMA_LOCK.unlock();
        }
    }

    /** Runs {@code last} once no other work is under way, and refuses any after it. It gives up at the deadline. */
    void end(long deadlineNanos, Work<?> last) throws Exception {
        if (!use.writeLock().tryLock(deadlineNanos - System.nanoTime(), NANOSECONDS))
            throw new TimeoutException("a transaction is still under way");
        try {
            autoCommitted(last);
        } finally {
            ended = true;
            use.writeLock().unlock();
        }
    }

    private <T> T committing(Work<T> work) throws Exception {
        return borrowing(false, sql -> {
            T result = work.run(sql);
            dialect.beforeCommit(sql);
            sql.connection().commit();
            return result;
        });
    }

    private <T> T borrowing(boolean autoCommit, Work<T> work) throws Exception {
        use.readLock().lock();
        try {
            if (ended) throw new BlockedException("the view is closed");
            return onAConnection(autoCommit, work);
        } finally {
            use.readLock().unlock();
        }
    }

    private <T> T onAConnection(boolean autoCommit, Work<T> work) throws Exception {
        try (Connection connection = connect()) {
            boolean before = autoCommit;
            T result;
            try {
                before = connection.getAutoCommit();
                connection.setAutoCommit(autoCommit);
                Sql sql = new Sql(connection);
                dialect.requireSound(sql);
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
    private static boolean recover(Connection connection, boolean autoCommit) {
        try {
            if (!connection.getAutoCommit()) connection.rollback();
            connection.setAutoCommit(autoCommit);
            return connection.isValid(VALIDATION_SECONDS);
        } catch (SQLException e) {
            return false;
        }
    }
}

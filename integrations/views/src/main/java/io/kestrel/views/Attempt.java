package io.kestrel.views;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One run of a handler, which another thread may abandon. That frees the transaction's locks. The handler cannot be stopped,
 * and may go on to run statements without them, so what matters is that the transaction then never commits.
 */
final class Attempt {
    private static final long ROLL_BACK_EVERY_MILLIS = 500;

    private final long startedNanos = System.nanoTime();
    private volatile boolean abandoned;
    private volatile @Nullable Thread rollingBack;

    /** Set only while the handler runs. Before and after, a rollback could hit a commit, or the connection's next user. */
    private @Nullable Connection connection;

    private final Dialect dialect;

    Attempt(Dialect dialect) {
        this.dialect = dialect;
    }

    /** Throws if it was abandoned meanwhile, and as an outage, since no event is to blame. */
    <T> T run(Sql sql, Database.Work<T> work) throws Exception {
        dialect.interruptStatementsIf(
                sql.connection(), () -> abandoned && !Thread.currentThread().equals(rollingBack));
        try {
            lend(sql.connection());
            return work.run(sql);
        } finally {
            try {
                lend(null);
            } finally {
                dialect.interruptNoStatements(sql.connection());
            }
        }
    }

    boolean hasLasted(Duration duration) {
        return System.nanoTime() - startedNanos >= duration.toNanos();
    }

    boolean isAbandoned() {
        return abandoned;
    }

    /** On a thread of its own, since a rollback waits for any statement that is under way. */
    void abandon(String threadName) {
        abandoned = true;
        Thread thread = new Thread(this::rollBack, threadName);
        thread.setDaemon(true);
        rollingBack = thread;
        thread.start();
    }

    private synchronized void lend(@Nullable Connection lent) throws SQLException {
        connection = lent;
        if (abandoned) throw new SQLTransactionRollbackException("the handler took too long", "40000");
    }

    /** Again and again, since a handler that wakes may take new locks, and hang once more. */
    private synchronized void rollBack() {
        try {
            while (connection != null) {
                dialect.rollBack(connection);
                wait(ROLL_BACK_EVERY_MILLIS);
            }
        } catch (SQLException | InterruptedException e) {
            // Its session has ended, and its locks with it.
        }
    }
}

package io.kestrel.spring;

import io.kestrel.model.StoredEvent;
import io.kestrel.views.View;
import io.kestrel.views.ViewTransaction;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionSynchronizationUtils;

/**
 * Makes a view's transaction Spring's current one while its handler runs. Otherwise a {@code JdbcTemplate} in the handler
 * would commit on a connection of its own, apart from the checkpoint, and an event could take effect twice.
 *
 * <p>Spring's callbacks, and any separate transaction, end before the view commits, so a crash repeats them and never skips them.
 * This is public for the starter's other package, and not for applications.
 */
public final class SpringTransactions {
    /**
     * The work of a library that cannot use a view's connection, during one batch. It is bound
     * to the thread until it is closed. A transaction begins at its first use, and at its first use after each end.
     */
    public interface SeparateTransaction extends AutoCloseable {
        SeparateTransaction NONE = new SeparateTransaction() {};

        /** Sends the writes that it has held back. That may publish events. */
        default void flush() {}

        /** Drops what it has read, so that the next event reads afresh. */
        default void forget() {}

        /** Throws unless all its work is committed, which it is only while the view's transaction is sound. */
        default void commit() throws SQLException {}

        /** Throws nothing, which would hide the failure that led here. */
        default void rollBack() {}

        /** Rolls back what is not committed. */
        @Override
        default void close() {}
    }

    private static final Logger LOG = LoggerFactory.getLogger(SpringTransactions.class);

    private final View view;
    private final ViewTransaction sql;
    private final ConnectionHolder current;
    private final SeparateTransaction separate;

    private SpringTransactions(View view, ViewTransaction sql, SeparateTransaction separate) {
        this.view = view;
        this.sql = sql;
        this.current = new ConnectionHolder(sql.connection(), true);
        this.separate = separate;
    }

    static View joining(View view, DataSource database, Function<ViewTransaction, SeparateTransaction> beside) {
        return view.toBuilder().onBatch((events, sql) -> {
            try (SeparateTransaction separate = beside.apply(sql)) {
                new SpringTransactions(view, sql, separate).handle(events, database);
            }
        });
    }

    private void handle(List<StoredEvent> events, DataSource database) throws Exception {
        TransactionSynchronizationManager.bindResource(database, current);
        try {
            // Spring keeps sessions and connections for a whole transaction, so events must not share one.
            List<List<StoredEvent>> calls = view.handler().takesSingleEvents()
                    ? events.stream().map(List::of).toList()
                    : List.of(events);
            for (List<StoredEvent> call : calls) {
                transact(transaction -> view.handler().handle(call, transaction));
                separate.forget();
            }
            separate.commit();
        } finally {
            TransactionSynchronizationManager.clear();
            TransactionSynchronizationManager.unbindResourceIfPossible(database);
        }
    }

    /** In the order of Spring's own transaction managers. */
    private void transact(View.SwitchHandler work) throws Exception {
        TransactionSynchronizationManager.initSynchronization();
        TransactionSynchronizationManager.setActualTransactionActive(true);
        try {
            try {
                work.handle(sql);
                requireCommittable();
                TransactionSynchronizationUtils.triggerBeforeCommit(false);
            } finally {
                TransactionSynchronizationUtils.triggerBeforeCompletion();
            }
            requireCommittable();
            separate.flush();
            // With nobody to tell, the commit waits for the batch's end, so that a later event's failure repeats no
            // write.
            if (!TransactionSynchronizationManager.getSynchronizations().isEmpty()) {
                requireSound(sql);
                separate.commit();
                TransactionSynchronizationUtils.triggerAfterCommit();
                requireCommittable();
            }
        } catch (Exception | Error e) {
            separate.rollBack();
            TransactionSynchronizationUtils.invokeAfterCompletion(
                    takeCallbacks(), TransactionSynchronization.STATUS_ROLLED_BACK);
            throw e;
        }
        complete(takeCallbacks());
    }

    /** Each is a transaction in its turn, so that what it writes is kept and what it publishes is heard. */
    private void complete(List<TransactionSynchronization> callbacks) throws Exception {
        Deque<TransactionSynchronization> left = new ArrayDeque<>(callbacks);
        try {
            while (!left.isEmpty()) {
                TransactionSynchronization next = left.remove();
                transact(transaction -> tellOfTheCommit(next));
            }
        } finally {
            // After a failure. Some must give back what they hold.
            TransactionSynchronizationUtils.invokeAfterCompletion(
                    List.copyOf(left), TransactionSynchronization.STATUS_UNKNOWN);
        }
    }

    /** Spring only logs such a failure. But one that may have spoilt the view's transaction must tell the view what to blame. */
    private void tellOfTheCommit(TransactionSynchronization callback) {
        try {
            callback.afterCompletion(TransactionSynchronization.STATUS_COMMITTED);
        } catch (RuntimeException e) {
            var failure = new UnexpectedRollbackException("an after-commit callback failed in " + view, e);
            if (current.isRollbackOnly() || failure.contains(SQLException.class)) throw failure;
            LOG.error("an after-commit callback failed in {}", view, e);
        }
    }

    private static List<TransactionSynchronization> takeCallbacks() {
        List<TransactionSynchronization> callbacks = TransactionSynchronizationManager.getSynchronizations();
        TransactionSynchronizationManager.clearSynchronization();
        return callbacks;
    }

    /** Sends the updates that were held back. It fails if the transaction was aborted, or ended by another instance. */
    public static void requireSound(ViewTransaction sql) throws SQLException {
        sql.query("SELECT 1", row -> true);
    }

    private void requireCommittable() {
        if (current.isRollbackOnly())
            throw new UnexpectedRollbackException("a transactional method failed in the handler of " + view);
    }
}

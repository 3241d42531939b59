package io.kestrel.spring;

import io.kestrel.model.StoredEvent;
import io.kestrel.views.View;
import io.kestrel.views.ViewTransaction;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import javax.sql.DataSource;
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
     * The work of a library that cannot use a view's connection, during one call of its handler. It is bound
     * to the thread until it is closed. A transaction begins at its first use, and at its first use after each end.
     */
    public interface SeparateTransaction extends AutoCloseable {
        SeparateTransaction NONE = new SeparateTransaction() {};

        /** Throws unless all its work is committed. */
        default void commit() throws SQLException {}

        /** Throws nothing, which would hide the failure that led here. */
        default void rollBack() {}

        /** Rolls back what is not committed. */
        @Override
        default void close() {}
    }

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

    static View joining(View view, DataSource database, Supplier<SeparateTransaction> beside) {
        return view.toBuilder().onBatch((events, sql) -> {
            try (SeparateTransaction separate = beside.get()) {
                new SpringTransactions(view, sql, separate).handle(events, database);
            }
        });
    }

    private void handle(List<StoredEvent> events, DataSource database) throws Exception {
        TransactionSynchronizationManager.bindResource(database, current);
        try {
            TransactionSynchronizationManager.initSynchronization();
            TransactionSynchronizationManager.setActualTransactionActive(true);
            handleWithCallbacks(events);
            // The last callbacks may have written too.
            commitAllButTheView();
        } finally {
            TransactionSynchronizationManager.clear();
            TransactionSynchronizationManager.unbindResourceIfPossible(database);
        }
    }

    /** In the order of Spring's own transaction managers. */
    private void handleWithCallbacks(List<StoredEvent> events) throws Exception {
        int outcome = TransactionSynchronization.STATUS_ROLLED_BACK;
        try {
            try {
                view.handler().handle(events, sql);
                requireCommittable();
                TransactionSynchronizationUtils.triggerBeforeCommit(false);
            } finally {
                TransactionSynchronizationUtils.triggerBeforeCompletion();
            }
            // This sends the updates that were held back, and fails if the handler caught what aborted the transaction.
            sql.query("SELECT 1", row -> true);
            commitAllButTheView();
            outcome = TransactionSynchronization.STATUS_COMMITTED;
            TransactionSynchronizationUtils.triggerAfterCommit();
        } finally {
            if (outcome == TransactionSynchronization.STATUS_ROLLED_BACK) separate.rollBack();
            List<TransactionSynchronization> callbacks = TransactionSynchronizationManager.getSynchronizations();
            TransactionSynchronizationManager.clearSynchronization();
            TransactionSynchronizationUtils.invokeAfterCompletion(callbacks, outcome);
        }
    }

    private void commitAllButTheView() throws SQLException {
        requireCommittable();
        separate.commit();
    }

    private void requireCommittable() {
        if (current.isRollbackOnly())
            throw new UnexpectedRollbackException("a transactional method failed in the handler of " + view);
    }
}

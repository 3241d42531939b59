package io.kestrel.spring;

import io.kestrel.views.View;
import javax.sql.DataSource;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Makes a view's transaction Spring's current one while its handler runs. Otherwise a {@code JdbcTemplate} in the handler
 * would commit on a connection of its own, apart from the checkpoint, and an event could take effect twice.
 */
final class SpringTransactions {
    private SpringTransactions() {}

    static View joining(View view, DataSource database) {
        return view.toBuilder().onBatch((events, sql) -> {
            ConnectionHolder current = new ConnectionHolder(sql.connection(), true);
            TransactionSynchronizationManager.bindResource(database, current);
            try {
                view.handler().handle(events, sql);
            } finally {
                TransactionSynchronizationManager.unbindResourceIfPossible(database);
            }
            if (current.isRollbackOnly())
                throw new UnexpectedRollbackException("a transactional method failed in the handler of " + view);
        });
    }
}

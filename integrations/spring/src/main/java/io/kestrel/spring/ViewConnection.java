package io.kestrel.spring;

import io.kestrel.views.View;
import java.sql.Connection;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * A view's connection, as Spring lends it to a handler's code. A manager that does not join the view, such as JTA's, cannot undo
 * what its method has written here. So the view's transaction fails with that method.
 */
final class ViewConnection extends ConnectionHolder {
    private final String transactionName;

    private final TransactionSynchronization failsWithIt = new TransactionSynchronization() {
        @Override
        public void afterCompletion(int status) {
            if (status != STATUS_COMMITTED) setRollbackOnly();
        }
    };

    ViewConnection(View view, Connection connection) {
        super(connection, true);
        this.transactionName = view.toString();
    }

    void bindTo(ViewDatabase database) {
        database.names().forEach(name -> TransactionSynchronizationManager.bindResource(name, this));
        TransactionSynchronizationManager.setCurrentTransactionName(transactionName);
    }

    @Override
    public Connection getConnection() {
        // A manager that begins a transaction of its own replaces the name until that ends.
        if (TransactionSynchronizationManager.isSynchronizationActive()
                && !transactionName.equals(TransactionSynchronizationManager.getCurrentTransactionName()))
            TransactionSynchronizationManager.registerSynchronization(failsWithIt);
        return super.getConnection();
    }
}

package io.kestrel.spring.jpa;

import io.kestrel.spring.SpringTransactions.SeparateTransaction;
import io.kestrel.views.ViewTransaction;
import jakarta.persistence.EntityManagerFactory;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import javax.sql.DataSource;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * With JPA on the class path, its manager runs every transactional method. That joins only a transaction with an entity manager,
 * so a view's handler gets one for each persistence unit on its database.
 */
public final class JpaTransactions implements Function<DataSource, Function<ViewTransaction, SeparateTransaction>> {
    private final BeanFactory beans;

    public JpaTransactions(BeanFactory beans) {
        this.beans = beans;
    }

    @Override
    public Function<ViewTransaction, SeparateTransaction> apply(DataSource database) {
        List<JpaTransactionManager> managers = new ArrayList<>();
        for (PlatformTransactionManager manager : beans.getBeanProvider(PlatformTransactionManager.class)) {
            if (manager instanceof JpaTransactionManager jpa && database.equals(jpa.getDataSource())) managers.add(jpa);
        }
        return sql -> bind(managers, sql);
    }

    private static SeparateTransaction bind(List<JpaTransactionManager> managers, ViewTransaction sql) {
        List<OpenedOnUse> units = new ArrayList<>();
        for (JpaTransactionManager manager : managers) {
            EntityManagerFactory factory = manager.getEntityManagerFactory();
            // Two managers may share a factory.
            if (factory != null && !TransactionSynchronizationManager.hasResource(factory))
                units.add(OpenedOnUse.bind(manager, factory, sql));
        }
        return new Bound(units);
    }

    private record Bound(List<OpenedOnUse> units) implements SeparateTransaction {
        @Override
        public void commit() throws SQLException {
            for (OpenedOnUse unit : units) unit.commit();
        }

        @Override
        public void flush() {
            units.forEach(OpenedOnUse::flush);
        }

        @Override
        public void forget() {
            units.forEach(OpenedOnUse::forget);
        }

        @Override
        public void rollBack() {
            units.forEach(OpenedOnUse::rollBack);
        }

        @Override
        public void close() {
            units.forEach(OpenedOnUse::close);
        }
    }
}

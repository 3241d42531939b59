package io.kestrel.spring.jpa;

import io.kestrel.spring.SpringTransactions;
import io.kestrel.spring.SpringTransactions.SeparateTransaction;
import io.kestrel.views.ViewTransaction;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.jdbc.datasource.ConnectionHandle;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.orm.jpa.SharedEntityManagerCreator;
import org.springframework.transaction.CannotCreateTransactionException;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ReflectionUtils;

/** Gives Spring the provider's own entity manager, but only when asked, so that a handler without JPA takes no second connection. */
final class OpenedOnUse extends EntityManagerHolder implements SeparateTransaction {
    private static final Logger LOG = LoggerFactory.getLogger(OpenedOnUse.class);

    /** It is protected, and the only way to the manager's initializer, which may turn on a tenant's filters. */
    private static final Method CREATE = Objects.requireNonNull(
            ReflectionUtils.findMethod(JpaTransactionManager.class, "createEntityManagerForTransaction"));

    static {
        ReflectionUtils.makeAccessible(CREATE);
    }

    private final JpaTransactionManager manager;
    private final EntityManagerFactory factory;
    private final ViewTransaction sql;
    private @Nullable EntityManager opened;
    private boolean begun;

    private OpenedOnUse(JpaTransactionManager manager, EntityManagerFactory factory, ViewTransaction sql) {
        // This one is never used. Spring 7 passes over a holder that was made with none.
        super(SharedEntityManagerCreator.createSharedEntityManager(factory));
        this.manager = manager;
        this.factory = factory;
        this.sql = sql;
        setTransactionActive(true);
        setSynchronizedWithTransaction(true);
    }

    static OpenedOnUse bind(JpaTransactionManager manager, EntityManagerFactory factory, ViewTransaction sql) {
        OpenedOnUse holder = new OpenedOnUse(manager, factory, sql);
        TransactionSynchronizationManager.bindResource(factory, holder);
        return holder;
    }

    @Override
    public EntityManager getEntityManager() {
        try {
            return begun && opened != null ? opened : SpringTransactions.apartFromTheView(this::begin);
        } catch (RuntimeException | SQLException e) {
            // Spring may have asked in order to mark a failure, and the handler may catch this.
            setRollbackOnly();
            throw new CannotCreateTransactionException("could not begin JPA's transaction for a view's handler", e);
        }
    }

    private EntityManager begin() throws SQLException {
        if (opened == null)
            opened = (EntityManager) Objects.requireNonNull(ReflectionUtils.invokeMethod(CREATE, manager));
        EntityManager entities = opened;
        entities.getTransaction().begin();
        begun = true;
        onConnectionOf(entities, sql::runsBeside);
        return entities;
    }

    @Override
    public void flush() {
        if (begun && opened != null) opened.flush();
    }

    @Override
    public boolean wasUsed() {
        return opened != null;
    }

    @Override
    public void commit() throws SQLException {
        EntityManager entities = begun ? opened : null;
        // Hibernate's commit of a marked transaction rolls it back and throws nothing.
        if (isRollbackOnly() || (entities != null && entities.getTransaction().getRollbackOnly()))
            throw new UnexpectedRollbackException("JPA failed in a view's handler, which went on");
        if (entities == null) return;
        onConnectionOf(entities, OpenedOnUse::requireNotAborted);
        // Once it holds its rows' locks, no instance that takes the view over later can write them first.
        entities.flush();
        SpringTransactions.requireSound(sql);
        entities.getTransaction().commit();
        begun = false;
    }

    /** PostgreSQL does the same after any failed statement, and JPA does not mark them all: not a lock's timeout, for one. */
    private static void requireNotAborted(Connection connection) throws SQLException {
        try (Statement probe = connection.createStatement()) {
            probe.execute("SELECT 1");
        }
    }

    private interface JdbcWork {
        void run(Connection connection) throws SQLException;
    }

    private void onConnectionOf(EntityManager entities, JdbcWork work) throws SQLException {
        ConnectionHandle handle = manager.getJpaDialect().getJdbcConnection(entities, false);
        if (handle == null) return;
        try {
            work.run(handle.getConnection());
        } finally {
            manager.getJpaDialect().releaseJdbcConnection(handle, entities);
        }
    }

    @Override
    public void rollBack() {
        EntityManager entities = opened;
        opened = null;
        begun = false;
        try {
            if (entities != null && entities.getTransaction().isActive())
                entities.getTransaction().rollback();
        } catch (RuntimeException e) {
            LOG.warn("could not roll back what a view's handler did through JPA", e);
        } finally {
            EntityManagerFactoryUtils.closeEntityManager(entities);
        }
    }

    @Override
    public void close() {
        TransactionSynchronizationManager.unbindResourceIfPossible(factory);
        rollBack();
    }
}

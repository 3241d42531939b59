package io.kestrel.spring.jpa;

import io.kestrel.views.View;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.EntityTransaction;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.BiFunction;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ReflectionUtils;

/**
 * With JPA on the class path, its manager runs every transactional method. That joins only a transaction with an entity manager,
 * so a view's handler gets one. What is done through JPA itself has a transaction of its own, which ends with the handler.
 */
public final class JpaTransactions implements BiFunction<View, DataSource, View> {
    private final BeanFactory beans;

    public JpaTransactions(BeanFactory beans) {
        this.beans = beans;
    }

    @Override
    public View apply(View view, DataSource database) {
        View joined = view;
        for (PlatformTransactionManager manager : beans.getBeanProvider(PlatformTransactionManager.class)) {
            if (!(manager instanceof JpaTransactionManager jpa) || !database.equals(jpa.getDataSource())) continue;
            EntityManagerFactory factory = jpa.getEntityManagerFactory();
            if (factory != null) joined = joining(joined, factory);
        }
        return joined;
    }

    private static View joining(View view, EntityManagerFactory factory) {
        return view.toBuilder().onBatch((events, sql) -> {
            try (OpenedOnUse entities = new OpenedOnUse(factory)) {
                // Two managers may share a factory.
                if (!TransactionSynchronizationManager.hasResource(factory))
                    TransactionSynchronizationManager.bindResource(
                            factory, new Active(proxy(EntityManager.class, entities)));
                view.handler().handle(events, sql);
                entities.commit();
            } finally {
                TransactionSynchronizationManager.unbindResourceIfPossible(factory);
            }
        });
    }

    private static <T> T proxy(Class<T> type, InvocationHandler calls) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
    }

    private static final class Active extends EntityManagerHolder {
        Active(EntityManager entities) {
            super(entities);
            setTransactionActive(true);
            setSynchronizedWithTransaction(true);
        }
    }

    /** So that a handler which does not use JPA takes no second connection. */
    private static final class OpenedOnUse implements InvocationHandler, AutoCloseable {
        /** Spring then marks a failure on the view's connection alone, which fails the handler. */
        private static final EntityTransaction INACTIVE = proxy(EntityTransaction.class, (proxy, method, arguments) -> {
            if (method.getReturnType() == boolean.class) return false;
            throw new IllegalStateException(
                    "a view's handler may not call " + method.getName() + " on JPA's transaction");
        });

        private final EntityManagerFactory factory;
        private @Nullable EntityManager opened;

        OpenedOnUse(EntityManagerFactory factory) {
            this.factory = factory;
        }

        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) {
            if (method.getName().equals("getTransaction")) return INACTIVE;
            if (method.getDeclaringClass() == Object.class)
                return ReflectionUtils.invokeMethod(method, this, arguments);
            if (opened == null) {
                opened = factory.createEntityManager();
                opened.getTransaction().begin();
            }
            return ReflectionUtils.invokeMethod(method, opened, arguments);
        }

        void commit() {
            if (opened != null) opened.getTransaction().commit();
        }

        @Override
        public void close() {
            if (opened == null) return;
            try (EntityManager entities = opened) {
                if (entities.getTransaction().isActive())
                    entities.getTransaction().rollback();
            }
        }
    }
}

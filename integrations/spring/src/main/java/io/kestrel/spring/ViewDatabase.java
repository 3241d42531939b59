package io.kestrel.spring;

import java.lang.reflect.Method;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.support.TransactionSynchronizationUtils;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * The views' database, under each name that Spring has for it. Spring finds a transaction by its {@code DataSource}, so a manager
 * that names a wrapper of the views' one, or what that wraps, would begin a second transaction beside the view's.
 *
 * @param pool where the views take their connections
 * @param names under which a view's connection is bound
 * @param managers those that join a view's transaction
 */
record ViewDatabase(DataSource pool, Set<DataSource> names, List<PlatformTransactionManager> managers) {
    /**
     * @param canJoin which managers besides JDBC's can take part in a transaction that they did not begin
     * @throws IllegalStateException if one of the application's managers uses this database, and cannot join a view
     */
    static ViewDatabase of(DataSource given, BeanFactory beans, Predicate<PlatformTransactionManager> canJoin) {
        DataSource pool = poolOf(given);
        List<DataSource> known = new ArrayList<>(List.of(given));
        beans.getBeanProvider(LazyConnectionDataSourceProxy.class).forEach(known::add);
        List<PlatformTransactionManager> joining = new ArrayList<>();
        for (PlatformTransactionManager manager : beans.getBeanProvider(PlatformTransactionManager.class)) {
            DataSource its = dataSourceOf(manager);
            if (its == null) continue;
            if (!leadsTo(its, pool)) {
                if (!overlap(its, pool)) continue;
                throw cannotJoin(
                        manager,
                        "it reaches their database through a " + its.getClass().getName() + ", and they through a "
                                + given.getClass().getName() + ". Give both the same DataSource");
            }
            if (!(manager instanceof DataSourceTransactionManager) && !canJoin.test(manager))
                throw cannotJoin(
                        manager, "it shares no connection. Use JdbcTransactionManager or JpaTransactionManager");
            joining.add(manager);
            known.add(its);
        }
        return new ViewDatabase(pool, namesOf(pool, known), List.copyOf(joining));
    }

    private static Set<DataSource> namesOf(DataSource pool, List<DataSource> known) {
        Set<DataSource> names = new HashSet<>();
        for (DataSource outermost : known) {
            if (!leadsTo(outermost, pool)) continue;
            for (DataSource name = plain(outermost); name != null; name = behindProxy(name)) {
                // That proxy asks for its target's connection, and must get another while a manager has suspended the
                // view's.
                if (!(name instanceof TransactionAwareDataSourceProxy)) names.add(name);
            }
        }
        return Set.copyOf(names);
    }

    private static IllegalStateException cannotJoin(PlatformTransactionManager manager, String why) {
        return new IllegalStateException(
                "The transactional methods of " + manager.getClass().getName()
                        + " could not join the views' transactions, since " + why
                        + ", or define a KestrelViews bean with a pool that no manager uses.");
    }

    /** JDBC's, JPA's and Hibernate's managers all have this method, but in no common type. */
    private static @Nullable DataSource dataSourceOf(PlatformTransactionManager manager) {
        Method getter = ClassUtils.getMethodIfAvailable(manager.getClass(), "getDataSource");
        if (getter == null) return null;
        ReflectionUtils.makeAccessible(getter);
        return ReflectionUtils.invokeMethod(getter, manager) instanceof DataSource source ? source : null;
    }

    /** A proxy that forwards {@code equals} to its target does not equal itself. */
    private static boolean leadsTo(DataSource source, DataSource pool) {
        return Objects.equals(poolOf(source), pool);
    }

    private static DataSource poolOf(DataSource source) {
        DataSource target = behindProxy(plain(source));
        return target == null ? plain(source) : poolOf(target);
    }

    /** Only these two leave a connection as it is. Any other wrapper may change its user, schema or tenant. */
    private static @Nullable DataSource behindProxy(DataSource source) {
        boolean isProxy = source instanceof TransactionAwareDataSourceProxy
                || source.getClass() == LazyConnectionDataSourceProxy.class;
        DataSource target = isProxy ? ((DelegatingDataSource) source).getTargetDataSource() : null;
        return target == null ? null : plain(target);
    }

    /** As Spring keys its resources. */
    private static DataSource plain(DataSource source) {
        return TransactionSynchronizationUtils.unwrapResourceIfNecessary(source) instanceof DataSource inner
                ? inner
                : source;
    }

    private static boolean overlap(DataSource one, DataSource other) {
        List<DataSource> others = innermost(other);
        return innermost(one).stream()
                .anyMatch(a -> others.stream().anyMatch(b -> Objects.equals(a, b) || wraps(a, b) || wraps(b, a)));
    }

    private static List<DataSource> innermost(DataSource wrapped) {
        DataSource source = plain(wrapped);
        if (source instanceof DelegatingDataSource wrapper && wrapper.getTargetDataSource() != null)
            return innermost(wrapper.getTargetDataSource());
        if (!(source instanceof AbstractRoutingDataSource router)) return List.of(source);
        List<DataSource> all = new ArrayList<>();
        for (DataSource target : targetsOf(router)) all.addAll(innermost(target));
        return all.isEmpty() ? List.of(source) : all;
    }

    private static List<DataSource> targetsOf(AbstractRoutingDataSource router) {
        try {
            List<DataSource> targets =
                    new ArrayList<>(router.getResolvedDataSources().values());
            if (router.getResolvedDefaultDataSource() != null) targets.add(router.getResolvedDefaultDataSource());
            return targets;
        } catch (IllegalStateException findsThemAsItGoes) {
            return List.of();
        }
    }

    /** The wrappers of other libraries tell only through JDBC. */
    private static boolean wraps(DataSource outer, DataSource inner) {
        try {
            return outer.isWrapperFor(inner.getClass()) && Objects.equals(inner, outer.unwrap(inner.getClass()));
        } catch (SQLException | RuntimeException willNotSay) {
            return false;
        }
    }
}

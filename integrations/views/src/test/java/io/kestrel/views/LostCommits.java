package io.kestrel.views;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;

/** A database whose next few commits of a handler's work succeed, but are reported as failed. */
final class LostCommits {
    private LostCommits() {}

    static DataSource of(DataSource real, AtomicInteger toLose) {
        return (DataSource) Proxy.newProxyInstance(
                LostCommits.class.getClassLoader(), new Class<?>[] {DataSource.class}, (_, method, arguments) -> {
                    Object result = call(real, method, arguments);
                    return result instanceof Connection connection ? lossy(connection, toLose) : result;
                });
    }

    private static Object lossy(Connection real, AtomicInteger toLose) {
        AtomicBoolean handled = new AtomicBoolean();
        return Proxy.newProxyInstance(
                LostCommits.class.getClassLoader(), new Class<?>[] {Connection.class}, (_, method, arguments) -> {
                    Object result = call(real, method, arguments);
                    if (method.getName().equals("prepareStatement")
                            && arguments[0].toString().startsWith("INSERT INTO seats")) handled.set(true);
                    if (method.getName().equals("commit") && handled.get() && toLose.compareAndSet(1, 0))
                        throw new SQLException("the answer to the commit was lost");
                    return result;
                });
    }

    private static Object call(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }
}

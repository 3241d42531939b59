package io.kestrel.views;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.DataSource;

/** Lets a handler go behind the view's back, as a library could that is built into the pool. */
final class DriverConnections {
    private static final ThreadLocal<Connection> LATEST = new ThreadLocal<>();

    DataSource watching(DataSource pool) {
        return (DataSource) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DataSource.class}, (_, method, arguments) -> {
                    try {
                        Object result = method.invoke(pool, arguments);
                        if (result instanceof Connection connection) LATEST.set(connection);
                        return result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    /** The driver's own connection under the transaction in which this thread's handler runs. */
    Connection current() throws SQLException {
        return LATEST.get().unwrap(Connection.class);
    }
}

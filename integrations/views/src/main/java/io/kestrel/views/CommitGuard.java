package io.kestrel.views;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Wrapper;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a handler from ending its transaction, by a call or a statement. Whatever JDBC object it can reach is a proxy, and
 * each way back to a connection leads to the guarded one. This protects every table, also those that {@link Dialect#fence}
 * does not know of.
 */
final class CommitGuard {
    /** Of the whole transaction, and not to a savepoint. */
    private static final Pattern ENDS = Pattern.compile(
            "(?i)(COMMIT|END|PREPARE\\s++TRANSACTION|ABORT|ROLLBACK(?!(\\s++(WORK|TRANSACTION))?\\s++TO\\b))\\b");

    private static final List<Class<?>> LEAD_TO_A_CONNECTION =
            List.of(Statement.class, ResultSet.class, DatabaseMetaData.class, Array.class);

    /** The methods of JDBC and of PostgreSQL's driver whose first argument, if it is a string, is SQL. */
    private static final Pattern TAKES_SQL =
            Pattern.compile("(exec|prepare|addBatch|startCopy|borrow|create\\w*Query)\\w*");

    @FunctionalInterface
    interface Step {
        void run() throws SQLException;
    }

    private final Connection real;
    private final SqlScript syntax;
    private final Step beforeUse;
    private final Step beforeStatement;
    private final Connection guarded;

    /** @param beforeUse comes before each call of the guarded connection */
    CommitGuard(Connection real, SqlScript syntax, Step beforeUse, Step beforeStatement) {
        this.real = real;
        this.syntax = syntax;
        this.beforeUse = beforeUse;
        this.beforeStatement = beforeStatement;
        this.guarded = (Connection) proxy(Connection.class, real, null);
    }

    Connection connection() {
        return guarded;
    }

    ResultSet around(ResultSet rows) {
        return (ResultSet) proxy(ResultSet.class, rows, null);
    }

    /** Returns how many statements the text has. */
    static int requireNoEnd(SqlScript syntax, String text) throws SQLException {
        List<String> statements = syntax.statements(text);
        for (String statement : statements) {
            if (ENDS.matcher(statement).lookingAt()) throw refusal("run " + statement);
        }
        return statements.size();
    }

    private static SQLException refusal(String what) {
        return new SQLException("a handler may not " + what + ": the view commits with its checkpoint", "2D000");
    }

    /** @param parent the proxy whose call gave the target */
    @SuppressWarnings("ReferenceEquality")
    private Object proxy(Class<?> type, Object target, @Nullable Object parent) {
        InvocationHandler handler = (proxy, method, given) -> {
            Object[] arguments = given == null ? new Object[0] : given;
            String name = method.getName();
            if (name.equals("equals")) return proxy == arguments[0];
            if (method.getDeclaringClass().equals(Object.class)) return invoke(method, target, arguments);
            if (name.equals("getStatement") && parent instanceof Statement) return parent;
            if (arguments.length > 0
                    && arguments[0] instanceof String text
                    && TAKES_SQL.matcher(name).matches()) requireNoEnd(syntax, text);
            if (target instanceof Connection) {
                if (isWithoutEffect(name, arguments)) return null;
                beforeCallOfConnection(name, arguments);
            } else if (target instanceof Statement && name.startsWith("execute")) beforeStatement.run();
            if (name.equals("unwrap")) return unwrap(proxy, (Wrapper) target, (Class<?>) arguments[0]);
            if (name.equals("isWrapperFor") && !((Class<?>) arguments[0]).isInterface()) return false;
            return guard(invoke(method, target, arguments), method.getReturnType(), proxy);
        };
        ClassLoader loader = type.getClassLoader();
        return Proxy.newProxyInstance(loader, new Class<?>[] {type}, handler);
    }

    private boolean isWithoutEffect(String name, Object[] arguments) throws SQLException {
        return name.equals("close")
                || (name.equals("setTransactionIsolation") && arguments[0].equals(real.getTransactionIsolation()));
    }

    private void beforeCallOfConnection(String name, Object[] arguments) throws SQLException {
        boolean ends = name.equals("commit")
                || name.equals("setTransactionIsolation")
                || (name.equals("rollback") && arguments.length == 0)
                || (name.equals("setAutoCommit") && arguments[0].equals(true));
        if (ends) throw refusal("call " + name);
        beforeUse.run();
    }

    private Object unwrap(Object proxy, Wrapper target, Class<?> type) throws SQLException {
        if (type.isInstance(proxy)) return proxy;
        if (type.isInterface()) return proxy(type, target.unwrap(type), null);
        throw new BlockedException(
                "a handler may not unwrap " + type.getName() + ", which could commit behind the view's"
                        + " back. Unwrap an interface, such as org.postgresql.PGConnection.");
    }

    private @Nullable Object guard(@Nullable Object result, Class<?> declared, Object parent) throws SQLException {
        if (result instanceof Connection) return guarded;
        for (Class<?> type : LEAD_TO_A_CONNECTION) {
            // SQLite's result set is its own metadata too, so the declared type decides.
            if (type.isAssignableFrom(declared) && result != null) return proxy(declared, result, parent);
            if (declared == Object.class && type.isInstance(result)) return proxy(type, result, parent);
        }
        if (result == null || !declared.getName().startsWith("org.postgresql.")) return result;
        return declared.getSimpleName().equals("QueryExecutor")
                ? proxy(declared, result, parent)
                : PostgresSessions.rebuiltOn(guarded, result);
    }

    private static @Nullable Object invoke(Method method, Object target, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }
}

package io.kestrel.views;

import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The transaction in which a handler runs and the checkpoint moves. In its statements, <code>{name}</code> stands for this
 * version's copy of a {@linkplain View.Builder#table table}. It is valid only until the handler returns.
 */
public final class ViewTransaction {
    /** Makes a value of the current row. */
    @FunctionalInterface
    public interface RowMapper<T> {
        T map(ResultSet row) throws SQLException;
    }

    private final View view;
    private final Connection connection;
    private final CommitGuard commits;
    private final Map<String, PreparedStatement> prepared = new HashMap<>();
    private @Nullable PreparedStatement unsent;
    private @Nullable SQLException failedBatch;
    private boolean over;

    /** The handler may hold statements of its own, which nothing here could keep behind an unsent update. */
    private boolean connectionWasUsed;

    private ViewTransaction(View view, Connection connection, CommitGuard commits) {
        this.view = view;
        this.connection = connection;
        this.commits = commits;
    }

    /** Runs {@code work} and sends what it has left unsent. The caller commits. */
    static void run(View view, Connection connection, CommitGuard commits, View.SwitchHandler work) throws Exception {
        ViewTransaction transaction = new ViewTransaction(view, connection, commits);
        try {
            work.handle(transaction);
            transaction.flush();
        } finally {
            transaction.end();
        }
    }

    /**
     * Runs a statement, in order but perhaps later: consecutive uses of the same one travel as one JDBC batch. So its failure
     * may be thrown by a later call, and fails the transaction even if it is caught.
     */
    public void update(String statement, @Nullable Object... arguments) throws SQLException {
        requireUsable();
        PreparedStatement next = prepared.get(statement);
        if (next == null) {
            next = connection.prepareStatement(Tables.resolve(view, statement));
            if (commits.watches(statement))
                next = (PreparedStatement) commits.around(PreparedStatement.class, next, statement, connection());
            prepared.put(statement, next);
        }
        if (!next.equals(unsent)) flush();
        Sql.bind(next, arguments);
        next.addBatch();
        unsent = next;
        if (connectionWasUsed) flush();
    }

    /** It sees all earlier updates. */
    public <T> List<T> query(String statement, RowMapper<T> mapper, @Nullable Object... arguments) throws SQLException {
        flush();
        commits.before(statement);
        return new Sql(connection).query(Tables.resolve(view, statement), mapper, arguments);
    }

    /** The real name of this version's copy of a table, for statements that go through {@link #connection()}. */
    public String table(String name) {
        if (!view.tables().containsKey(name)) throw new IllegalArgumentException(view + " has no table " + name);
        return Tables.copyName(name, view.version());
    }

    public int version() {
        return view.version();
    }

    /**
     * For any JDBC library. Closing it does nothing, and it refuses to commit, roll back or change the isolation level. Once it has been
     * used, each {@link #update} of this transaction is sent at once.
     */
    public Connection connection() {
        return (Connection) Proxy.newProxyInstance(
                ViewTransaction.class.getClassLoader(), new Class<?>[] {Connection.class}, this::guard);
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable Object guard(Object proxy, Method method, Object @Nullable [] given) throws Throwable {
        Object[] arguments = given == null ? new Object[0] : given;
        String name = method.getName();
        if (name.equals("equals")) return proxy == arguments[0];
        if (name.equals("close")) return null;
        // H2 commits there, even if the level stays the same.
        boolean setsIsolation = name.equals("setTransactionIsolation");
        if (setsIsolation && arguments[0].equals(connection.getTransactionIsolation())) return null;
        boolean endsTransaction = name.equals("commit")
                || setsIsolation
                || (name.equals("rollback") && arguments.length == 0)
                || (name.equals("setAutoCommit") && arguments[0].equals(true));
        if (endsTransaction)
            throw new SQLException(
                    "a handler may not call " + name + ": the view commits with its checkpoint", "2D000");
        if (!method.getDeclaringClass().equals(Object.class)) {
            connectionWasUsed = true;
            flush();
        }
        Object result = CommitGuard.invoke(method, connection, arguments);
        if (!(result instanceof Statement statement)) return result;
        String text = name.startsWith("prepare") ? (String) arguments[0] : null;
        return commits.around(method.getReturnType(), statement, text, (Connection) proxy);
    }

    private void flush() throws SQLException {
        requireUsable();
        PreparedStatement batch = unsent;
        unsent = null;
        try {
            if (batch != null) batch.executeBatch();
        } catch (SQLException e) {
            // It held the updates of other events too, so a handler that catches this must not lose them.
            failedBatch = e;
            throw e;
        }
    }

    private void requireUsable() throws SQLException {
        if (over) throw new IllegalStateException("a view's transaction was used after its handler had returned");
        if (failedBatch != null) throw failedBatch;
    }

    private void end() {
        over = true;
        for (PreparedStatement statement : prepared.values()) {
            try {
                statement.close();
            } catch (SQLException e) {
                // The connection is broken, which the commit or the handler's own failure reports.
            }
        }
    }
}

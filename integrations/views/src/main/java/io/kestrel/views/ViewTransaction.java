package io.kestrel.views;

import io.kestrel.model.StoredEvent;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    private record Prepared(PreparedStatement statement, int statements) {}

    private final View view;
    private final Connection connection;
    private final Dialect dialect;
    private final CommitGuard.Step stillOpen;
    private final CommitGuard guard;
    private final Map<String, Prepared> prepared = new HashMap<>();
    private @Nullable PreparedStatement unsent;
    private @Nullable SQLException failedBatch;
    private @Nullable StoredEvent lastOfBatch;
    private boolean over;

    /** The handler may hold statements of its own, which nothing here could keep behind an unsent update. */
    private boolean connectionWasUsed;

    private ViewTransaction(View view, Connection connection, Dialect dialect, CommitGuard.Step stillOpen) {
        this.view = view;
        this.connection = connection;
        this.dialect = dialect;
        this.stillOpen = stillOpen;
        this.guard = new CommitGuard(connection, dialect.syntax(), this::beforeUseOfConnection, this::beforeStatement);
    }

    /**
     * Runs {@code work} and sends what it has left unsent. The caller commits.
     *
     * @param stillOpen throws if the transaction has been rolled back
     * @return the event with which the work ended its batch early, if it did
     */
    static Optional<StoredEvent> run(
            View view, Sql sql, Dialect dialect, CommitGuard.Step stillOpen, View.SwitchHandler work) throws Exception {
        ViewTransaction transaction = new ViewTransaction(view, sql.connection(), dialect, stillOpen);
        try {
            work.handle(transaction);
            transaction.flush();
            return Optional.ofNullable(transaction.lastOfBatch);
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
        Prepared known = prepared.get(statement);
        if (known == null) {
            known = prepare(statement);
            prepared.put(statement, known);
        }
        PreparedStatement next = known.statement();
        dialect.requireWhole(next, known.statements(), arguments.length);
        if (!next.equals(unsent)) flush();
        Sql.bind(next, arguments);
        next.addBatch();
        unsent = next;
        if (connectionWasUsed) flush();
    }

    /** It sees all earlier updates. */
    public <T> List<T> query(String statement, RowMapper<T> mapper, @Nullable Object... arguments) throws SQLException {
        flush();
        beforeStatement();
        Prepared query = prepare(statement);
        try (PreparedStatement select = query.statement()) {
            dialect.requireWhole(select, query.statements(), arguments.length);
            return Sql.rows(select, row -> mapper.map(guard.around(row)), arguments);
        }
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
     * For any JDBC library. Closing it does nothing, and it refuses to commit, roll back or change the isolation level. It
     * unwraps to a driver's interfaces, but not to its classes. Once it has been used, each {@link #update} of this transaction
     * is sent at once.
     */
    public Connection connection() {
        return guard.connection();
    }

    /**
     * For a framework that has just begun a transaction on another connection to this database, and will end it before the
     * handler returns. If this instance freezes, its successor then ends that one too, and does not wait for its locks.
     */
    public void runsBeside(Connection other) throws SQLException {
        dialect.beginBeside(new Sql(connection), new Sql(other));
    }

    /**
     * For a framework whose handler is about to return, and has applied none of its batch's events after this one. The view then
     * commits, and the rest come in the next batch.
     */
    public void endBatchWith(StoredEvent last) {
        lastOfBatch = last;
    }

    private Prepared prepare(String statement) throws SQLException {
        int statements = CommitGuard.requireNoEnd(dialect.syntax(), statement);
        return new Prepared(connection.prepareStatement(Tables.resolve(view, statement)), statements);
    }

    private void beforeUseOfConnection() throws SQLException {
        connectionWasUsed = true;
        flush();
    }

    /** A handler may have caught the failure that ended its transaction. */
    private void beforeStatement() throws SQLException {
        if (dialect.mayHaveEnded(connection)) stillOpen.run();
    }

    private void flush() throws SQLException {
        requireUsable();
        PreparedStatement batch = unsent;
        unsent = null;
        if (batch == null) return;
        try {
            beforeStatement();
            batch.executeBatch();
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
        for (Prepared each : prepared.values()) {
            try {
                each.statement().close();
            } catch (SQLException e) {
                // The connection is broken, which the commit or the handler's own failure reports.
            }
        }
    }
}

package io.kestrel.views;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.BooleanSupplier;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteConnection;

/** Ends a statement from within. {@code Statement.cancel} would not do: it can also hit the rollback that comes next. */
final class SqliteInterrupts extends ProgressHandler {
    /** About a millisecond of SQLite's work. */
    private static final int ASK_EVERY_STEPS = 100_000;

    private final BooleanSupplier wanted;

    private SqliteInterrupts(BooleanSupplier wanted) {
        this.wanted = wanted;
    }

    static void begin(Connection connection, BooleanSupplier wanted) throws SQLException {
        setHandler(connection.unwrap(SQLiteConnection.class), ASK_EVERY_STEPS, new SqliteInterrupts(wanted));
    }

    static void end(Connection connection) throws SQLException {
        if (!connection.isClosed()) clearHandler(connection.unwrap(SQLiteConnection.class));
    }

    @Override
    protected int progress() {
        return wanted.getAsBoolean() ? 1 : 0;
    }
}

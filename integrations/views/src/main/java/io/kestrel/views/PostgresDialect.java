package io.kestrel.views;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** PostgreSQL. Every setting here lasts for one transaction, so a pooled connection goes back as it came. */
final class PostgresDialect implements Dialect {
    /** "KestrelV" in ASCII. */
    private static final long SCHEMA_LOCK = 0x4b65737472656c56L;

    private static final String LABEL = "kestrel-view ";
    private static final String COLUMNS_DIFFER = "42P16";

    @Override
    public void begin(Sql sql, String view, String instance) throws SQLException {
        String settings = "SELECT set_config('application_name', ?, true), set_config('lock_timeout', '2s', true)";
        sql.query(settings, row -> true, labelPrefix(view) + instance);
    }

    /**
     * An idle-in-transaction timeout would not do: a client that freezes while it sends a batch leaves its session active. A
     * transaction is spared for a second, because its instance may have joined since the leases were read.
     */
    @Override
    public int endTransactionsExcept(Sql sql, String view, Set<String> liveInstances) throws SQLException {
        String prefix = labelPrefix(view);
        String overdue = """
                FROM pg_stat_activity WHERE datname = current_database() AND starts_with(application_name, ?)
                AND xact_start < clock_timestamp() - interval '1 second'""";
        List<String> labels = sql.query("SELECT DISTINCT application_name " + overdue, row -> row.getString(1), prefix);
        int ended = 0;
        for (String label : labels) {
            if (liveInstances.contains(label.substring(prefix.length()))) continue;
            ended += sql.query("SELECT pg_terminate_backend(pid) " + overdue, row -> true, label)
                    .size();
        }
        return ended;
    }

    /**
     * No session can see another's isolation level, so a long query counts too. Left out are autovacuum, which has no user, and
     * the views' own transactions, which may be waiting for this one, and take a new snapshot for each statement.
     */
    @Override
    public Set<String> snapshots(Sql sql) throws SQLException {
        // Otherwise this transaction would keep seeing the activity that it saw first.
        sql.execute("SELECT pg_stat_clear_snapshot()");
        return Set.copyOf(sql.query("""
                SELECT l.virtualxid FROM pg_locks l JOIN pg_stat_activity a ON a.pid = l.pid
                WHERE l.locktype = 'virtualxid' AND l.granted AND a.backend_xmin IS NOT NULL
                AND a.datname = current_database() AND a.usesysid IS NOT NULL AND a.pid <> pg_backend_pid()
                AND NOT starts_with(a.application_name, ?)""", row -> row.getString(1), LABEL));
    }

    @Override
    public boolean hasSchemaLock() {
        return true;
    }

    /** The timeout frees the lock if its holder freezes. The label is no instance's, so nobody ends the transaction. */
    @Override
    public void lockSchema(Sql sql) throws SQLException {
        sql.execute("SET LOCAL idle_in_transaction_session_timeout = '5s'");
        sql.query("SELECT set_config('application_name', ?, true)", row -> true, LABEL + "schema");
        sql.query("SELECT pg_advisory_xact_lock(?)", row -> true, SCHEMA_LOCK);
    }

    @Override
    public void limitLockWaits(Sql sql) throws SQLException {
        sql.execute("SET LOCAL lock_timeout = '1s'");
    }

    /** Replacing keeps the grants and whatever depends on the view, but can only add columns. */
    @Override
    public void replaceSqlView(Sql sql, String name, String copy) throws SQLException {
        Savepoint before = sql.connection().setSavepoint();
        try {
            Dialect.super.replaceSqlView(sql, name, copy);
        } catch (SQLException e) {
            if (!COLUMNS_DIFFER.equals(e.getSQLState())) throw e;
            sql.connection().rollback(before);
            sql.execute("DROP VIEW " + name);
            Dialect.super.replaceSqlView(sql, name, copy);
        }
    }

    /** A label holds 63 bytes, so the view's name is hashed. */
    private static String labelPrefix(String view) {
        long hash = UUID.nameUUIDFromBytes(view.getBytes(UTF_8)).getMostSignificantBits();
        return LABEL + "%016x ".formatted(hash);
    }
}

package io.kestrel.views;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.model.Position;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** PostgreSQL. Every setting here lasts for one transaction, so a pooled connection goes back as it came. */
final class PostgresDialect implements Dialect {
    /** "KestrelV" in ASCII. */
    private static final long SCHEMA_LOCK = 0x4b65737472656c56L;

    private static final String LABEL = "kestrel-view ";

    /** Of the view whose hash is its argument. The table's number tells it from a namesake in another schema. */
    private static final String LABEL_OF_VIEW =
            "'" + LABEL + "' || to_regclass('kestrel_view_checkpoints')::oid || ' ' || ? || ' '";

    private static final String COLUMNS_DIFFER = "42P16";

    /** A transaction is spared for a second, because it, or its instance, may be newer than what the caller knows. */
    private static final String OVERDUE = """
            FROM pg_stat_activity WHERE datname = current_database() AND starts_with(application_name, %s)
            AND xact_start < clock_timestamp() - interval '1 second'""".formatted(LABEL_OF_VIEW);

    private static final Pattern COMMITS = Pattern.compile("(?i)(COMMIT|END|PREPARE\\s++TRANSACTION)\\b");

    private record Session(int number, String instance) {}

    @Override
    public String transactionId() {
        return "txid_current()";
    }

    /** No other can, within a transaction. A check would fail there after an error, or under another role or search path. */
    @Override
    public boolean mightCommit(String statement) {
        return COMMITS.matcher(statement).lookingAt();
    }

    @Override
    public int begin(Sql sql, String view, String instance) throws SQLException {
        String settings = "SELECT pg_backend_pid(), set_config('application_name', " + LABEL_OF_VIEW
                + " || ?, true), set_config('lock_timeout', '2s', true)";
        return sql.query(settings, row -> row.getInt(1), hash(view), instance).get(0);
    }

    /** An idle-in-transaction timeout would not do: a client that freezes while it sends a batch leaves its session active. */
    @Override
    public int endTransactionsExcept(Sql sql, String view, Set<String> liveInstances) throws SQLException {
        return endOverdue(sql, view, session -> !liveInstances.contains(session.instance()));
    }

    @Override
    public int endLostTransactions(Sql sql, String view, String instance, IntPredicate isInUse) throws SQLException {
        return endOverdue(sql, view, session -> session.instance().equals(instance) && !isInUse.test(session.number()));
    }

    private static int endOverdue(Sql sql, String view, Predicate<Session> which) throws SQLException {
        List<Session> overdue = sql.query(
                "SELECT pid, split_part(application_name, ' ', 4) " + OVERDUE,
                row -> new Session(row.getInt(1), row.getString(2)),
                hash(view));
        int ended = 0;
        for (Session session : overdue) {
            if (!which.test(session)) continue;
            String end = "SELECT pg_terminate_backend(pid) " + OVERDUE + " AND pid = ?";
            ended += sql.query(end, row -> true, hash(view), session.number()).size();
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

    /** Plain SQL cannot raise an error, but a cast can. It is tried once, before any row is read. */
    @Override
    public String forReaders(String copy, Checkpoints version, Position floor) {
        String all = Dialect.super.forReaders(copy, version, floor);
        if (floor.equals(Position.START)) return all;
        return all
                + " WHERE CAST(CASE WHEN (%s) >= %s THEN 'true' ELSE '%s' END AS BOOLEAN)"
                        .formatted(version.selectLowest(), floor.value(), SNAPSHOT_TOO_OLD);
    }

    /** Replacing keeps the grants and whatever depends on the view, but can only add columns. */
    @Override
    public void replaceSqlView(Sql sql, String name, String query) throws SQLException {
        Savepoint before = sql.connection().setSavepoint();
        try {
            Dialect.super.replaceSqlView(sql, name, query);
        } catch (SQLException e) {
            if (!COLUMNS_DIFFER.equals(e.getSQLState())) throw e;
            sql.connection().rollback(before);
            sql.execute("DROP VIEW " + name);
            Dialect.super.replaceSqlView(sql, name, query);
        }
    }

    /** A label holds 63 bytes, so the view's name is hashed. */
    private static String hash(String view) {
        return "%016x".formatted(UUID.nameUUIDFromBytes(view.getBytes(UTF_8)).getMostSignificantBits());
    }
}

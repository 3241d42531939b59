package io.kestrel.views;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.model.Position;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** PostgreSQL. Every setting and lock here lasts for one transaction, since the next may be in another session. */
final class PostgresDialect implements Dialect {
    /** "KestrelV" in ASCII. */
    private static final long SCHEMA_LOCK = 0x4b65737472656c56L;

    private static final String LABEL = "kestrel-view ";

    /** Of the view whose hash is its argument. The table's number tells it from a namesake in another schema. */
    private static final String LABEL_OF_VIEW =
            "'" + LABEL + "' || to_regclass('kestrel_view_checkpoints')::oid || ' ' || ? || ' '";

    private static final String COLUMNS_DIFFER = "42P16";
    private static final String ABORTED = "25P02";
    private static final String LOCK_TIMEOUT = "2s";

    /** A transaction is spared for a second, because it, or its instance, may be newer than what the caller knows. */
    private static final String OVERDUE = """
            FROM pg_stat_activity WHERE datname = current_database() AND starts_with(application_name, %s)
            AND xact_start < clock_timestamp() - interval '1 second'""".formatted(LABEL_OF_VIEW);

    private static final String SNAPSHOT_TOO_OLD = "This transaction began before the view was rebuilt. Try it again.";

    /**
     * Its arguments are a condition, a setting that spares the rest of the transaction the question, and the schema of the
     * checkpoints. Its refusal has the state of a missing right, so the view parks no event for it.
     */
    private static final String ADMIT = """
            CREATE FUNCTION kestrel_view_admit() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog AS $$
            DECLARE admitted BOOLEAN;
            BEGIN
                PERFORM set_config('search_path', quote_ident(TG_TABLE_SCHEMA) || ', ' || TG_ARGV[2], true);
                EXECUTE 'SELECT ' || TG_ARGV[0] INTO admitted;
                IF NOT admitted THEN RAISE insufficient_privilege USING MESSAGE = '%s'; END IF;
                PERFORM set_config(TG_ARGV[1], 'on', true);
                RETURN NULL;
            END $$""".formatted(Tables.FENCE_REFUSAL);

    /** @param serves the session of the view's transaction that it runs beside, or else its own number */
    private record Session(int number, String instance, int serves) {}

    private final PostgresSessions sessions = new PostgresSessions();

    @Override
    public SqlScript syntax() {
        return SqlScript.POSTGRESQL;
    }

    @Override
    public boolean hasOneWriter() {
        return false;
    }

    /** The label ends with its transaction, and the server tells the driver so unasked. */
    @Override
    public boolean mayHaveEnded(Connection transaction) throws SQLException {
        return !String.valueOf(transaction.getClientInfo("ApplicationName")).startsWith(LABEL);
    }

    @Override
    public void prepare(Sql sql) throws SQLException {
        sessions.examine(sql);
    }

    @Override
    public String transactionId() {
        return "txid_current()";
    }

    @Override
    public String forUpdate() {
        return " FOR UPDATE";
    }

    @Override
    public long nowMillis(Sql sql) throws SQLException {
        return sql.query("SELECT CURRENT_TIMESTAMP", row -> row.getObject(1, OffsetDateTime.class))
                .get(0)
                .toInstant()
                .toEpochMilli();
    }

    /**
     * Labels the transaction, for {@link #endTransactionsExcept} and {@link #mayHaveEnded}. Without the timeout, workers that wait for a
     * frozen instance could hold every connection, and leave none with which to end it.
     */
    @Override
    public int begin(Sql sql, String view, String instance) throws SQLException {
        return label(sql, LOCK_TIMEOUT, LABEL_OF_VIEW + " || ?", hash(view), instance);
    }

    /** Its label ends with the session of the view's transaction, which tells {@link #endLostTransactions} that it is in use. */
    @Override
    public void beginBeside(Sql own, Sql other) throws SQLException {
        String label;
        try {
            label = own.query(
                            "SELECT current_setting('application_name') || ' ' || pg_backend_pid()",
                            row -> row.getString(1))
                    .get(0);
        } catch (SQLException e) {
            // The handler is on its way out, with a failure that this one would hide.
            if (ABORTED.equals(e.getSQLState())) return;
            throw e;
        }
        other.query(
                "SELECT set_config('application_name', ?, true), set_config('lock_timeout', ?, true)",
                row -> true,
                label,
                LOCK_TIMEOUT);
    }

    /** The idle timeout frees the lock if its holder freezes. The label is no instance's, so nobody ends the transaction. */
    @Override
    public void beginSchemaChange(Sql sql) throws SQLException {
        sql.execute("SET LOCAL idle_in_transaction_session_timeout = '5s'");
        label(sql, "0", "?", LABEL + "schema");
        sql.query("SELECT pg_advisory_xact_lock(?)", row -> true, SCHEMA_LOCK);
    }

    private int label(Sql sql, String lockTimeout, String label, Object... arguments) throws SQLException {
        String text = """
                SELECT pg_backend_pid(), current_setting('search_path'), set_config('application_name', %s, true),
                set_config('lock_timeout', '%s', true)""".formatted(label, lockTimeout);
        ViewTransaction.RowMapper<Integer> session = row -> {
            sessions.requireSameSearchPath(row.getString(2));
            return row.getInt(1);
        };
        return sql.query(text, session, arguments).get(0);
    }

    /** It looks first, because only a table's owner may give it a trigger, and that waits for its writers. */
    @Override
    public void fence(Sql sql, String copy, Checkpoints version) throws SQLException {
        String fenced = """
                SELECT 1 FROM pg_trigger WHERE tgrelid = to_regclass(?) AND tgname = 'kestrel_fence'
                AND tgfoid = to_regprocedure('kestrel_view_admit()')""";
        if (!sql.query(fenced, row -> true, copy).isEmpty()) return;
        if (sql.query("SELECT 1 WHERE to_regprocedure('kestrel_view_admit()') IS NULL", row -> true)
                        .size()
                == 1) sql.execute(ADMIT);
        sql.execute("DROP TRIGGER IF EXISTS kestrel_fence ON " + copy);
        String schema = sql.query(
                        "SELECT quote_literal(relnamespace::regnamespace::text) FROM pg_class WHERE oid = to_regclass('kestrel_view_checkpoints')",
                        row -> row.getString(1))
                .get(0);
        String admitted = "kestrel.admitted_" + UUID.randomUUID().toString().replace("-", "");
        sql.execute("""
                CREATE TRIGGER kestrel_fence BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s FOR EACH STATEMENT
                WHEN (current_setting('%2$s', true) IS DISTINCT FROM 'on' AND current_setting('application_name') <> '%3$s')
                EXECUTE FUNCTION kestrel_view_admit('%4$s', '%2$s', %5$s)""".formatted(
                copy, admitted, LABEL + "repair", version.isOwnTransaction(this).replace("'", "''"), schema));
    }

    /** An idle-in-transaction timeout would not do: a client that freezes while it sends a batch leaves its session active. */
    @Override
    public int endTransactionsExcept(Sql sql, String view, Set<String> liveInstances) throws SQLException {
        return endOverdue(sql, view, session -> !liveInstances.contains(session.instance()));
    }

    @Override
    public int endLostTransactions(Sql sql, String view, String instance, IntPredicate isInUse) throws SQLException {
        return endOverdue(sql, view, session -> session.instance().equals(instance) && !isInUse.test(session.serves()));
    }

    private static int endOverdue(Sql sql, String view, Predicate<Session> which) throws SQLException {
        List<Session> overdue = sql.query(
                "SELECT pid, split_part(application_name, ' ', 4), COALESCE(NULLIF(split_part(application_name, ' ', 5), '')::int, pid) "
                        + OVERDUE,
                row -> new Session(row.getInt(1), row.getString(2), row.getInt(3)),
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
    public void limitLockWaits(Sql sql) throws SQLException {
        sql.execute("SET LOCAL lock_timeout = '1s'");
    }

    /** Replacing keeps the grants and whatever depends on the view, but can only add columns. */
    @Override
    public void showToReaders(Sql sql, String name, String copy, Checkpoints version, Position floor)
            throws SQLException {
        String replace = "CREATE OR REPLACE VIEW " + name + " AS SELECT * FROM " + copy + notBefore(version, floor);
        Savepoint before = sql.connection().setSavepoint();
        try {
            sql.execute(replace);
        } catch (SQLException e) {
            if (!COLUMNS_DIFFER.equals(e.getSQLState())) throw e;
            sql.connection().rollback(before);
            sql.execute("DROP VIEW " + name);
            sql.execute(replace);
        }
    }

    /**
     * Fails a reader whose snapshot {@link #snapshots} has not seen. Plain SQL cannot raise an error, but a cast can. It is tried
     * once, before any row is read.
     */
    private static String notBefore(Checkpoints version, Position floor) {
        if (floor.equals(Position.START)) return "";
        return " WHERE CAST(CASE WHEN (%s) >= %s THEN 'true' ELSE '%s' END AS BOOLEAN)"
                .formatted(version.selectLowest(), floor.value(), SNAPSHOT_TOO_OLD);
    }

    /** A label holds 63 bytes, so the view's name is hashed. */
    private static String hash(String view) {
        return "%016x".formatted(UUID.nameUUIDFromBytes(view.getBytes(UTF_8)).getMostSignificantBits());
    }
}

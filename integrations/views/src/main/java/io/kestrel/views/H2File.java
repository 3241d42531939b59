package io.kestrel.views;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One instance's use of an H2 database that is kept in a file. H2 saves its tables and its undo log one after another while
 * transactions go on, so after a crash the file may hold a part of one, and a checkpoint proves nothing. So the views in a file
 * are trusted only if the last of them marked it as it closed. Otherwise each must be built again from the log, and
 * until then {@link H2Guard} fails its readers.
 */
final class H2File extends H2Dialect {
    private static final Logger LOG = LoggerFactory.getLogger(H2File.class);

    /** The mark is a row in this table. */
    private static final String CLOSED = "kestrel_view_closed";

    /** The instances that use the file. H2 keeps these rows only in memory, so they end when it closes, however it does. */
    private static final String USERS = "kestrel_view_users";

    /** The versions whose tables a crash has left in doubt, with the columns of {@code kestrel_view_versions}. */
    private static final String IN_DOUBT = "kestrel_view_in_doubt";

    /** Held while an instance comes or goes. H2 lets only one process open a file. */
    private static final Object DOOR = new Object();

    private static final long RETRY_NANOS = 10_000_000;

    private static final KeptConnections KEPT = new KeptConnections();

    private final String instance;
    private final DataSource source;
    private final Database database;

    private H2File(String instance, DataSource source, Database database) {
        this.instance = instance;
        this.source = source;
        this.database = database;
    }

    /** Empty for any other database. */
    static Optional<H2File> open(View view, String instance, DataSource source, Database database) throws Exception {
        if (!database.autoCommitted(sql -> isFile(sql, view))) return Optional.empty();
        H2File file = new H2File(instance, source, database);
        KEPT.acquire(source);
        try {
            database.autoCommitted(file::enter);
        } catch (Exception e) {
            KEPT.release(source);
            throw e;
        }
        database.use(file);
        return Optional.of(file);
    }

    /** H2 closes its file after a failed write or an interrupt, and recovers it for the next connection as after a crash. */
    @Override
    public void requireSound(Sql sql) throws SQLException {
        if (!sql.query("SELECT 1 FROM " + USERS + " WHERE instance_id = ?", row -> true, instance)
                .isEmpty()) return;
        throw new BlockedException(
                "H2 has closed its file under this view, which is like a crash. Start the view again.");
    }

    /** A table that a handler writes to has its guard on the disk before the first such write commits. */
    @Override
    public void beforeCommit(Sql sql) throws SQLException {
        List<H2Guard.Table> unguarded = H2Guard.writtenWithoutAGuard(sql);
        if (unguarded.isEmpty()) return;
        // On another connection, since DDL would commit this one. The pool may have none left.
        try {
            synchronized (DOOR) {
                Connection spare = KEPT.of(source);
                spare.setAutoCommit(true);
                for (H2Guard.Table table : unguarded) H2Guard.adopt(new Sql(spare), table);
                sync(new Sql(spare));
            }
        } catch (SQLException e) {
            throw new SQLTransientException("the tables that the handler writes to cannot be guarded yet", e);
        }
    }

    @Override
    public void created(Sql sql, String table) throws SQLException {
        H2Guard.vouchFor(sql, table);
    }

    /** Drops what a crash has left of this view, so that it starts anew. Call it in a schema change. */
    static void dropIfInDoubt(Sql sql, View view) throws SQLException {
        // It would vouch for them as if they were new.
        Versions.requireOwnTables(sql, IN_DOUBT, view);
        List<Versions.Row> left = Versions.listedIn(sql, IN_DOUBT, view.name());
        if (left.isEmpty()) return;
        if (!view.mayBeRebuilt()) {
            throw new ViewException(
                    "The views in this H2 file were not all closed, and H2 can recover a part of a transaction, so "
                            + view
                            + " may be wrong. Undo whatever its handler has written to tables that the view does not declare,"
                            + " and start it with rebuildAfterACrash().");
        }
        LOG.warn("{} was not closed, so it is rebuilt from the log", view);
        Versions.dropWithSqlViews(sql, left);
        sync(sql);
        sql.update("DELETE FROM " + IN_DOUBT + " WHERE view_name = ?", view.name());
    }

    /** After a version is registered, so that a crash cannot leave rows in tables that no version lists. */
    void sync() throws Exception {
        database.autoCommitted(H2File::sync);
    }

    /** An instance that cannot be stopped stays a user, so the file is never marked while it may still write. */
    void close(long deadlineNanos) {
        try {
            database.end(deadlineNanos, sql -> leave(sql, deadlineNanos));
        } catch (Exception e) {
            if (e instanceof InterruptedException) Thread.currentThread().interrupt();
            LOG.warn("The views in an H2 file did not close cleanly, and must be rebuilt: {}", Failures.describe(e));
        } finally {
            KEPT.release(source);
        }
    }

    static boolean isFile(Sql sql, View view) throws SQLException {
        if (!sql.connection().getMetaData().getDatabaseProductName().equals("H2")) return false;
        if (sql.query("SELECT 1 WHERE DATABASE_PATH() IS NOT NULL", row -> true).isEmpty()) return false;

        // Nothing would keep two processes from coming and going at once. H2's table of sessions would tell too, but a
        // query of it
        // can fail while another session commits.
        if (!"0".equals(sql.connection().getClientInfo("numServers"))) {
            throw new ViewException("A crash of an H2 server can leave a part of a transaction in its file, so " + view
                    + " would not be exactly once. Use PostgreSQL, or open the file in this process.");
        }
        return true;
    }

    /** It can be repeated if it was cut short. The mark is gone from the disk before any view writes. */
    private boolean enter(Sql sql) throws SQLException {
        synchronized (DOOR) {
            if (!exists(sql, USERS) || rowsIn(sql, USERS) == 0) takeOver(sql);
            sql.update("INSERT INTO " + USERS + " VALUES (?)", instance);
            sql.update("DELETE FROM " + CLOSED);
            return sync(sql);
        }
    }

    private boolean leave(Sql sql, long deadlineNanos) throws SQLException {
        synchronized (DOOR) {
            try {
                if (rowsIn(sql, USERS) != 1) return true;
                sync(sql);
                sql.update("INSERT INTO " + CLOSED + " VALUES (1)");
                detachGuards(sql, deadlineNanos);
                return sync(sql);
            } finally {
                // It writes no more, so a later close can finish what this one could not.
                sql.update("DELETE FROM " + USERS + " WHERE instance_id = ?", instance);
            }
        }
    }

    /** The application's own DDL may be in the way. */
    private static void detachGuards(Sql sql, long deadlineNanos) throws SQLException {
        while (true) {
            try {
                H2Guard.detachFromTheSound(sql);
                return;
            } catch (SQLTransientException e) {
                if (System.nanoTime() - deadlineNanos >= 0) throw e;
                LockSupport.parkNanos(RETRY_NANOS);
            }
        }
    }

    private void takeOver(Sql sql) throws SQLException {
        boolean wasClosed = wasClosed(sql);
        sql.execute("CREATE MEMORY TABLE IF NOT EXISTS " + USERS + " (instance_id VARCHAR) NOT PERSISTENT");
        sql.execute("CREATE TABLE IF NOT EXISTS " + CLOSED + " (unused INTEGER)");
        sql.execute(
                "CREATE TABLE IF NOT EXISTS " + IN_DOUBT + " (view_name VARCHAR, view_version INTEGER, stage VARCHAR,"
                        + " fingerprint VARCHAR, table_names VARCHAR)");
        H2Guard.prepare(sql);
        if (!exists(sql, "kestrel_view_versions")) return;
        guardTables(sql, wasClosed);
        if (wasClosed) return;
        sql.update("DELETE FROM " + CLOSED);
        sql.execute("INSERT INTO " + IN_DOUBT + " SELECT * FROM kestrel_view_versions");
        sync(sql);
        for (String table : List.of("parked", "leases", "checkpoints", "versions")) {
            // A DELETE would not do, since their indexes may disagree with their rows.
            if (exists(sql, "kestrel_view_" + table)) sql.execute("TRUNCATE TABLE kestrel_view_" + table);
        }
    }

    /** After a crash they have their guards already, unless an earlier build made them. */
    private static void guardTables(Sql sql, boolean areSound) throws SQLException {
        for (Versions.Row version : Versions.ofAllViews(sql)) {
            for (String table : version.tables()) {
                String copy = Tables.copyName(table, version.version());
                if (!exists(sql, copy)) continue;
                if (areSound) H2Guard.vouchFor(sql, copy);
                else H2Guard.attach(sql, copy);
            }
        }
    }

    /** An earlier build neither makes the mark nor removes it, but each instance gives up its lease as it closes. */
    private static boolean wasClosed(Sql sql) throws SQLException {
        return (!exists(sql, IN_DOUBT) || (exists(sql, CLOSED) && rowsIn(sql, CLOSED) > 0))
                && exists(sql, "kestrel_view_leases")
                && rowsIn(sql, "kestrel_view_leases") == 0;
    }

    /** Not by {@code COUNT}, for which H2 may not look at the rows. */
    private static int rowsIn(Sql sql, String table) throws SQLException {
        return sql.query("SELECT * FROM " + table, row -> true).size();
    }

    private static boolean exists(Sql sql, String table) throws SQLException {
        String text =
                "SELECT 1 FROM INFORMATION_SCHEMA.TABLES WHERE TABLE_SCHEMA = CURRENT_SCHEMA AND LOWER(TABLE_NAME) = ?";
        return !sql.query(text, row -> true, table).isEmpty();
    }

    private static boolean sync(Sql sql) throws SQLException {
        sql.execute("CHECKPOINT SYNC");
        return true;
    }
}

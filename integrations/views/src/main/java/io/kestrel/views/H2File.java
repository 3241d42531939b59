package io.kestrel.views;

import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One instance's use of an H2 database that is kept in a file. H2 saves its tables and its undo log one after another while
 * transactions go on, so after a crash the file may hold a part of one, and a checkpoint proves nothing. So the views in a file
 * are trusted only if the last of them marked it as it closed. Otherwise each must be built again from the log.
 */
final class H2File {
    private static final Logger LOG = LoggerFactory.getLogger(H2File.class);

    /** The mark is that this table exists. */
    private static final String CLOSED = "kestrel_view_closed";

    /** The versions whose tables a crash has left in doubt, with the columns of {@code kestrel_view_versions}. */
    private static final String IN_DOUBT = "kestrel_view_in_doubt";

    /** How many instances use each schema of each file. H2 lets only one process open a file. */
    private static final Map<String, Integer> USERS = new HashMap<>();

    private final String name;
    private final Database database;

    private H2File(String name, Database database) {
        this.name = name;
        this.database = database;
    }

    /** Empty for any other database. */
    static Optional<H2File> open(View view, Database database) throws Exception {
        Optional<String> name = database.autoCommitted(sql -> nameIfFile(sql, view));
        if (name.isEmpty()) return Optional.empty();
        synchronized (USERS) {
            if (!USERS.containsKey(name.get())) database.autoCommitted(H2File::takeOver);
            USERS.merge(name.get(), 1, Integer::sum);
        }
        return Optional.of(new H2File(name.get(), database));
    }

    /** Drops what a crash has left of this view, so that it starts anew. Call it in a schema change. */
    static void dropIfInDoubt(Sql sql, View view) throws SQLException {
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

    /** An instance that cannot be stopped stays counted, so the file is never marked while it may still write. */
    void close(long deadlineNanos) {
        try {
            database.end(deadlineNanos, sql -> {
                synchronized (USERS) {
                    if (USERS.merge(name, -1, Integer::sum) > 0) return false;
                    USERS.remove(name);
                    sync(sql);
                    sql.execute("CREATE TABLE " + CLOSED + " (unused INTEGER)");
                    return sync(sql);
                }
            });
        } catch (Exception e) {
            if (e instanceof InterruptedException) Thread.currentThread().interrupt();
            LOG.warn("The views in {} did not close cleanly, and must be rebuilt: {}", name, Failures.describe(e));
        }
    }

    private static Optional<String> nameIfFile(Sql sql, View view) throws SQLException {
        DatabaseMetaData about = sql.connection().getMetaData();
        if (!about.getDatabaseProductName().equals("H2")) return Optional.empty();
        String path = sql.query("SELECT COALESCE(DATABASE_PATH(), '')", row -> row.getString(1))
                .get(0);
        if (path.isEmpty()) return Optional.empty();

        // Another process could crash, and open the file again, without this one's noticing.
        String server =
                "SELECT SERVER FROM INFORMATION_SCHEMA.SESSIONS WHERE SESSION_ID = SESSION_ID() AND SERVER IS NOT NULL";
        if (!sql.query(server, row -> true).isEmpty()) {
            throw new ViewException("A crash of an H2 server can leave a part of a transaction in its file, so " + view
                    + " would not be exactly once. Use PostgreSQL, or open the file in this process.");
        }
        return Optional.of(path + " (schema " + sql.connection().getSchema() + ")");
    }

    /** It can be repeated if it was cut short. The mark is gone from the disk before any view writes. */
    private static boolean takeOver(Sql sql) throws SQLException {
        boolean wasClosed = wasClosed(sql);
        sql.execute(
                "CREATE TABLE IF NOT EXISTS " + IN_DOUBT + " (view_name VARCHAR, view_version INTEGER, stage VARCHAR,"
                        + " fingerprint VARCHAR, table_names VARCHAR)");
        sql.execute("DROP TABLE IF EXISTS " + CLOSED);
        if (!wasClosed && exists(sql, "kestrel_view_versions")) {
            sql.execute("INSERT INTO " + IN_DOUBT + " SELECT * FROM kestrel_view_versions");
            sync(sql);
            // Dropped and not emptied, since their indexes may disagree with their rows.
            for (String table : List.of("parked", "leases", "checkpoints", "versions"))
                sql.execute("DROP TABLE IF EXISTS kestrel_view_" + table);
        }
        return sync(sql);
    }

    /** An earlier build neither makes the mark nor removes it, but each instance gives up its lease as it closes. */
    private static boolean wasClosed(Sql sql) throws SQLException {
        return (exists(sql, CLOSED) || !exists(sql, IN_DOUBT))
                && exists(sql, "kestrel_view_leases")
                && sql.query("SELECT 1 FROM kestrel_view_leases", row -> true).isEmpty();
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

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
 * are trusted only if the last of them marked it as it closed. Otherwise they are dropped, and built again from the log.
 */
final class H2File {
    private static final Logger LOG = LoggerFactory.getLogger(H2File.class);

    /** The mark is that this table exists. */
    private static final String CLOSED = "kestrel_view_closed";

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
            if (!USERS.containsKey(name.get())) database.autoCommitted(sql -> takeOver(sql, name.get()));
            USERS.merge(name.get(), 1, Integer::sum);
        }
        return Optional.of(new H2File(name.get(), database));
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
            LOG.warn("The views in {} did not close cleanly, and will be rebuilt: {}", name, Failures.describe(e));
        }
    }

    private static Optional<String> nameIfFile(Sql sql, View view) throws SQLException {
        DatabaseMetaData about = sql.connection().getMetaData();
        if (!about.getDatabaseProductName().equals("H2")) return Optional.empty();
        String path = sql.query("SELECT COALESCE(DATABASE_PATH(), '')", row -> row.getString(1))
                .get(0);
        if (path.isEmpty()) return Optional.empty();

        String danger =
                "A crash can leave a part of a transaction in an H2 file, so " + view + " would not be exactly once. ";
        // Another process could crash, and open the file again, without this one's noticing.
        String server =
                "SELECT SERVER FROM INFORMATION_SCHEMA.SESSIONS WHERE SESSION_ID = SESSION_ID() AND SERVER IS NOT NULL";
        if (!sql.query(server, row -> true).isEmpty())
            throw new ViewException(
                    danger + "Use PostgreSQL, or open the file in this process and not through a server.");
        if (!view.mayBeRebuilt() || view.tables().isEmpty())
            throw new ViewException(
                    danger + "Use PostgreSQL or H2 in memory. Or, if its handler writes only to tables that"
                            + " the view declares, give it rebuildAfterACrash().");
        return Optional.of(path + " (schema " + sql.connection().getSchema() + ")");
    }

    /** It can be repeated if it was cut short. The mark is gone from the disk before any view writes. */
    private static boolean takeOver(Sql sql, String name) throws SQLException {
        if (exists(sql, CLOSED)) {
            sql.execute("DROP TABLE " + CLOSED);
            return sync(sql);
        }
        if (exists(sql, "kestrel_view_versions")) {
            LOG.warn("The views in {} were not closed, so they are rebuilt from the log", name);
            Versions.dropTablesOfEveryView(sql);
            sync(sql);
        }
        for (String table : List.of("parked", "leases", "checkpoints", "versions"))
            sql.execute("DROP TABLE IF EXISTS kestrel_view_" + table);
        return sync(sql);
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

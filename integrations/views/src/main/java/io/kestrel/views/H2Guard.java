package io.kestrel.views;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;
import org.h2.api.Trigger;

/**
 * Fails every query of a table that a crash may have torn. It is public only because H2 loads it by name.
 *
 * <p>A table has this trigger for as long as views use its file. H2 saves the trigger, but keeps the row that vouches for the
 * table only in memory, so a crash leaves the one without the other. A reader that lacks this class then gets an error too.
 */
public final class H2Guard implements Trigger {
    private static final String PREFIX = "KESTREL_GUARD_";
    private static final String SOUND = "kestrel_view_sound";

    private String query = "";
    private String table = "";

    /** It cannot outlive a crash, since H2 makes each trigger anew when it opens the file. */
    private volatile boolean isSound;

    @Override
    public void init(Connection connection, String schema, String name, String on, boolean before, int type) {
        query = "SELECT 1 FROM \"" + schema.replace("\"", "\"\"") + "\"." + SOUND + " WHERE table_name = ?";
        // ALTER TABLE copies a table and its triggers under longer names.
        table = name.substring(name.indexOf(PREFIX) + PREFIX.length());
    }

    @Override
    public void fire(Connection connection, Object[] before, Object[] after) throws SQLException {
        if (isSound) return;
        if (new Sql(connection).query(query, row -> true, table).isEmpty())
            throw new SQLException("The view must be rebuilt, since it was not closed.", "55000");
        isSound = true;
    }

    static void prepare(Sql sql) throws SQLException {
        sql.execute("CREATE MEMORY TABLE IF NOT EXISTS " + SOUND + " (table_name VARCHAR PRIMARY KEY) NOT PERSISTENT");
        // A trigger runs with its reader's rights.
        sql.execute("GRANT SELECT ON " + SOUND + " TO PUBLIC");
    }

    /** It can be read until the next crash. */
    static void vouchFor(Sql sql, String table) throws SQLException {
        sql.update("MERGE INTO " + SOUND + " VALUES (?)", key(table));
        attach(sql, table);
        // Settled now, since a reader's snapshot may be older than the row.
        sql.execute("SELECT 1 FROM " + table + " FETCH FIRST 1 ROW ONLY");
    }

    static void attach(Sql sql, String table) throws SQLException {
        sql.execute("CREATE FORCE TRIGGER IF NOT EXISTS " + trigger(table) + " BEFORE SELECT ON " + table + " CALL '"
                + H2Guard.class.getName() + "'");
    }

    /** So that any program can read a file that was closed. The tables that are in doubt stay guarded. */
    static void detachFromTheSound(Sql sql) throws SQLException {
        for (String table : sql.query("SELECT table_name FROM " + SOUND, row -> row.getString(1)))
            sql.execute("DROP TRIGGER IF EXISTS " + trigger(table));
        sql.update("DELETE FROM " + SOUND);
    }

    private static String trigger(String table) {
        return '"' + PREFIX + key(table) + '"';
    }

    private static String key(String table) {
        return table.toUpperCase(Locale.ROOT);
    }
}

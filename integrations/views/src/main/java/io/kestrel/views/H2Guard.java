package io.kestrel.views;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.h2.api.Trigger;

/**
 * Fails every query or change of a table that a crash may have torn. It is public only because H2 loads it by name.
 *
 * <p>A table has this trigger for as long as views use its file. H2 saves the trigger, but keeps the row that vouches for the
 * table only in memory, so a crash leaves the one without the other. A reader that lacks this class then gets an error too.
 */
public final class H2Guard implements Trigger {
    private static final String PREFIX = "KESTREL_GUARD_";
    private static final String SOUND = "kestrel_view_sound";
    private static final String BOOKKEEPING = "KESTREL_VIEW_";

    /** A table that no view declares may be in any schema, so its key ends with this and the schema of the views. */
    private static final String OF_SCHEMA = "@";

    /** The key of the guard that this thread is attaching to a sound table. A reader's snapshot may be older than its row. */
    private static final ThreadLocal<String> VOUCHED_FOR = new ThreadLocal<>();

    record Table(String schema, String name) {}

    private String query = "";
    private String key = "";
    private String refusal = "";

    /** It cannot outlive a crash, since H2 makes each trigger anew when it opens the file. */
    private volatile boolean isSound;

    @Override
    public void init(Connection connection, String schema, String name, String on, boolean before, int type) {
        // ALTER TABLE copies a table and its triggers under longer names.
        key = name.substring(name.indexOf(PREFIX) + PREFIX.length());
        isSound = key.equals(VOUCHED_FOR.get());
        boolean declared = !key.contains(OF_SCHEMA);
        String ofViews = declared ? schema : key.substring(key.indexOf(OF_SCHEMA) + 1);
        query = "SELECT 1 FROM " + quoted(ofViews) + "." + SOUND + " WHERE table_name = ?";
        refusal = declared
                ? "The view must be rebuilt, since it was not closed."
                : "A view that writes to this table was not closed, so it may hold a part of a transaction. To mend it,"
                        + " first run DROP TRIGGER " + qualified(schema, name);
    }

    @Override
    public void fire(Connection connection, Object[] before, Object[] after) throws SQLException {
        if (isSound) return;
        // The cause keeps a view whose handler meets this from blaming its event.
        if (new Sql(connection).query(query, row -> true, key).isEmpty())
            throw new SQLException(refusal, "55000", new BlockedException(refusal));
        isSound = true;
    }

    static void prepare(Sql sql) throws SQLException {
        sql.execute("CREATE MEMORY TABLE IF NOT EXISTS " + SOUND + " (table_name VARCHAR PRIMARY KEY) NOT PERSISTENT");
        // A trigger runs with its reader's rights.
        H2Triggers.executeUnderTheLock(sql, "GRANT SELECT ON " + SOUND + " TO PUBLIC");
    }

    /** It can be read until the next crash. */
    static void vouchFor(Sql sql, String table) throws SQLException {
        vouchFor(sql, table, key(table), quoted(PREFIX + key(table)));
    }

    static void attach(Sql sql, String table) throws SQLException {
        attach(sql, table, quoted(PREFIX + key(table)));
    }

    /** Vouches for a table that no view declares, unless it has a guard already. */
    static void adopt(Sql sql, Table table) throws SQLException {
        if (guarded(sql).contains(table)) return;
        String key = UUID.randomUUID() + OF_SCHEMA + currentSchema(sql);
        vouchFor(sql, qualified(table.schema(), table.name()), key, qualified(table.schema(), PREFIX + key));
    }

    /** What the open transaction has written to, also through a trigger or a foreign key. H2 locks no table for a read. */
    static List<Table> writtenWithoutAGuard(Sql sql) throws SQLException {
        List<Table> locked = sql.query(
                "SELECT TABLE_SCHEMA, TABLE_NAME FROM INFORMATION_SCHEMA.LOCKS WHERE SESSION_ID = SESSION_ID()",
                row -> new Table(row.getString(1), row.getString(2)));
        locked.removeIf(table -> key(table.name()).startsWith(BOOKKEEPING));
        if (!locked.isEmpty()) locked.removeAll(guarded(sql));
        if (locked.isEmpty()) return locked;
        locked.retainAll(sql.query(
                "SELECT TABLE_SCHEMA, TABLE_NAME FROM INFORMATION_SCHEMA.TABLES WHERE STORAGE_TYPE IN ('CACHED', 'MEMORY')",
                row -> new Table(row.getString(1), row.getString(2))));
        return locked;
    }

    /** So that any program can read a file that was closed. The tables that are in doubt stay guarded. */
    static void detachFromTheSound(Sql sql) throws SQLException {
        for (String key : sql.query("SELECT table_name FROM " + SOUND, row -> row.getString(1))) {
            if (H2Triggers.drop(sql, key.contains(OF_SCHEMA) ? null : currentSchema(sql), PREFIX + key)) continue;
            String text = "SELECT DISTINCT TRIGGER_SCHEMA FROM INFORMATION_SCHEMA.TRIGGERS WHERE TRIGGER_NAME = ?"
                    + (key.contains(OF_SCHEMA) ? "" : " AND TRIGGER_SCHEMA = CURRENT_SCHEMA");
            for (String schema : sql.query(text, row -> row.getString(1), PREFIX + key))
                sql.execute("DROP TRIGGER IF EXISTS " + qualified(schema, PREFIX + key));
        }
        sql.update("DELETE FROM " + SOUND);
    }

    private static String currentSchema(Sql sql) throws SQLException {
        return sql.query("SELECT CURRENT_SCHEMA", row -> row.getString(1)).get(0);
    }

    private static List<Table> guarded(Sql sql) throws SQLException {
        return sql.query(
                "SELECT EVENT_OBJECT_SCHEMA, EVENT_OBJECT_TABLE FROM INFORMATION_SCHEMA.TRIGGERS WHERE JAVA_CLASS = ?",
                row -> new Table(row.getString(1), row.getString(2)),
                H2Guard.class.getName());
    }

    private static void vouchFor(Sql sql, String table, String key, String trigger) throws SQLException {
        sql.update("MERGE INTO " + SOUND + " VALUES (?)", key);
        VOUCHED_FOR.set(key);
        try {
            attach(sql, table, trigger);
        } finally {
            VOUCHED_FOR.remove();
        }
        // This settles a guard that the table had already.
        sql.execute("SELECT 1 FROM " + table + " FETCH FIRST 1 ROW ONLY");
    }

    private static void attach(Sql sql, String table, String trigger) throws SQLException {
        H2Triggers.create(
                sql,
                table,
                "CREATE FORCE TRIGGER IF NOT EXISTS " + trigger + " BEFORE SELECT, INSERT, UPDATE, DELETE ON " + table
                        + " CALL '" + H2Guard.class.getName() + "'");
    }

    private static String qualified(String schema, String name) {
        return quoted(schema) + "." + quoted(name);
    }

    private static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    private static String key(String table) {
        return table.toUpperCase(Locale.ROOT);
    }
}

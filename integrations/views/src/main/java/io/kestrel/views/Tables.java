package io.kestrel.views;

import java.sql.SQLException;
import java.util.Map;

/** The user's tables. Each version has its own copies, and an SQL view of the same name shows the live one. */
final class Tables {
    static final String FENCE_REFUSAL =
            "Only the transaction of its view may change this table. This is another, or that one has ended under its handler.";

    private Tables() {}

    static String copyName(String table, int version) {
        return table + "_v" + version;
    }

    static String resolve(View view, String statement) {
        String resolved = statement;
        for (String table : view.tables().keySet())
            resolved = resolved.replace("{" + table + "}", copyName(table, view.version()));
        return resolved;
    }

    static void create(Sql sql, Dialect dialect, View view) throws SQLException {
        for (Map.Entry<String, String> table : view.tables().entrySet()) {
            String copy = copyName(table.getKey(), view.version());
            sql.execute("CREATE TABLE IF NOT EXISTS " + copy + " (" + resolve(view, table.getValue()) + ")");
            if (!sql.query("SELECT 1 FROM " + copy + " LIMIT 1", row -> true).isEmpty()) {
                throw new ViewException("The table " + copy + " has rows, but " + view
                        + " has no checkpoint, so events would be applied twice. Drop the table or raise the version.");
            }
        }
        for (String statement : view.setUp()) dialect.runScript(sql, resolve(view, statement));
        for (String table : view.tables().keySet())
            dialect.fence(sql, copyName(table, view.version()), Checkpoints.of(view));
    }

    /**
     * For tables that an earlier release has made, or whose triggers were dropped for a repair. One at a time, so that it cannot
     * deadlock with the handlers of other instances.
     */
    static void mendFences(View view, Database database) throws Exception {
        for (String table : view.tables().keySet()) {
            database.schemaChangeBetweenReaders(sql -> {
                if (new Versions(view, database.dialect()).stage(sql) != Versions.Stage.RETIRED)
                    database.dialect().fence(sql, copyName(table, view.version()), Checkpoints.of(view));
                return true;
            });
        }
    }
}

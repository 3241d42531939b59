package io.kestrel.views;

import java.sql.SQLException;
import java.util.Map;

/** The user's tables. Each version has its own copies, and an SQL view of the same name shows the live one. */
final class Tables {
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

    static void create(Sql sql, View view) throws SQLException {
        for (Map.Entry<String, String> table : view.tables().entrySet()) {
            String copy = copyName(table.getKey(), view.version());
            sql.execute("CREATE TABLE IF NOT EXISTS " + copy + " (" + resolve(view, table.getValue()) + ")");
            if (!sql.query("SELECT 1 FROM " + copy + " FETCH FIRST 1 ROW ONLY", row -> true)
                    .isEmpty()) {
                throw new ViewException("The table " + copy + " has rows, but " + view
                        + " has no checkpoint, so events would be applied twice. Drop the table or raise the version.");
            }
        }
        for (String statement : view.setUp()) sql.execute(resolve(view, statement));
    }
}

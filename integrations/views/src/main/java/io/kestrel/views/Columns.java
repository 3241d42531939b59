package io.kestrel.views;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Tells whether a version still declares the columns with which its tables were made. */
final class Columns {
    /** A text in quotes, a word, or a sign. */
    private static final Pattern TOKEN = Pattern.compile("'[^']*+'|\"[^\"]*+\"|\\w++|\\S");

    private static final String NAME_IS_TAKEN = "42P07";

    private Columns() {}

    /** Stored versions depend on this, so it can never change. Spacing does not count, nor does case outside quotes. */
    static String fingerprint(View view) {
        StringBuilder text = new StringBuilder();
        new TreeMap<>(view.tables()).forEach((table, columns) -> {
            text.append(table).append('\n');
            TOKEN.matcher(columns).results().map(MatchResult::group).forEach(token -> {
                boolean quoted = token.startsWith("'") || token.startsWith("\"");
                text.append(quoted ? token : token.toLowerCase(Locale.ROOT)).append('\n');
            });
        });
        return UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8)).toString();
    }

    /**
     * For a version that an earlier release has made, and so on PostgreSQL: whether each declared column is there, with its type.
     * There may be more, from the view's {@code setUp}. The database reads the declaration, as a table that never commits.
     */
    static boolean areInTheTables(Sql sql, View view) throws SQLException {
        for (Map.Entry<String, String> table : view.tables().entrySet()) {
            List<String> present = of(sql, Tables.copyName(table.getKey(), view.version()));
            Savepoint before = sql.connection().setSavepoint();
            try {
                sql.execute("CREATE TABLE kestrel_view_probe (" + Tables.resolve(view, table.getValue()) + ")");
                if (!present.containsAll(of(sql, "kestrel_view_probe"))) return false;
            } catch (SQLException e) {
                // The declaration names an index, which the real table has. It must be taken on trust.
                if (!NAME_IS_TAKEN.equals(e.getSQLState())) throw e;
            } finally {
                sql.connection().rollback(before);
            }
        }
        return true;
    }

    private static List<String> of(Sql sql, String table) throws SQLException {
        return sql.query("""
                SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute
                WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped""", row -> row.getString(1), table);
    }
}

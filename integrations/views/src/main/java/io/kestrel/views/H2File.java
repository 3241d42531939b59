package io.kestrel.views;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * An H2 database that is kept in a file. Left to itself, H2 can recover a part of a transaction after a crash, so no view works
 * on it before {@link H2Saves} is in place. Earlier builds did, and what they left unclosed must be built again from the log.
 */
final class H2File extends H2Dialect {
    /** Ends the id of each instance, so that its lease is told from one that an earlier build has left. */
    static final String ATOMIC = "h";

    /**
     * {@link H2Saves} depends on H2's inside. Before a release is added, read its commit and its saves, and kill it as in
     * journal/paths/h2-after-a-crash. 2.5.252 lets others overwrite a commit's rows before its undo log says that it committed.
     */
    private static final List<String> KNOWN_RELEASES = List.of("2.2.224", "2.3.232", "2.4.240");

    /** The versions whose tables a crash has left in doubt, with the columns of {@code kestrel_view_versions}. */
    private static final String IN_DOUBT = "kestrel_view_in_doubt";

    /** Throws for a file on which a view would not be exactly once. */
    static boolean isFile(Connection connection) throws SQLException {
        if (new Sql(connection)
                .query("SELECT 1 WHERE DATABASE_PATH() IS NOT NULL", row -> true)
                .isEmpty()) return false;

        // H2's table of sessions would tell too, but a query of it can fail while another session commits.
        if (!"0".equals(connection.getClientInfo("numServers")))
            throw refusal("an H2 server", "open the file in this process");
        String release = connection.getMetaData().getDatabaseProductVersion().split(" ", -1)[0];
        if (!KNOWN_RELEASES.contains(release)) throw refusal("H2 " + release, "one of the releases " + KNOWN_RELEASES);
        return true;
    }

    private static ViewException refusal(String what, String remedy) {
        return new ViewException(
                "A crash of " + what + " can leave a part of a transaction in its file, so a view would not"
                        + " be exactly once. Use PostgreSQL, or " + remedy + ".");
    }

    /** Each time, since H2 closes its file with the last connection or after a failure, and opens it anew. */
    @Override
    public void requireSound(Sql sql) throws SQLException {
        try {
            H2Saves.makeAtomic(sql.connection());
        } catch (SQLException | RuntimeException | LinkageError e) {
            if (!sql.connection().isValid(0)) throw new SQLException("H2 has closed the connection", "08006", e);
            throw new BlockedException(
                    "A view cannot keep H2 from saving a part of a transaction. The pool must let it unwrap"
                            + " its connections, and H2 must be on its class path. " + Failures.describe(e));
        }
    }

    @Override
    public void saveCommits(Sql sql) throws SQLException {
        H2Saves.save(sql.connection());
    }

    /** Drops what a crash of an earlier build has left of this view, so that it starts anew. */
    @Override
    public void beforeRegistering(Sql sql, View view) throws SQLException {
        String earlier = "SELECT 1 FROM kestrel_view_leases WHERE instance_id NOT LIKE '%" + ATOMIC + "'";
        // Each instance gives up its lease as it closes.
        if (!sql.query(earlier, row -> true).isEmpty()) putAllInDoubt(sql);
        if (!exists(sql, IN_DOUBT)) return;

        Versions.requireOwnTables(sql, IN_DOUBT, view);
        List<Versions.Row> left = Versions.listedIn(sql, IN_DOUBT, view.name());
        if (left.isEmpty()) return;
        if (!view.mayBeRebuilt()) {
            throw new ViewException(
                    "An earlier build did not close its views in this H2 file, which may then hold a part of a"
                            + " transaction, so " + view
                            + " may be wrong. Undo whatever its handler has written to tables that the"
                            + " view does not declare, and start it with rebuildAfterACrash().");
        }
        Versions.dropWithSqlViews(sql, left);
        sql.update("DELETE FROM " + IN_DOUBT + " WHERE view_name = ?", view.name());
    }

    /** It can be repeated if it was cut short, since the leases go last. */
    private static void putAllInDoubt(Sql sql) throws SQLException {
        sql.execute(
                "CREATE TABLE IF NOT EXISTS " + IN_DOUBT + " (view_name VARCHAR, view_version INTEGER, stage VARCHAR,"
                        + " fingerprint VARCHAR, table_names VARCHAR)");
        sql.execute("INSERT INTO " + IN_DOUBT + " SELECT * FROM kestrel_view_versions");
        for (Versions.Row version : Versions.ofAllViews(sql)) {
            for (String table : version.tables()) {
                String copy = Tables.copyName(table, version.version());
                if (version.stage() != Versions.Stage.BUILDING && exists(sql, table) && exists(sql, copy))
                    refuseReaders(sql, table, copy);
            }
        }
        // A DELETE would not do, since their indexes may disagree with their rows.
        for (String table : List.of("parked", "checkpoints", "versions", "leases"))
            sql.execute("TRUNCATE TABLE kestrel_view_" + table);
    }

    /** By a bound on the row id, as in {@link #forReaders}. */
    private static void refuseReaders(Sql sql, String table, String copy) throws SQLException {
        sql.execute(("CREATE OR REPLACE VIEW %s AS SELECT * FROM %s WHERE _ROWID_ >= CASE WHEN RAND() < 0 THEN 0"
                        + " ELSE CAST(SIGNAL('55000', 'The view must be rebuilt, since it was not closed.') AS BIGINT) END")
                .formatted(table, copy));
    }

    private static boolean exists(Sql sql, String table) throws SQLException {
        String text =
                "SELECT 1 FROM INFORMATION_SCHEMA.TABLES WHERE TABLE_SCHEMA = CURRENT_SCHEMA AND LOWER(TABLE_NAME) = ?";
        return !sql.query(text, row -> true, table).isEmpty();
    }
}

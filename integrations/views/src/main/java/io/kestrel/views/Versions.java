package io.kestrel.views;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;

/** The versions of a view, and which of them readers see. Every change here is made in a {@link Database#schemaChange}. */
record Versions(View view, Dialect dialect) {
    private static final String SELECT =
            "SELECT view_name, view_version, stage, fingerprint, table_names FROM kestrel_view_versions";

    enum Stage {
        BUILDING,
        /** Earlier versions are retired, but readers may still see one. Others find this only where DDL commits by itself. */
        SWITCHING,
        LIVE,
        RETIRED
    }

    record Row(String view, int version, Stage stage, String fingerprint, List<String> tables) {}

    /** Oldest first. */
    List<Row> all(Sql sql) throws SQLException {
        return sql.query(SELECT + " WHERE view_name = ? ORDER BY view_version", Versions::row, view.name());
    }

    /** A version that has been dropped counts as retired. */
    Stage stage(Sql sql) throws SQLException {
        return own(all(sql)).map(Row::stage).orElse(Stage.RETIRED);
    }

    /** Creates this version if it is new. The first version of all goes live at once, since readers have nothing better. */
    void register(Sql sql) throws Exception {
        List<Row> known = all(sql);
        Optional<Row> own = own(known);
        if (own.isPresent()) {
            if (!own.get().fingerprint().equals(fingerprint())) {
                throw new ViewException("The query, the partitioning or the list of tables of " + view
                        + " has changed. Raise its version to rebuild it, or undo the change.");
            }
            if (own.get().stage() == Stage.SWITCHING) goLive(sql);
            return;
        }
        if (known.stream().anyMatch(row -> row.version() > view.version() && row.stage() != Stage.BUILDING)) return;

        requireOwnTables(sql, "kestrel_view_versions", view);
        Tables.create(sql, view);
        Checkpoints.of(view).create(sql, view.partitioning().count());
        sql.update(
                """
                INSERT INTO kestrel_view_versions (view_name, view_version, stage, fingerprint, table_names)
                VALUES (?, ?, 'BUILDING', ?, ?)""",
                view.name(),
                view.version(),
                fingerprint(),
                String.join(",", view.tables().keySet()));
        if (known.isEmpty()) goLive(sql);
    }

    /** Retires every earlier version, and points readers at this one. It can be repeated if it was cut short. */
    void goLive(Sql sql) throws Exception {
        for (Row earlier : all(sql)) {
            if (earlier.version() >= view.version() || earlier.stage() == Stage.RETIRED) continue;
            new Checkpoints(view.name(), earlier.version()).retire(sql);
            setStage(sql, earlier.version(), Stage.RETIRED);
        }
        setStage(sql, view.version(), Stage.SWITCHING);
        Position floor = floor(sql);
        for (String table : view.tables().keySet()) {
            String copy = Tables.copyName(table, view.version());
            dialect.replaceSqlView(sql, table, dialect.forReaders(copy, Checkpoints.of(view), floor));
        }
        ViewTransaction.run(view, sql.connection(), CommitGuard.NONE, view.onSwitch());
        setStage(sql, view.version(), Stage.LIVE);
    }

    /** How far readers may have seen an earlier version come. After a restore that says nothing, so this one's position caps it. */
    private Position floor(Sql sql) throws SQLException {
        String text = "SELECT COALESCE(MAX(log_position), 0) FROM kestrel_view_checkpoints"
                + " WHERE view_name = ? AND view_version < ?";
        long seen = sql.query(text, row -> row.getLong(1), view.name(), view.version())
                .get(0);
        return Position.of(
                Math.min(seen, Checkpoints.lowest(Checkpoints.of(view).all(sql)).value()));
    }

    /** Returns the numbers of the versions that it dropped. */
    List<Integer> dropRetired(Sql sql) throws SQLException {
        List<Row> known = all(sql);
        Optional<Row> live =
                known.stream().filter(row -> row.stage() == Stage.LIVE).findFirst();
        if (live.isEmpty()) return List.of();
        List<Row> retired =
                known.stream().filter(row -> row.stage() == Stage.RETIRED).toList();
        for (Row row : retired) {
            for (String table : row.tables()) {
                if (!live.get().tables().contains(table)) sql.execute("DROP VIEW IF EXISTS " + table);
            }
        }
        for (Row row : retired) drop(sql, row);
        return retired.stream().map(Row::version).toList();
    }

    static List<Row> ofAllViews(Sql sql) throws SQLException {
        return sql.query(SELECT, Versions::row);
    }

    /** A view's versions in another table that has the same columns. */
    static List<Row> listedIn(Sql sql, String table, String view) throws SQLException {
        return sql.query("SELECT * FROM " + table + " WHERE view_name = ?", Versions::row, view);
    }

    /** Leaves the four tables of {@link Schema} as they are. */
    static void dropWithSqlViews(Sql sql, List<Row> known) throws SQLException {
        for (Row row : known) {
            for (String table : row.tables()) sql.execute("DROP VIEW IF EXISTS " + table);
        }
        for (Row row : known) dropTables(sql, row);
    }

    private static void dropTables(Sql sql, Row row) throws SQLException {
        // Backwards, since a table may refer to one that was made before it.
        for (int i = row.tables().size() - 1; i >= 0; i--)
            sql.execute("DROP TABLE IF EXISTS " + Tables.copyName(row.tables().get(i), row.version()));
    }

    private void drop(Sql sql, Row row) throws SQLException {
        dropTables(sql, row);
        for (String table : List.of("kestrel_view_parked", "kestrel_view_checkpoints", "kestrel_view_versions"))
            sql.update(
                    "DELETE FROM " + table + " WHERE view_name = ? AND view_version = ?", view.name(), row.version());
    }

    /** No other view that this table of versions lists may have a table of the same name. */
    static void requireOwnTables(Sql sql, String table, View view) throws SQLException {
        for (Row other : sql.query("SELECT * FROM " + table + " WHERE view_name <> ?", Versions::row, view.name())) {
            if (Collections.disjoint(other.tables(), view.tables().keySet())) continue;
            throw new ViewException("The view " + other.view() + " has the tables " + other.tables() + ", so " + view
                    + " needs other names for its own.");
        }
    }

    private void setStage(Sql sql, int version, Stage stage) throws SQLException {
        String text = "UPDATE kestrel_view_versions SET stage = ? WHERE view_name = ? AND view_version = ?";
        sql.update(text, stage.name(), view.name(), version);
    }

    private Optional<Row> own(List<Row> rows) {
        return rows.stream().filter(row -> row.version() == view.version()).findFirst();
    }

    /** Of all that a checkpoint's meaning depends on, in whatever order it was written. */
    private String fingerprint() {
        List<String> items =
                view.query().items().stream().map(Versions::canonical).toList();
        String text = canonical(items) + canonical(view.tables().keySet())
                + view.partitioning().count() + " " + view.partitioning().tagPrefix();
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
    }

    private static String canonical(Query.Item item) {
        return canonical(item.types()) + canonical(item.tags());
    }

    private static String canonical(Collection<String> names) {
        return names.stream()
                .sorted()
                .map(name -> name.length() + ":" + name)
                .collect(Collectors.joining("", "[", "]"));
    }

    private static Row row(ResultSet row) throws SQLException {
        String tables = row.getString(5);
        return new Row(
                row.getString(1),
                row.getInt(2),
                Stage.valueOf(row.getString(3)),
                row.getString(4),
                tables.isEmpty() ? List.of() : List.of(tables.split(",")));
    }
}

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
import org.jspecify.annotations.Nullable;

/** The versions of a view, and which of them readers see. Every change here is made in a {@link Database#schemaChange}. */
record Versions(View view, Dialect dialect) {
    private static final String SELECT =
            "SELECT view_name, view_version, stage, fingerprint, table_names, columns_fingerprint FROM kestrel_view_versions";

    enum Stage {
        BUILDING,
        /** Within the transaction that makes it live. */
        SWITCHING,
        LIVE,
        RETIRED
    }

    /** @param columns their fingerprint, which earlier releases did not keep */
    record Row(
            String view,
            int version,
            Stage stage,
            String fingerprint,
            List<String> tables,
            @Nullable String columns) {}

    /** Oldest first. */
    List<Row> all(Sql sql) throws SQLException {
        return sql.query(SELECT + " WHERE view_name = ? ORDER BY view_version", Versions::row, view.name());
    }

    /** A version that has been dropped counts as retired. */
    Stage stage(Sql sql) throws SQLException {
        return own(all(sql)).map(Row::stage).orElse(Stage.RETIRED);
    }

    /** Whether it is absent though no later one has replaced it, as in a database that has gone back. */
    boolean isMissing(Sql sql) throws SQLException {
        List<Row> known = all(sql);
        return own(known).isEmpty() && !isReplacedIn(known);
    }

    private boolean isReplacedIn(List<Row> known) {
        return known.stream().anyMatch(row -> row.version() > view.version() && row.stage() != Stage.BUILDING);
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
            if (own.get().stage() != Stage.RETIRED) requireSameColumns(sql, own.get());
            return;
        }
        if (isReplacedIn(known)) return;

        requireOwnTables(sql);
        Tables.create(sql, dialect, view);
        Checkpoints.of(view).create(sql, view.partitioning().count());
        sql.update(
                """
                INSERT INTO kestrel_view_versions (view_name, view_version, stage, fingerprint, table_names, columns_fingerprint)
                VALUES (?, ?, 'BUILDING', ?, ?, ?)""",
                view.name(),
                view.version(),
                fingerprint(),
                String.join(",", view.tables().keySet()),
                Columns.fingerprint(view));
        if (known.isEmpty()) goLive(sql);
    }

    private void requireSameColumns(Sql sql, Row own) throws SQLException {
        String declared = Columns.fingerprint(view);
        if (declared.equals(own.columns())) return;
        if (own.columns() != null || !Columns.areInTheTables(sql, view)) {
            throw new ViewException(
                    "The columns of " + view + " have changed. Raise its version to rebuild it, or undo the change.");
        }
        String text =
                "UPDATE kestrel_view_versions SET columns_fingerprint = ? WHERE view_name = ? AND view_version = ?";
        sql.update(text, declared, view.name(), view.version());
    }

    /** Retires every earlier version, and points readers at this one. */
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
            dialect.showToReaders(sql, table, copy, Checkpoints.of(view), floor);
        }
        CommitGuard.Step stillOpen = () -> {
            if (stage(sql) != Stage.SWITCHING) throw new TransactionEndedException();
        };
        ViewTransaction.run(view, sql, dialect, stillOpen, view.onSwitch());
        stillOpen.run();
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

    private void drop(Sql sql, Row row) throws SQLException {
        // Backwards, since a table may refer to one that was made before it.
        for (int i = row.tables().size() - 1; i >= 0; i--)
            sql.execute("DROP TABLE IF EXISTS " + Tables.copyName(row.tables().get(i), row.version()));
        for (String table : List.of("kestrel_view_parked", "kestrel_view_checkpoints", "kestrel_view_versions"))
            sql.update(
                    "DELETE FROM " + table + " WHERE view_name = ? AND view_version = ?", view.name(), row.version());
    }

    /** No other view may have a table of the same name. */
    private void requireOwnTables(Sql sql) throws SQLException {
        for (Row other : sql.query(SELECT + " WHERE view_name <> ?", Versions::row, view.name())) {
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
                tables.isEmpty() ? List.of() : List.of(tables.split(",")),
                row.getString(6));
    }
}

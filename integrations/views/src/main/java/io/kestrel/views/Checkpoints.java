package io.kestrel.views;

import io.kestrel.model.Position;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One row for each partition of a version: how far it has come, in which history, and who owns it.
 *
 * <p>This row is the whole of the safety argument. A transaction that applies events locks it first, checks that it is as
 * expected, and moves it last. So two instances that both believe they own a partition cannot both apply an event, whatever
 * their leases and clocks say.
 *
 * <p>That takes the transaction to be one. {@link CommitGuard} keeps the handler from ending it, but SQLite can roll it back, and
 * a handler may have a connection that the view did not give it. So the transaction {@linkplain #mark marks} the row, and
 * advances only from its own mark. A rollback takes the mark away, and a commit leaves it there for all to see. Between a
 * rollback and a commit, {@link Dialect#fence} refuses each write.
 */
record Checkpoints(String view, int version) {
    /** An instance of the previous release moves a position and leaves its term. */
    private static final String SELECT = """
            SELECT partition_number, log_position, history_id, owner_id, failure,
            CASE WHEN term_position = log_position THEN term ELSE 0 END FROM kestrel_view_checkpoints
            WHERE view_name = ? AND view_version = ?""";

    private static final String ONE = " WHERE view_name = ? AND view_version = ? AND partition_number = ?";

    /** The marks of earlier releases begin like this too. */
    private static final String MARK_BEGINS = "The handler has committed a part of its transaction";

    /** It is kept as the partition's failure, which it is if it ever commits. The id of the transaction follows. */
    private static final String MARK = MARK_BEGINS
            + ", so events could take effect twice. Correct the handler, and raise the version to rebuild the view."
            + " Transaction ";

    private static final String UNMARKED = " AND (failure IS NULL OR failure NOT LIKE '" + MARK_BEGINS + "%')";

    /**
     * @param term of an entry that was committed at or after the position, or 0
     * @param history null until the partition is first claimed. After that only {@link #follow} changes it.
     */
    record Row(
            int partition,
            Position position,
            long term,
            @Nullable UUID history,
            @Nullable String owner,
            @Nullable String failure) {
        boolean isOfAnotherHistoryThan(UUID current) {
            return history != null && !history.equals(current);
        }
    }

    static Checkpoints of(View view) {
        return new Checkpoints(view.name(), view.version());
    }

    static Position lowest(List<Row> rows) {
        return rows.stream().map(Row::position).min(Position::compareTo).orElse(Position.START);
    }

    void create(Sql sql, int partitions) throws SQLException {
        for (int partition = 0; partition < partitions; partition++) {
            sql.update("""
                    INSERT INTO kestrel_view_checkpoints (view_name, view_version, partition_number, log_position, retired)
                    VALUES (?, ?, ?, 0, FALSE)""", view, version, partition);
        }
    }

    List<Row> all(Sql sql) throws SQLException {
        return sql.query(SELECT + " ORDER BY partition_number", Checkpoints::row, view, version);
    }

    /** A query for the lowest position, with no parameters. It ends in its {@code WHERE}, and gives NULL if there are no rows. */
    String selectLowest() {
        return "SELECT MIN(log_position)" + fromOwnRows();
    }

    /**
     * A condition with no parameters. It holds only in a transaction that has made a {@link #mark} of this version, or that
     * runs this view's {@code onSwitch}.
     */
    String isOwnTransaction(Dialect dialect) {
        return "EXISTS (SELECT 1%s AND failure = %s) OR EXISTS (SELECT 1 FROM kestrel_view_versions%s AND stage = 'SWITCHING')"
                .formatted(fromOwnRows(), markOf(dialect), whereOwnView());
    }

    private String fromOwnRows() {
        return " FROM kestrel_view_checkpoints" + whereOwnView() + " AND view_version = " + version;
    }

    private String whereOwnView() {
        return " WHERE view_name = '" + view.replace("'", "''") + "'";
    }

    /** Nothing of this version is applied until the caller's transaction ends. */
    List<Row> lockAll(Sql sql, Dialect dialect) throws SQLException {
        return sql.query(SELECT + " ORDER BY partition_number" + dialect.forUpdate(), Checkpoints::row, view, version);
    }

    /** Empty once the version is retired. */
    Optional<Row> lock(Sql sql, Dialect dialect, int partition) throws SQLException {
        String text = SELECT + " AND partition_number = ? AND NOT retired" + dialect.forUpdate();
        return sql.query(text, Checkpoints::row, view, version, partition).stream()
                .findFirst();
    }

    /** Fences off the previous owner. Empty if the version is retired, or its positions belong to another history. */
    Optional<Row> claim(Sql sql, Dialect dialect, int partition, String owner, UUID history) throws SQLException {
        Optional<Row> row = lock(sql, dialect, partition).filter(found -> !found.isOfAnotherHistoryThan(history));
        if (row.isPresent()) {
            String text = "UPDATE kestrel_view_checkpoints SET owner_id = ?, history_id = ?" + ONE;
            sql.update(text, owner, history.toString(), view, version, partition);
        }
        return row;
    }

    /**
     * Moves every partition into a later history, or none if one may not go there. That fences off each instance that is still in
     * the earlier one, and might apply events from beyond the fork point.
     */
    void follow(Sql sql, Dialect dialect, Lineage later) throws SQLException {
        if (!later.continues(lockAll(sql, dialect))) return;
        String text = "UPDATE kestrel_view_checkpoints SET history_id = ? WHERE view_name = ? AND view_version = ?";
        sql.update(text, later.history().toString(), view, version);
    }

    /** Comes after {@link #lock}, and before anything that {@link #advance} is to cover. */
    void mark(Sql sql, Dialect dialect, int partition) throws SQLException {
        String text = "UPDATE kestrel_view_checkpoints SET failure = " + markOf(dialect) + ONE + UNMARKED;
        if (sql.update(text, view, version, partition) == 0)
            throw new BlockedException("the handler has committed a part of an earlier transaction");
    }

    /**
     * The last statement before the commit. It also fails if the handler has swallowed an error that doomed the transaction,
     * which PostgreSQL would otherwise roll back without a word.
     */
    void advance(Sql sql, Dialect dialect, int partition, Position to, long term) throws SQLException {
        dialect.requireSameTransaction(sql);
        String text =
                "UPDATE kestrel_view_checkpoints SET log_position = ?, term_position = ?, term = ?, failure = NULL"
                        + ONE + " AND failure = " + markOf(dialect);
        if (sql.update(text, to.value(), to.value(), term, view, version, partition) == 0)
            throw new TransactionEndedException();
    }

    /** Throws unless the transaction still has its {@link #mark}. */
    void requireMark(Sql sql, Dialect dialect, int partition) throws SQLException {
        String text = "SELECT 1 FROM kestrel_view_checkpoints" + ONE + " AND failure = " + markOf(dialect);
        if (sql.query(text, row -> true, view, version, partition).isEmpty()) throw new TransactionEndedException();
    }

    void recordFailure(Sql sql, int partition, String owner, String failure) throws SQLException {
        String text = "UPDATE kestrel_view_checkpoints SET failure = ?" + ONE + " AND owner_id = ?" + UNMARKED;
        sql.update(text, Sql.storable(failure), view, version, partition, owner);
    }

    private static String markOf(Dialect dialect) {
        return "'" + MARK + "' || " + dialect.transactionId();
    }

    void retire(Sql sql) throws SQLException {
        sql.update("""
                UPDATE kestrel_view_checkpoints SET retired = TRUE, owner_id = NULL
                WHERE view_name = ? AND view_version = ?""", view, version);
    }

    private static Row row(ResultSet row) throws SQLException {
        String history = row.getString(3);
        return new Row(
                row.getInt(1),
                Position.of(row.getLong(2)),
                row.getLong(6),
                history == null ? null : UUID.fromString(history),
                row.getString(4),
                row.getString(5));
    }
}

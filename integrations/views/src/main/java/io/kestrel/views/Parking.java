package io.kestrel.views;

import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The parked events of one version. Whoever adds or removes one holds its partition's checkpoint locked. */
record Parking(View view) {
    private static final String OF_VERSION = " FROM kestrel_view_parked WHERE view_name = ? AND view_version = ?";
    private static final String SELECT = "SELECT log_position, partition_number, order_tag, failure" + OF_VERSION;

    /** The event's partitioning tag, as it is stored. */
    @Nullable
    String tagOf(StoredEvent event) {
        String tag = view.partitioning().tagOf(event.event());
        return tag == null ? null : Sql.storable(tag);
    }

    void add(Sql sql, int partition, StoredEvent event, @Nullable String failure) throws SQLException {
        sql.update(
                """
                INSERT INTO kestrel_view_parked (view_name, view_version, log_position, partition_number, order_tag, failure)
                VALUES (?, ?, ?, ?, ?, ?)""",
                view.name(),
                view.version(),
                event.position().value(),
                partition,
                tagOf(event),
                failure == null ? null : Sql.storable(failure));
    }

    /** Returns false if it was not there. */
    boolean remove(Sql sql, Position position) throws SQLException {
        String text = "DELETE" + OF_VERSION + " AND log_position = ?";
        return sql.update(text, view.name(), view.version(), position.value()) == 1;
    }

    void recordFailure(Sql sql, Position position, String failure) throws SQLException {
        sql.update(
                "UPDATE kestrel_view_parked SET failure = ? WHERE view_name = ? AND view_version = ? AND log_position = ?",
                Sql.storable(failure),
                view.name(),
                view.version(),
                position.value());
    }

    Optional<ParkedEvent> at(Sql sql, Position position) throws SQLException {
        String text = SELECT + " AND log_position = ?";
        return sql.query(text, Parking::row, view.name(), view.version(), position.value()).stream()
                .findFirst();
    }

    /** Oldest first. */
    List<ParkedEvent> all(Sql sql) throws SQLException {
        return sql.query(SELECT + " ORDER BY log_position", Parking::row, view.name(), view.version());
    }

    /** One entry for each of the partition's parked events. An event with no tag gives the empty string, which is no tag. */
    List<String> tags(Sql sql, int partition) throws SQLException {
        String text = "SELECT COALESCE(order_tag, '')" + OF_VERSION + " AND partition_number = ?";
        return sql.query(text, row -> row.getString(1), view.name(), view.version(), partition);
    }

    long count(Sql sql) throws SQLException {
        return sql.query("SELECT COUNT(*)" + OF_VERSION, row -> row.getLong(1), view.name(), view.version())
                .get(0);
    }

    private static ParkedEvent row(ResultSet row) throws SQLException {
        return new ParkedEvent(Position.of(row.getLong(1)), row.getInt(2), row.getString(3), row.getString(4));
    }
}

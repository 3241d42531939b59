package io.kestrel.stadium;

import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.tickets.TicketEvents;
import io.kestrel.views.View;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;

/** The read side: a table of tickets that follows the log. The page shows it, and no sale depends on it. */
final class TicketsView {
    record Ticket(String seat, String fan, boolean withCode) {}

    record Hold(long position, String seat, String fan, long sinceMillis) {}

    /** A row is a sale and not a seat, so a seat that was sold twice would have two rows, and the page would say so. */
    static final View DEFINITION = View.named("tickets", steps())
            .version(4)
            .table(
                    "holds",
                    "held_at BIGINT PRIMARY KEY, show_name VARCHAR, seat VARCHAR, fan VARCHAR, since_millis BIGINT")
            .table(
                    "tickets",
                    "sold_at BIGINT PRIMARY KEY, show_name VARCHAR, seat VARCHAR, fan VARCHAR, with_code BOOLEAN")
            .onEvent((step, sql) -> {
                String type = step.event().type();
                if (type.equals(TicketEvents.HELD))
                    sql.update(
                            "INSERT INTO {holds} VALUES (?, ?, ?, ?, ?)",
                            step.position().value(),
                            step.tagValue("show:"),
                            seatOf(step),
                            step.tagValue("fan:"),
                            step.timestampMillis());
                if (type.equals(TicketEvents.PAID) || type.equals(TicketEvents.RELEASED))
                    sql.update(
                            "DELETE FROM {holds} WHERE show_name = ? AND seat = ?",
                            step.tagValue("show:"),
                            seatOf(step));
                if (type.equals(TicketEvents.REFUNDED))
                    sql.update(
                            "DELETE FROM {tickets} WHERE show_name = ? AND seat = ? AND fan = ?",
                            step.tagValue("show:"),
                            seatOf(step),
                            step.tagValue("fan:"));
                if (type.equals(TicketEvents.PAID) || type.equals(TicketEvents.SOLD))
                    sql.update(
                            "INSERT INTO {tickets} VALUES (?, ?, ?, ?, ?)",
                            step.position().value(),
                            step.tagValue("show:"),
                            seatOf(step),
                            step.tagValue("fan:"),
                            step.event().tags().stream().anyMatch(tag -> tag.startsWith("promo:")));
            });

    private TicketsView() {}

    /** Oldest first. */
    static List<Ticket> ticketsFor(String show, DataSource database) throws SQLException {
        return select(
                database,
                "SELECT seat, fan, with_code FROM tickets WHERE show_name = ? ORDER BY sold_at",
                show,
                row -> new Ticket(row.getString(1), row.getString(2), row.getBoolean(3)));
    }

    static List<Hold> holdsFor(String show, DataSource database) throws SQLException {
        return select(
                database,
                "SELECT held_at, seat, fan, since_millis FROM holds WHERE show_name = ?",
                show,
                row -> new Hold(row.getLong(1), row.getString(2), row.getString(3), row.getLong(4)));
    }

    private interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    private static <T> List<T> select(DataSource database, String query, String show, RowReader<T> reader)
            throws SQLException {
        try (Connection connection = database.getConnection();
                PreparedStatement select = connection.prepareStatement(query)) {
            select.setString(1, show);
            try (ResultSet row = select.executeQuery()) {
                List<T> rows = new ArrayList<>();
                while (row.next()) rows.add(reader.read(row));
                return rows;
            }
        }
    }

    /** Only those of our own shows, since others may use the same log. */
    private static Query steps() {
        return Stadium.SHOWS.stream()
                .map(show -> TicketEvents.stepsOn(TicketEvents.showTag(show)))
                .reduce(Query::or)
                .orElseThrow();
    }

    private static String seatOf(StoredEvent step) {
        return TicketEvents.seatIn(step.tagValue("seat:"));
    }
}

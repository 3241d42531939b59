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

    /** A row is a sale and not a seat, so a seat that was sold twice would have two rows, and the page would say so. */
    static final View DEFINITION = View.named("tickets", sales())
            .table(
                    "tickets",
                    "sold_at BIGINT PRIMARY KEY, show_name VARCHAR, seat VARCHAR, fan VARCHAR, with_code BOOLEAN")
            .onEvent((sale, sql) -> sql.update(
                    "INSERT INTO {tickets} VALUES (?, ?, ?, ?, ?)",
                    sale.position().value(),
                    sale.tagValue("show:"),
                    seatOf(sale),
                    sale.tagValue("fan:"),
                    sale.event().tags().stream().anyMatch(tag -> tag.startsWith("promo:"))));

    private TicketsView() {}

    /** Oldest first. */
    static List<Ticket> ticketsFor(String show, DataSource database) throws SQLException {
        try (Connection connection = database.getConnection();
                PreparedStatement select = connection.prepareStatement(
                        "SELECT seat, fan, with_code FROM tickets WHERE show_name = ? ORDER BY sold_at")) {
            select.setString(1, show);
            try (ResultSet row = select.executeQuery()) {
                List<Ticket> tickets = new ArrayList<>();
                while (row.next()) tickets.add(new Ticket(row.getString(1), row.getString(2), row.getBoolean(3)));
                return tickets;
            }
        }
    }

    /** Only those of our own shows, since others may use the same log. */
    private static Query sales() {
        return Stadium.SHOWS.stream()
                .map(show -> Query.typeAndTags(TicketEvents.SOLD, TicketEvents.showTag(show)))
                .reduce(Query::or)
                .orElseThrow();
    }

    /** The tag is {@code seat:friday/C4-12}. */
    private static String seatOf(StoredEvent sale) {
        String showAndSeat = sale.tagValue("seat:");
        return showAndSeat.substring(showAndSeat.indexOf('/') + 1);
    }
}

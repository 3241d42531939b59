package io.kestrel.lab.bench.views;

import io.kestrel.lab.bench.views.TicketViews.Step;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds the tables against what the log says that they should be, row by row. */
final class ViewAudit {
    private static final int MOST_SHOWN = 5;

    private final Map<String, String> seats = new HashMap<>();
    private final Map<String, String> sales = new HashMap<>();

    ViewAudit(List<Step> log) {
        Map<String, Integer> events = new HashMap<>();
        Map<String, Integer> sold = new HashMap<>();
        for (Step step : log) {
            seats.put(step.seat(), step.type() + " " + step.fan() + " " + events.merge(step.seat(), 1, Integer::sum));
            if (step.sales() != 0)
                sales.put(
                        step.show(),
                        sold.merge(step.show(), step.sales(), Integer::sum).toString());
        }
    }

    List<String> violations(String what, String url) throws SQLException {
        List<String> found = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement()) {
            compare(statement, "SELECT seat, step || ' ' || fan || ' ' || events FROM seats", seats, found);
            compare(statement, "SELECT show, sold FROM sales", sales, found);
        }
        return found.stream()
                .limit(MOST_SHOWN)
                .map(line -> "In " + what + ", " + line)
                .toList();
    }

    private static void compare(Statement statement, String query, Map<String, String> expected, List<String> found)
            throws SQLException {
        int count = 0;
        try (ResultSet rows = statement.executeQuery(query)) {
            for (; rows.next(); count++) {
                String key = rows.getString(1);
                if (!rows.getString(2).equals(expected.get(key)))
                    found.add(
                            "%s has '%s', but the log says '%s'".formatted(key, rows.getString(2), expected.get(key)));
            }
        }
        if (count != expected.size())
            found.add("a table has %s rows, but the log says %s".formatted(count, expected.size()));
    }
}

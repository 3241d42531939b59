package io.kestrel.lab.bench.views;

import static io.kestrel.tickets.TicketEvents.HELD;
import static io.kestrel.tickets.TicketEvents.PAID;
import static io.kestrel.tickets.TicketEvents.REFUNDED;
import static io.kestrel.tickets.TicketEvents.RELEASED;
import static io.kestrel.tickets.TicketEvents.SOLD;

import com.zaxxer.hikari.HikariDataSource;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.views.View;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A seat map and a count of sales by show, as one view. It is partitioned by show, so that no two partitions touch one row.
 * Each seat also counts its events, so that the audit sees one that was lost or applied twice.
 */
final class TicketViews {
    static final Query QUERY = Query.ofTypes(HELD, PAID, SOLD, RELEASED, REFUNDED);
    static final int PARTITIONS = 4;
    static final int BATCH_EVENTS = 1_000;
    static final String SEATS =
            "seat VARCHAR PRIMARY KEY, step VARCHAR NOT NULL, fan VARCHAR NOT NULL, events INTEGER NOT NULL";
    static final String SALES = "show VARCHAR PRIMARY KEY, sold INTEGER NOT NULL";

    /** What the handler needs of an event. */
    record Step(String type, String seat, String fan, String show) {
        static Step of(StoredEvent event) {
            return new Step(
                    event.event().type(), event.tagValue("seat:"), event.tagValue("fan:"), event.tagValue("show:"));
        }

        int sales() {
            return type.equals(PAID) || type.equals(SOLD) ? 1 : type.equals(REFUNDED) ? -1 : 0;
        }
    }

    interface Statements {
        void update(String statement, Object... arguments) throws SQLException;
    }

    private TicketViews() {}

    static View view() {
        return View.named("tickets", QUERY)
                .table("seats", SEATS)
                .table("sales", SALES)
                .partitionedBy("show:", PARTITIONS)
                .batchSize(BATCH_EVENTS)
                .onBatch((events, sql) -> write(events.stream().map(Step::of).toList(), sql::update));
    }

    static void write(List<Step> steps, Statements sql) throws SQLException {
        Map<String, Integer> sales = new TreeMap<>();
        for (Step step : steps) {
            sql.update("""
                    INSERT INTO {seats} AS s VALUES (?, ?, ?, 1)
                    ON CONFLICT (seat) DO UPDATE SET step = excluded.step, fan = excluded.fan, events = s.events + 1""", step.seat(), step.type(), step.fan());
            if (step.sales() != 0) sales.merge(step.show(), step.sales(), Integer::sum);
        }
        for (Map.Entry<String, Integer> show : sales.entrySet()) {
            sql.update(
                    "INSERT INTO {sales} AS s VALUES (?, ?) ON CONFLICT (show) DO UPDATE SET sold = s.sold + excluded.sold",
                    show.getKey(),
                    show.getValue());
        }
    }

    static HikariDataSource pool(String url) {
        var pool = new HikariDataSource();
        pool.setJdbcUrl(url);
        pool.setMaximumPoolSize(PARTITIONS + 3);
        return pool;
    }
}

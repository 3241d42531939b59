package io.kestrel.stadium;

import io.kestrel.client.KestrelClient;
import io.kestrel.stadium.Stadium.Seat;
import io.kestrel.stadium.TicketsView.Ticket;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.Rules;
import io.kestrel.views.RunningView;
import io.kestrel.views.ViewStatus;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** The application. Orders go to the log, a view copies the sales into a table, and the page shows that table. */
public final class TicketsApp implements AutoCloseable {
    record OnSale(List<Seat> seats, List<String> shows, Rules rules) {}

    record ShowState(
            List<Ticket> tickets,
            String code,
            Rush.Progress rush,
            long viewLag,
            @Nullable String viewProblem) {}

    private final DataSource database;
    private final WebServer web;
    private final RunningView view;
    private final List<Rush> rushes = new ArrayList<>();

    /** Listens on loopback, on a free port if {@code port} is 0. Close it before the client and the database. */
    public TicketsApp(KestrelClient client, DataSource database, int port) throws IOException {
        this.database = database;
        web = new WebServer(port);
        view = TicketsView.DEFINITION.start(client, database);
        BoxOffice boxOffice = new BoxOffice(client.async().inAnyOrder(), Stadium.RULES);
        Checkout checkout = new Checkout(boxOffice, view);

        web.file("/", "index.html", "text/html");
        web.file("/app.js", "app.js", "text/javascript");
        web.file("/standing.js", "standing.js", "text/javascript");
        web.file("/holds.js", "holds.js", "text/javascript");
        web.file("/style.css", "style.css", "text/css");
        web.get("/api/stadium", () -> new OnSale(Stadium.SEATS, Stadium.SHOWS, Stadium.RULES));
        for (String show : Stadium.SHOWS) {
            StandingRoom standing = new StandingRoom(client, show);
            web.post("/api/" + show + "/standing", StandingRoom.Form.class, standing::look);
            web.post("/api/" + show + "/standing/load", StandingRoom.Form.class, standing::load);
            web.post("/api/" + show + "/standing/orders", StandingRoom.Form.class, standing::buy);
            Rush rush = new Rush(boxOffice, show);
            rushes.add(rush);
            web.get("/api/" + show, () -> stateOf(show, rush));
            web.post("/api/" + show + "/orders", OrderForm.class, form -> checkout.buy(form.toOrder(show)));
            web.get("/api/" + show + "/holds", () -> millisLeftBySeat(show));
            web.post("/api/" + show + "/holds", OrderForm.class, form -> checkout.hold(form.toOrder(show)));
            web.post("/api/" + show + "/payments", OrderForm.class, form -> checkout.pay(form.toOrder(show)));
            web.post("/api/" + show + "/rush", Object.class, _ -> {
                rush.start();
                return rush.progress();
            });
        }
        web.start();
    }

    public String url() {
        return web.url();
    }

    @Override
    public void close() {
        web.close();
        rushes.forEach(Rush::close);
        view.close();
    }

    private Map<String, Long> millisLeftBySeat(String show) throws SQLException {
        long earliestMillis = System.currentTimeMillis() - Checkout.HOLD_TIME.toMillis();
        return TicketsView.holdsFor(show, database).stream()
                .collect(Collectors.toMap(
                        TicketsView.Hold::seat, hold -> Math.max(0, hold.sinceMillis() - earliestMillis), Math::max));
    }

    private ShowState stateOf(String show, Rush rush) throws SQLException {
        ViewStatus status = view.status();
        return new ShowState(
                TicketsView.ticketsFor(show, database),
                Stadium.codeOf(show),
                rush.progress(),
                status.lagEvents(),
                // The view has logged the cause, which is nothing for a buyer.
                status.problem() == null ? null : "The seat map is not being updated. You can still buy.");
    }
}

package io.kestrel.stadium;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Read;
import io.kestrel.stadium.Stadium.Seat;
import io.kestrel.stadium.TicketsView.Ticket;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.Checks;
import io.kestrel.tickets.Rules;
import io.kestrel.tickets.SeatMap;
import io.kestrel.views.RunningView;
import io.kestrel.views.ViewStatus;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** The application. Orders go to the log, a view copies the sales into a table, and the page shows that table. */
public final class TicketsApp implements AutoCloseable {
    record OnSale(List<Seat> seats, List<String> shows, Rules rules, boolean picks) {}

    /** @param sold from the store's balances, so the map is right before a new view has read the log */
    record ShowState(
            List<String> sold,
            List<Ticket> tickets,
            String code,
            Rush.Progress rush,
            long viewLag,
            @Nullable String viewProblem) {}

    record Held(long position, long millisLeft) {}

    private static final Duration PATIENCE_WITH_THE_STORE = Duration.ofSeconds(1);

    private final KestrelClient client;
    private final DataSource database;
    private final WebServer web;
    private final RunningView view;
    private final List<Rush> rushes = new ArrayList<>();
    private final List<SeatMap> maps = new ArrayList<>();

    /**
     * Listens on loopback, on a free port if {@code port} is 0. Close it before the client and the database.
     *
     * @param ownsTheStore then it sets its rules and pools there. In a store that others use, each order carries the rules as
     *     limits, and the buyer chooses the seats.
     */
    public TicketsApp(KestrelClient client, boolean ownsTheStore, DataSource database, int port) throws IOException {
        if (ownsTheStore) Stadium.RULES.setIn(client.admin());
        this.client = client;
        this.database = database;
        web = new WebServer(port);
        view = TicketsView.DEFINITION.start(client, database);
        BoxOffice boxOffice = new BoxOffice(
                client.async().inAnyOrder(), Stadium.RULES, ownsTheStore ? Checks.RULES : Checks.CONDITIONS);
        Checkout checkout = new Checkout(boxOffice, view, database);

        web.file("/", "index.html", "text/html");
        web.file("/app.js", "app.js", "text/javascript");
        web.file("/standing.js", "standing.js", "text/javascript");
        web.file("/holds.js", "holds.js", "text/javascript");
        web.file("/style.css", "style.css", "text/css");
        web.get("/api/stadium", () -> new OnSale(Stadium.SEATS, Stadium.SHOWS, Stadium.RULES, ownsTheStore));
        for (String show : Stadium.SHOWS) {
            StandingRoom standing = new StandingRoom(client, show);
            web.post("/api/" + show + "/standing", StandingRoom.Form.class, standing::look);
            web.post("/api/" + show + "/standing/load", StandingRoom.Form.class, standing::load);
            web.post("/api/" + show + "/standing/orders", StandingRoom.Form.class, standing::buy);
            Rush rush = new Rush(boxOffice, show);
            rushes.add(rush);
            SeatMap map = SeatMap.follow(client, show);
            maps.add(map);
            web.get("/api/" + show, () -> stateOf(show, map, rush));
            if (ownsTheStore) {
                client.admin().setPool(Rules.poolOf(show, Stadium.rows()));
                web.post("/api/" + show + "/best", OrderForm.class, form -> checkout.buyBest(form, show));
            }
            web.post("/api/" + show + "/orders", OrderForm.class, form -> checkout.buy(form.toOrder(show)));
            web.get("/api/" + show + "/holds", () -> holdsBySeat(show));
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
        maps.forEach(SeatMap::close);
        view.close();
    }

    private Map<String, Held> holdsBySeat(String show) throws SQLException {
        long earliestMillis = System.currentTimeMillis() - Checkout.HOLD_TIME.toMillis();
        return TicketsView.holdsFor(show, database).stream()
                .collect(Collectors.toMap(
                        TicketsView.Hold::seat,
                        hold -> new Held(hold.position(), Math.max(0, hold.sinceMillis() - earliestMillis)),
                        (one, _) -> one));
    }

    private ShowState stateOf(String show, SeatMap map, Rush rush) throws SQLException {
        ViewStatus status = view.status();
        return new ShowState(
                map.soldSeats(),
                TicketsView.ticketsFor(show, database),
                Stadium.codeOf(show),
                rush.progress(),
                status.lagEvents(),
                // The view has logged the cause, which is nothing for a buyer.
                status.problem() == null ? null : "The seat map is not being updated. " + whetherOneCanBuy());
    }

    /** A fresh read needs a majority, as a sale does. */
    private String whetherOneCanBuy() {
        return client.async()
                .withTimeout(PATIENCE_WITH_THE_STORE)
                .read(Read.of())
                .handle((_, failure) -> failure == null ? "You can still buy." : "Nothing can be sold just now.")
                .join();
    }
}

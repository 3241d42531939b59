package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.postgres.PostgresServer;
import io.kestrel.tickets.Audit;
import io.kestrel.tickets.AuditReport;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Rules;
import io.kestrel.tickets.TicketEvents;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** {@code kestrel tickets} as a process of its own. It leaves screenshots in {@code target/}. */
class TicketsAppTest extends RealProcessTest {
    private static final int SEATS = 2_062;

    @Test
    void aNewcomerBuysSeatsMeetsEachRuleAndWatchesTheRush() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        App app = startApp("");
        browser.open(app.url());
        browser.awaitText("#health", "up to date");
        assertThat(browser.texts("circle.free")).hasSize(SEATS);

        List.of("#J3-5", "#J3-6", "#J3-7", "#J3-8", "#J3-8").forEach(browser::click);
        assertThat(buy(browser)).isEqualTo("You bought J3-5, J3-6, J3-7.");
        assertThat(browser.texts("#mine li")).containsExactly("J3-5", "J3-6", "J3-7");
        assertThat(browser.texts("circle.mine")).hasSize(3);

        browser.type("#wanted", "a1-1 a1-2 a1-3 a1-4");
        assertThat(buy(browser)).contains("at most 6 tickets");
        browser.type("#wanted", "<b>");
        assertThat(buy(browser)).isEqualTo("There is no seat <B>.");
        assertThat(browser.errors()).singleElement().asString().contains("400");
        browser.type("#wanted", "J3-6");
        assertThat(buy(browser)).isEqualTo("Seat J3-6 is already taken. Nothing was bought.");
        browser.type("#wanted", "J4-6");
        assertThat(buy(browser)).isEqualTo("You bought J4-6.");
        try (var rules = URI.create(app.said("console is at (\\S+)") + "v1/rules")
                .toURL()
                .openStream()) {
            assertThat(rules).asString(StandardCharsets.UTF_8).contains("one-holder-a-seat");
        }

        browser.click("#stand");
        browser.awaitText("#standing-answer", "Your card has only €0");
        for (int onTheCard = 250; onTheCard <= 750; onTheCard += 250) {
            browser.click("#load");
            browser.awaitText("#on-the-card", "^" + onTheCard);
            browser.awaitText("#standing-answer", "You loaded");
        }
        browser.type("#tickets", "3");
        browser.click("#stand");
        browser.awaitText("#standing-answer", "at most 6 tickets|You bought");
        assertThat(browser.texts("#standing-answer").getFirst()).contains("at most 6 tickets");
        for (int i = 0; i < 13; i++) {
            String form = "{\"fan\":\"stander%d\",\"tickets\":3,\"key\":\"%s%1$d\"}";
            app.post("friday/standing/load", form.formatted(i, "load"));
            app.post("friday/standing/orders", form.formatted(i, "buy"));
        }
        browser.type("#tickets", "2");
        browser.click("#stand");
        browser.awaitText("#standing-answer", "The floor has room for only 1 more");
        browser.type("#tickets", "1");
        browser.click("#stand");
        browser.awaitText("#standing-answer", "You bought 1 standing for €20");
        assertThat(browser.texts("#places-left, #on-the-card")).containsExactly("0", "730");

        browser.click("#rush");
        browser.awaitText("#sold", "^[12],");
        browser.saveScreenshot("tickets-rush");
        browser.awaitText("#sold", "2,062");
        browser.awaitText("#rush", "Start the rush");
        assertThat(browser.texts("circle.free")).isEmpty();
        assertThat(browser.texts("#code-uses, #most, #twice, #SOLD")).containsExactly("200", "6", "0", "2,058");
        browser.saveScreenshot("tickets-full");

        browser.click("nav a[href='?saturday']");
        browser.awaitText("#health", "up to date");
        assertThat(browser.texts("circle.free")).hasSize(SEATS);
        assertThat(browser.errors()).isEmpty();

        app.stopAndExpectNothingLeft();
        browser.awaitText("#health", "does not answer");
    }

    @Test
    void bestAvailableSellsNeighboursAroundASoldSeat() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        browser.open(startApp("").url());
        browser.awaitText("#health", "up to date");
        browser.type("#wanted", "A1-3");
        assertThat(buy(browser)).isEqualTo("You bought A1-3.");

        browser.type("#count", "3");
        browser.click("#best");
        browser.awaitText("#answer", "You bought A1-4, A1-5, A1-6");
        assertThat(browser.texts("circle.mine")).hasSize(4);
        browser.saveScreenshot("tickets-best");
        browser.click("#best");
        browser.awaitText("#answer", "at most 6 tickets");
        browser.type("#count", "20");
        browser.click("#best");
        browser.awaitText("#answer", "No row has 20 free seats together");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void aHoldCountsDownAndFreesItsSeatUnlessItIsPaidFor() throws IOException {
        Browser browser = openTheShop();

        List.of("#J3-5", "#hold").forEach(browser::click);
        browser.awaitText("#answer", "You hold J3-5");
        browser.click("#pay");
        browser.awaitText("#mine li", "J3-5");

        List.of("#J3-6", "#hold").forEach(browser::click);
        browser.awaitText("#pay", "Pay within \\d+ s");
        assertThat(browser.texts("circle[data-held]")).hasSize(1);
        browser.saveScreenshot("tickets-hold");
        browser.click("#J3-6");
        assertThat(buy(browser)).isEqualTo("You hold J3-6 already. Press Pay to buy what you hold.");
        await("the seat to be free", () -> browser.texts("circle[data-held]").isEmpty());

        browser.awaitText("#answer", "Your hold has run out");
        assertThat(browser.texts("#pay:disabled")).containsExactly("Pay");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void anotherFansHoldOnTheSeatIsNotCountedDownAndALostStoreIsNotPassedOver() throws IOException {
        Browser browser = openTheShop();
        List.of("#J3-6", "#hold").forEach(browser::click);
        browser.awaitText("#pay", "Pay within");

        List<Event> handedOn = new ArrayList<>(TicketEvents.released(Order.of("Ada", "friday", "J3-6")));
        handedOn.addAll(TicketEvents.held(Order.of("Bo", "friday", "J3-6")));
        committed(client().append(Append.of(handedOn)));

        browser.awaitText("#answer", "Your hold has run out");
        browser.awaitTexts("#pay:disabled", "Pay");
        assertThat(browser.texts("circle[data-held]")).hasSize(1);

        cluster.leader().kill();
        browser.awaitTexts("#health", "The seat map is not being updated. Nothing can be sold just now.");
    }

    @Test
    void aFrozenApplicationIsNoticed() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        App app = startApp("--connect " + cluster.grpcAddresses().getFirst());
        browser.open(app.url());
        browser.awaitText("#health", "up to date");

        signal(app, "STOP");
        try {
            browser.awaitText("#health", "does not answer");
        } finally {
            signal(app, "CONT");
        }

        browser.awaitText("#health", "up to date");
    }

    private static void signal(App app, String name) throws IOException {
        String pid = Long.toString(app.job().process().pid());
        assertThat(new ProcessBuilder("kill", "-" + name, pid)
                        .start()
                        .onExit()
                        .join()
                        .exitValue())
                .isZero();
    }

    @Test
    void aBuyerMayReloadDoubleClickAndGoOnAfterARefusal() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        String url = startApp("--connect " + cluster.grpcAddresses().getFirst()).url();
        browser.open(url);
        browser.awaitText("#health", "up to date");
        String name = "Siobh\u00e1n O’Brien-Featherstonehaugh, Jr.";
        browser.type("#fan", "");
        browser.awaitAnswers("friday/standing", 2);
        browser.type("#fan", name.replace("\u00e1", "a\u0301"));
        List.of("#J3-5", "#hold").forEach(browser::click);
        browser.awaitText("#answer", "You hold J3-5");
        browser.click("#hold");

        browser.reload();
        browser.awaitText("#pay", "Pay within");
        browser.click("#pay");
        browser.awaitText("#answer", "You bought J3-5");
        List.of("#J3-5", "#J3-6").forEach(browser::click);
        assertThat(buy(browser)).contains("already taken");
        assertThat(browser.texts("circle.chosen")).hasSize(1);
        assertThat(buy(browser)).isEqualTo("You bought J3-6.");
        assertThat(buy(browser)).isEqualTo("You bought J3-6.");

        browser.click("#load");
        browser.awaitText("#standing-answer", "You loaded");
        browser.clickAgain("#load");
        browser.click("#stand");
        browser.awaitText("#standing-answer", "You bought 2");
        browser.clickAgain("#stand");

        browser.open(url + "?saturday");
        browser.awaitText("#health", "up to date");
        browser.click("#J3-5");
        assertThat(buy(browser)).isEqualTo("You bought J3-5.");
        assertThat(client().count(Query.tagged("fan:" + name))).isEqualTo(6);
        assertThat(client().count(Query.tagged("card:" + name))).isEqualTo(4);
        assertThat(browser.errors()).isEmpty();
        browser.resize(360);
        browser.saveScreenshot("tickets-360");
        assertThat(browser.cutOff("html, .card")).isEmpty();
    }

    @Test
    void payTakesEveryHold() throws IOException {
        Browser browser = openTheShop();
        for (String seat : List.of("J3-5", "J3-6")) {
            List.of("#" + seat, "#hold").forEach(browser::click);
            browser.awaitText("#answer", "You hold " + seat);
        }

        browser.click("#pay");

        browser.awaitText("#answer", "You bought");
        assertThat(browser.texts("#mine li")).containsExactlyInAnyOrder("J3-5", "J3-6");
    }

    @Test
    void aSecondEnterBuysNoMoreStandingTickets() throws IOException {
        Browser browser = openTheShop();
        browser.click("#load");
        browser.awaitText("#standing-answer", "You loaded");

        browser.enter("#tickets", "2");

        browser.awaitText("#standing-answer", "You bought 2 standing for €40");
        browser.awaitText("#on-the-card", "^210");
        assertThat(browser.evaluate("String(document.getElementById('standing').checkValidity())"))
                .as("whether Enter would send the form again")
                .isEqualTo("false");
    }

    @Test
    void aRepeatedHoldARefundAndAnOutageAreToldAsTheyAre() throws IOException {
        start(1);
        App app = startApp("--connect " + cluster.grpcAddresses().getFirst());
        String paid = "{\"fan\":\"ada\",\"seats\":[\"A1-1\"],\"key\":\"A1-1\"}";
        String released = paid.replace("A1-1", "A1-2");
        app.post("friday/holds", paid);
        app.post("friday/payments", paid);
        app.post("friday/holds", released);
        committed(client().append(Append.of(TicketEvents.released(Order.of("ada", "friday", "A1-2")))));
        SoftAssertions all = new SoftAssertions();

        all.assertThat(app.post("friday/holds", paid).toString()).contains("You bought A1-1");
        all.assertThat(app.post("friday/holds", released).toString()).contains("has run out");

        committed(client().append(Append.of(TicketEvents.refunded(Order.of("ada", "friday", "A1-1")))));
        app.order("bo", "A1-1", "", "bo");
        all.assertThat(app.get("friday").get("tickets").findValuesAsText("fan")).containsExactly("bo");

        cluster.leader().kill();
        all.assertThat(app.post("friday/payments", released).toString()).contains("Press Pay again");
        all.assertAll();
    }

    @Test
    void aBuyerIsShownNoException() throws Exception {
        Browser browser = closedAfterwards(new Browser());
        String database = newPostgresDatabase();
        start(1);
        App app = startApp("--database '%s' --connect %s"
                .formatted(database, cluster.grpcAddresses().getFirst()));
        browser.open(app.url());
        browser.awaitText("#health", "up to date");

        committed(client().append(Append.of(Event.of("SeatSold", "show:friday"))));
        browser.awaitTexts("#health", "The seat map is not being updated. You can still buy.");

        try (Connection connection = DriverManager.getConnection(database);
                Statement statement = connection.createStatement()) {
            statement.execute("ALTER TABLE " + app.said("table is (\\w+\\.tickets)") + " RENAME TO gone");
        }
        browser.awaitTexts("#health", "Something went wrong on our side. Try again in a moment.");
    }

    @Test
    void thePageWouldShowASeatThatWasSoldTwice() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        browser.open(startApp("--connect " + cluster.grpcAddresses().getFirst()).url());

        // Neither append has a condition, and no rule is set in the store.
        for (String fan : List.of("ada", "bo"))
            committed(client().append(Append.of(TicketEvents.sold(Order.of(fan, "friday", "A1-1")))));

        browser.awaitText("#twice.bad", "^1$");
    }

    @Test
    void onPostgresTheTableMatchesTheLogThoughTheLeaderAndTheApplicationAreKilled() throws Exception {
        String database = newPostgresDatabase();
        start(3);
        KestrelClient client = client();
        String options = "--database '%s' --connect %s".formatted(database, String.join(",", cluster.addressList()));
        App first = startApp(options);
        first.post("friday/rush", "{}");
        await("sales", () -> first.get("friday").get("tickets").size() > 100);
        first.job().process().destroyForcibly().onExit().join();

        App second = startApp(options);
        second.post("friday/rush", "{}");
        cluster.leader().kill();
        await("the rush to end", () -> !second.get("friday").at("/rush/running").asBoolean());
        await("a full stadium", () -> second.get("friday").get("tickets").size() >= SEATS);

        AuditReport audit = Audit.of(client, new Rules(6, 200));
        assertThat(audit.violations()).isEmpty();
        assertThat(audit.seatsSold()).isEqualTo(SEATS);
        assertThat(audit.promoUses()).isEqualTo(Map.of("EARLY-FRIDAY", 200L));
        second.job().stop();
        assertThat(count(database, "SELECT count(*) FROM " + second.said("table is (\\w+\\.tickets)")))
                .isEqualTo(SEATS);
    }

    @Test
    void itCanBeRunAgainOnTheSamePostgresWithANewLog() throws Exception {
        String database = newPostgresDatabase();
        for (int run = 0; run < 2; run++) {
            App app = startApp("--database '" + database + "'");
            assertThat(app.order("ada", "A1-1", "", "k")).isEqualTo("You bought A1-1.");
            assertThat(app.get("friday").get("tickets")).hasSize(1);
            app.stopAndExpectNothingLeft();
        }
        assertThat(
                        count(
                                database,
                                "SELECT count(*) FROM pg_tables WHERE tableowner = 'kestrel' AND schemaname NOT IN ('pg_catalog', 'information_schema')"))
                .isZero();
    }

    @Test
    void aPurchaseIsInTheViewWhenItIsAnsweredAndCountsOnce() throws IOException {
        start(1);
        KestrelClient client = client();
        // The README's first append, which names no show, must not stop the view.
        committed(client.append(Append.of(Event.of("SeatSold", "seat:A1", "fan:ada"))));
        App app = startApp("--connect " + cluster.grpcAddresses().getFirst());

        List<String> seats = app.get("stadium").get("seats").findValuesAsText("name");
        assertThat(seats).hasSize(SEATS).doesNotHaveDuplicates();
        for (int i = 0; i < 200; i++) {
            assertThat(app.order("fan" + i, seats.get(i), "EARLY-FRIDAY", "k" + i))
                    .startsWith("You bought");
            assertThat(app.get("friday").get("tickets")).hasSize(i + 1);
        }
        assertThat(app.order("fan0", seats.getFirst(), "EARLY-FRIDAY", "k0")).startsWith("You bought");
        assertThat(app.order("fan0", "P1-1", "", "k0")).contains("another order");
        assertThat(app.order("late", "P1-1", "EARLY-FRIDAY", "late"))
                .isEqualTo("The code EARLY-FRIDAY is used up. Nothing was bought.");
        assertThat(app.order("late", "P1-1", "MADE-UP", "made-up")).contains("no code");

        assertThat(client.count(Query.ALL)).isEqualTo(201);
        client.admin().setRule(Rule.onTag("one-for-late", "fan:late", 1, "SeatSold"));
        assertThat(app.order("late", "P1-1", "", "first")).startsWith("You bought");
        assertThat(app.order("late", "P1-2", "", "second")).contains("A rule that is set in the store");

        assertThatThrownBy(() -> new Socket("127.0.0.2", URI.create(app.url()).getPort()).close())
                .as("it listens on one address only")
                .isInstanceOf(IOException.class);
        String order = "{\"fan\":\"eve\",\"seats\":[\"P1-3\"],\"key\":\"eve\"}";
        assertThat(app.send("POST /api/friday/orders", "evil.example", "application/json", order))
                .contains(" 403 ");
        assertThat(app.send("POST /api/friday/orders", "localhost", "text/plain", order))
                .contains(" 400 ");
        for (String nonsense : List.of("", "null", "{}", "[", order.replace("\"P1-3\"", "null")))
            assertThat(app.send("POST /api/friday/orders", "localhost", "application/json", nonsense))
                    .contains(" 400 ");
        assertThat(client.count(Query.tagged("fan:eve"))).isZero();
    }

    @Test
    void aWrongDatabaseIsReportedWithoutItsPassword() {
        CommandRun run = CommandRun.of("tickets", "--database", "postgres://ada:hunter2@127.0.0.1/shop");

        assertThat(run.endedWith(1).err()).contains("jdbc:postgresql://HOST").doesNotContain("hunter2");
    }

    private static String buy(Browser browser) {
        browser.click("#buy");
        browser.awaitText("#answer.bought, #answer.refused", ".");
        return browser.texts("#answer").getFirst();
    }

    private Browser openTheShop() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        browser.open(startApp("--connect " + cluster.grpcAddresses().getFirst()).url());
        browser.awaitText("#health", "up to date");
        return browser;
    }

    private App startApp(String options) throws IOException {
        Terminal terminal = closedAfterwards(new Terminal(Files.createTempDirectory(dir, "terminal")));
        return new App(terminal.start("kestrel tickets " + options).awaitSaying("Ctrl-C stops it"));
    }

    private String newPostgresDatabase() {
        Skips.HERE.unlessThereIsPostgres();
        return closedAfterwards(PostgresServer.start()).newDatabase();
    }

    private static long count(String database, String query) throws SQLException {
        try (Connection connection = DriverManager.getConnection(database);
                Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(query)) {
            row.next();
            return row.getLong(1);
        }
    }

    private record App(Terminal.Job job) {
        String url() {
            return said("Open (http://127\\.0\\.0\\.1:\\d+/)");
        }

        String said(String pattern) {
            Matcher found = Pattern.compile(pattern).matcher(Guide.read(job.outFile()) + Guide.read(job.errFile()));
            assertThat(found.find()).as(pattern).isTrue();
            return found.group(1);
        }

        String order(String fan, String seat, String code, String key) {
            String form = "{\"fan\":\"%s\",\"seats\":[\"%s\"],\"code\":\"%s\",\"key\":\"%s\"}";
            return post("friday/orders", form.formatted(fan, seat, code, key))
                    .get("message")
                    .asText();
        }

        JsonNode get(String path) {
            return bodyOf(send("GET /api/" + path, "localhost", "application/json", ""));
        }

        JsonNode post(String path, String json) {
            return bodyOf(send("POST /api/" + path, "localhost", "application/json", json));
        }

        /** By hand, since Java's HTTP client does not let a test choose the Host. */
        String send(String request, String host, String type, String body) {
            String text = "%s HTTP/1.0\r\nHost: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s";
            try (Socket socket = new Socket("127.0.0.1", URI.create(url()).getPort())) {
                socket.getOutputStream()
                        .write(text.formatted(request, host, type, body.length(), body)
                                .getBytes(StandardCharsets.UTF_8));
                return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void stopAndExpectNothingLeft() {
            List<ProcessHandle> nodes = job.process().descendants().toList();
            assertThat(nodes).hasSizeGreaterThanOrEqualTo(3);
            assertThat(job.stop().err()).doesNotContain("Could not", "\tat ");
            assertThat(Path.of(said("files are in (\\S+),"))).doesNotExist();
            await("its nodes to end", () -> nodes.stream().noneMatch(ProcessHandle::isAlive));
        }

        private static JsonNode bodyOf(String response) {
            try {
                return new ObjectMapper().readTree(response.substring(response.indexOf("\r\n\r\n")));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}

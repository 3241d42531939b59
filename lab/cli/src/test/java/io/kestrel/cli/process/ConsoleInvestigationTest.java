package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelClient;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Finding out what happened with the console, in a real browser. It leaves screenshots in {@code target/}. */
class ConsoleInvestigationTest extends SecureProcessTest {
    private static final String POSITIONS = "#events td:first-child";
    private static final String MARKED = "#events .marked td:first-child";
    private static final Rule SIX_A_FAN =
            Rule.onPrefix("six-a-fan", "fan:", 6, "SeatSold").less("SeatRefunded");
    private static final String ORDER = """
            {
              "events": [
                {"type": "SeatSold",
                 "tags": ["seat:A2", "fan:ada", "promo:EARLY"]}
              ],
              "condition": [
                {"query": {"items": [{"tags": ["seat:A2"]}]}}
              ],
              "limits": [
                {"taken": {"items": [{"tags": ["promo:EARLY"]}]},
                 "atMost": 10000}
              ],
              "key": "order-17"
            }""";

    @Test
    void itGoesToAPositionAKeyOrATimeAndTheLinkLeadsBack() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        KestrelClient client = client();
        for (int seat = 1; seat <= 40; seat++) committed(client.append(sale("A" + seat, "fan" + seat % 7)));
        Event sold = Event.of("SeatSold", "fan:ada")
                .withData("{\"price\":45.50,\"order\":12345678901234567890,\"gift\":[],\"via\":{\"app\":\"web\"}}");
        committed(client.append(Append.of(sold, sold).withKey("order 17&#")));
        for (int seat = 1; seat <= 30; seat++) committed(client.append(sale("B" + seat, "bo")));
        client.abandon("given-up");
        browser.open(address() + "/#/events");

        goTo(browser, "position", "20");
        browser.awaitTexts(MARKED, "20");
        assertThat(browser.texts(POSITIONS)).hasSize(25).startsWith("26").endsWith("2");
        browser.click("#newer");
        browser.awaitText(POSITIONS, "^51$");
        assertThat(browser.texts(POSITIONS)).hasSize(25).endsWith("27");
        browser.back();
        browser.awaitTexts(MARKED, "20");
        goTo(browser, "position", "73");
        browser.awaitText("#found", "no position 73 .* ends at 72");

        List<StoredEvent> log = logOfEveryNode();
        Instant time = log.get(29).timestamp();
        for (Instant sought : List.of(Instant.EPOCH, time, time.plusMillis(1))) {
            goTo(
                    browser,
                    "time",
                    DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(sought.atOffset(ZoneOffset.ofHours(1))));
            browser.awaitText("#found", sought.toString().replaceAll("[TZ]", " "));
            long earlier = log.stream()
                    .filter(each -> each.timestamp().isBefore(sought))
                    .count();
            assertThat(browser.texts(MARKED)).containsExactly(Long.toString(earlier + 1));
        }
        goTo(browser, "time", "2999-01-01");
        browser.awaitText("#found", "none at or after 2999-01-01 00:00:00 UTC");
        goTo(browser, "time", "2027-02-30");
        browser.awaitText("#found", "Write a time as");

        goTo(browser, "key", "given-up");
        browser.awaitText("#found", "abandoned at position 72");
        goTo(browser, "key", "unheard-of");
        browser.awaitText("#found", "neither committed nor been closed");
        goTo(browser, "key", "order 17&#");
        browser.awaitTexts(MARKED, "42", "41");
        browser.awaitTexts("#events pre", """
                {
                  "price": 45.50,
                  "order": 12345678901234567890,
                  "gift": [],
                  "via": {
                    "app": "web"
                  }
                }""");
        browser.saveScreenshot("console-key");

        String link = browser.copiedBy("#events-page .share");
        browser.open("about:blank");
        browser.open(link);
        browser.awaitTexts(MARKED, "42", "41");
        browser.awaitText("#health", "healthy");
        assertThat(browser.isShown("#other-history")).isFalse();
        browser.open(link.replaceAll("history=\\w{8}", "history=another"));
        await("the warning", () -> browser.isShown("#other-history"));
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void aCardShowsItsAmountsAndTheirSum() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        client().admin()
                .setRule(Rule.onPrefix("cards", "card:", Limit.UNBOUNDED, "Loaded")
                        .less("Charged")
                        .summing());
        committed(client().append(Append.of(
                Event.of("Loaded", "card:9").withAmount("card:9", 5000),
                Event.of("Charged", "card:9").withAmount("card:9", 1200))));
        browser.open(address() + "/#/events");
        browser.awaitTexts("#events .amount", "1,200", "5,000");

        browser.click("#events a[title='card:9']");

        browser.awaitTexts("#events td.balance", "3,800", "5,000");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void aTagShowsItsBalanceAfterEachEventOnEveryPage() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        KestrelClient client = client();
        client.admin().setRule(SIX_A_FAN);
        client.admin().setRule(Rule.onPrefix("few-refunds", "fan:", 20, "SeatRefunded"));
        client.admin().setRule(Rule.onPrefix("once", "seat:", 1, "SeatSold").less("SeatRefunded"));
        committed(client.append(Append.of(Event.of("FanJoined", "fan:ada"))));
        for (int seat = 1; seat <= 16; seat++) {
            committed(client.append(sale("A" + seat, "ada")));
            if (seat > 4) committed(client.append(Append.of(Event.of("SeatRefunded", "seat:A" + seat, "fan:ada"))));
        }
        committed(client.append(sale("B1", "bo")));
        browser.open(address() + "/#/events");
        browser.awaitText(POSITIONS, "^30$");
        browser.click("#events a[title='fan:ada']");

        browser.awaitText(
                "#tag-card",
                "(?s)29.?events.*12 SeatRefunded, 16 SeatSold, 1 other.*12.?of at most 20.*4.?of at most 6");
        assertThat(browser.texts("#events th"))
                .contains("few-refunds", "six-a-fan")
                .doesNotContain("once");
        String sixAFan = "#events td:nth-child(6)";
        assertThat(browser.texts(sixAFan)).startsWith("4", "5", "4").endsWith("5", "4");
        browser.saveScreenshot("console-tag");
        browser.click("#older");
        browser.awaitTexts(sixAFan, "3", "2", "1", "0");

        browser.click("#live");
        browser.awaitText(POSITIONS, "^29$");
        committed(client.append(sale("B2", "ada")));
        browser.awaitText("#tag-card", "5.?of at most 6");
        assertThat(browser.texts(sixAFan)).startsWith("5", "4", "5");
        client.admin().setRule(Rule.onPrefix("few-refunds", "fan:", 30, "SeatRefunded"));
        browser.awaitText("#tag-card", "12.?of at most 30");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void aReaderSeesWhatWouldStopAnAppendAndNothingChanges() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        startSecure(1);
        KestrelClient client = client();
        client.admin().setRule(SIX_A_FAN);
        for (int seat = 1; seat <= 6; seat++) committed(client.append(sale("A" + seat, "ada")));
        browser.open("https://" + first().spec().http() + "/#/explain?append=" + encoded(ORDER));
        browser.awaitText("#health", "needs a token");
        browser.enter("#token", secrets().secret(Grant.READ));

        browser.awaitTexts("#explanation h3", "It would conflict");
        assertThat(browser.texts("#explanation .pill")).containsExactly("holds", "fails", "holds", "fails");
        assertThat(browser.texts("#explanation td:first-child")).containsExactly("2");
        browser.awaitText("#explanation .check", "(?s)six-a-fan.*fan:ada.*from 6 to 7.*above 6");
        browser.awaitText("#health", "healthy");
        browser.saveScreenshot("console-explain");
        assertThat(browser.copiedBy("#explain .share")).doesNotContain(secrets().secret(Grant.READ));

        String freeSeat = ORDER.replace("A2", "A7");
        explain(browser, freeSeat, "would be declined.*the rule six-a-fan");
        explain(browser, freeSeat.replace("10000", "0"), "would be declined.*break limit 0");
        explain(browser, freeSeat.replace("ada", "bo"), "would commit");
        explain(browser, ORDER.replace("condition", "conditions"), "is invalid.*conditions");
        assertThat(client.lookUp("order-17")).isEqualTo(new KeyLookup(Position.of(6), null, null));

        client.append(sale("A7", "ada").withKey("order-17"));
        explain(browser, freeSeat, "would be declined.*Its key is closed.*Rules, if it had a new key");
    }

    @Test
    void nothingInAnEventOrALinkBecomesMarkup() {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        KestrelClient client = client();
        String markup = "javascript:alert(1)//'><img src=x onerror=alert(2)></pre></textarea><script>alert(3)</script>";
        client.admin().setRule(Rule.onTag("once", markup, 1, markup));
        Event hostile = Event.of(markup, markup).withMetadata(Map.of(markup, markup));
        committed(client.append(Append.of(hostile.withData("{\"%1$s\":\"%1$s\"}".formatted(markup)))
                .withKey(markup)));
        committed(client.append(Append.of(Event.of("Deep").withData("[".repeat(50_000) + "]".repeat(50_000)))));
        String append = """
                {"events": [{"type": "%1$s", "tags": ["%1$s"]}], "key": "%1$s",
                 "condition": [{"query": {"items": [{"tags": ["%1$s"]}]}}],
                 "limits": [{"taken": {"items": [{"tags": ["%1$s"]}]}, "atMost": 1}]}""".formatted(markup);

        Map<String, String> showsIt = Map.of(
                "events?key=" + encoded(markup), "#events .json-string",
                "events?query=" + encoded(markup) + "&history=" + encoded(markup), "#tag-card h2",
                "explain?append=" + encoded(append), "#explanation .events");
        showsIt.forEach((link, selector) -> {
            browser.open(address() + "/#/" + link);
            browser.awaitText(selector, "<script>alert");
            assertThat(browser.texts("main img, main script, a:not([href^='#/'])"))
                    .isEmpty();
        });
        browser.open(address() + "/#/events?position=2");
        browser.awaitText("#events pre", "^\\[\\n  \\[");
        assertThat(browser.errors()).isEmpty();
    }

    private String address() {
        return "http://" + cluster.leader().spec().http();
    }

    private static void goTo(Browser browser, String kind, String where) {
        browser.click("#seek-by [value=" + kind + "]");
        browser.enter("#seek-to", where);
    }

    private static void explain(Browser browser, String append, String pattern) {
        browser.enter("#append", append);
        browser.click("#explain .primary");
        browser.awaitText("#explanation", "(?s)" + pattern);
    }

    private static String encoded(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }
}

package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelClient;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Append;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a person can read, select and type in the console. It leaves screenshots in {@code target/}. */
class ConsoleReadingTest extends SecureProcessTest {
    private static final String LONG = "order:" + "0123456789".repeat(12) + "-end";

    @Test
    void tagsShowWholeAndUnmistakablyInAWindowOfAnyWidth() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        KestrelClient client = client();
        client.admin().setRule(Rule.onPrefix("once", "order:", 1, "SeatSold"));
        committed(client.append(Append.of(Event.of(
                        "SeatSold",
                        "fan:zo\u00eb b",
                        "fan:zoe\u0308",
                        "fan:ada ",
                        "fan:a\u200bda",
                        "fan:a\u00a0b",
                        "fan:\u202eada",
                        LONG)
                .withData(Data.of("{\"price\":80}")))));
        browser.open("http://" + first().spec().http() + "/#/events");
        browser.awaitText("#events", "SeatSold");
        assertThat(browser.texts("#events .tag"))
                .containsExactlyInAnyOrder(
                        "SeatSold",
                        "fan:zo\u00eb b",
                        "fan:zoeU+0308",
                        "fan:adaU+0020",
                        "fan:aU+200Bda",
                        "fan:aU+00A0b",
                        "fan:U+202Eada",
                        LONG);

        for (int width : List.of(1400, 1000, 700, 360)) {
            browser.resize(width);
            for (String page : List.of("events", "cluster")) {
                browser.click("#to-" + page);
                browser.awaitText("main:not([hidden])", "SeatSold");
                browser.saveScreenshot("console-" + page + "-" + width);
                assertThat(browser.cutOff("html, .card, .tag, summary"))
                        .as("%s at %d", page, width)
                        .isEmpty();
            }
        }
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void selectedTextStaysWhileTheRestGoesOn() {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        KestrelClient client = client();
        browser.open("http://" + first().spec().http());
        browser.awaitText("#health", "healthy");
        int sales = 0;
        for (String part : List.of("#members small", "#facts dd")) {
            String selected = browser.select(part);
            committed(client.append(sale("A" + ++sales, "ada")));
            browser.awaitTexts("#members td:nth-child(3)", String.valueOf(sales));
            assertThat(browser.selection()).isNotEmpty().isEqualTo(selected);
        }

        browser.click("#to-events");
        browser.click("#live");
        browser.awaitText("#found", "as of position 2");
        committed(client.append(sale("B1", "bo")));
        browser.awaitText("#events", "seat:B1");
        browser.select("#events .tag");
        committed(client.append(sale("B2", "bo")));
        browser.awaitText("#found", "waits while text is selected");
        assertThat(browser.selection()).isEqualTo("SeatSold");
        browser.select("h1");
        browser.awaitText("#events", "seat:B2");
    }

    @Test
    void aTimeMayBeWrittenAsItsExampleOrAsALogHasIt() {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        browser.open("http://" + first().spec().http() + "/#/events?time=2000-01-01");
        browser.awaitText("#found", "2000-01-01");
        String example = browser.evaluate("document.getElementById('seek-to').placeholder");
        for (String time :
                List.of(example, "2027-01-04T17:00:00+0200", "2027-01-04 16:00:00,000+01", "2027-01-04t15:00z")) {
            browser.enter("#seek-to", "soon");
            browser.awaitText("#found", "Write a time");
            browser.enter("#seek-to", time);
            browser.awaitText("#found", "2027-01-04 15:00:00 UTC");
        }
    }

    @Test
    void theFormSaysWhatIsWrongWithAToken() {
        Browser browser = closedAfterwards(new Browser());
        startSecure(1);
        browser.open("https://" + first().spec().http());
        browser.awaitText("#health", "needs a token");
        for (String wrong : List.of("a-guess", "“quoted”")) {
            browser.enter("#token", wrong);
            browser.awaitText("#sign-in", "does not know it");
            browser.enter("#token", secrets().secret(Grant.METRICS));
            browser.awaitText("#sign-in", "is not enough");
        }
        browser.enter("#token", secrets().secret(Grant.READ));
        browser.awaitText("#health", "healthy");
        assertThat(browser.isShown("#sign-in")).isFalse();
    }
}

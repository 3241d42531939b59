package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Event;
import io.kestrel.model.Nack;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConsoleDetailsTest extends RealProcessTest {
    @Test
    void aMessageThatIsParkedAgainShowsItsNewErrorExactly() {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        client().consumers().put(ConsumerDefinition.of("mail", Query.ALL).maxAttempts(1));
        committed(client().append(sale("A1", "ada")));
        park("no address");
        browser.open("http://" + cluster.leader().spec().http());
        browser.awaitText("#consumers tr", "no address");

        // The page sees nothing of the time between.
        browser.evaluate("""
                (() => {
                  const [real, held] = [fetch, new Promise(release => { window.release = release; })];
                  window.fetch = (...request) => { if (String(request[0]).includes("v1/cluster")) window.isHeld = true; return held.then(() => real(...request)); };
                })()""");
        await(
                "the page's next question",
                () -> browser.evaluate("window.isHeld").equals("true"));
        client().consumers().replay("mail");
        park("no such\u200bhost");
        browser.evaluate("release()");

        browser.awaitText("#consumers tr", "no suchU\\+200Bhost");
    }

    @Test
    void dataShowsItsInvisibleCharactersButKeepsItsLines() {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        committed(client().append(Append.of(Event.of("Paid").withData("{\n  \"to\": \"ada\u202e\"\n}"))));

        browser.open("http://" + cluster.leader().spec().http() + "/#/events");
        browser.awaitTexts("#events summary .code-point", "U+202E");
        browser.click("#events summary");
        browser.awaitTexts("#events pre .code-point", "U+202E");
    }

    @Test
    void theBusiestKeepTheirLabelsInANarrowWindow() {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        browser.resize(400);
        browser.open("http://" + cluster.leader().spec().http());
        String labels =
                "[...document.querySelectorAll('#top-tokens td')].map(each => getComputedStyle(each, '::before').content).join()";

        var shown = new StringBuilder();
        await("a token", () -> {
            client().append(Append.of(Event.of("Noise")));
            return shown.append(browser.evaluate(labels)).indexOf(",") >= 0;
        });

        assertThat(shown).contains("Appends/s");
    }

    private void park(String error) {
        Receipt receipt = client().consumers()
                .receive("mail", 1, Duration.ofMinutes(1))
                .getFirst()
                .receipt();
        client().consumers().nack("mail", List.of(receipt), Nack.failed(error, Duration.ZERO));
    }
}

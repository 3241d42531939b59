package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The README's examples do what it says. */
class ReadmeTest extends RealProcessTest {
    private final Guide readme = new Guide("README.md");

    @Test
    void theCommandsPrintWhatTheirCommentsSay() throws IOException {
        start(1);
        List<String> examples = readme.fenced("sh")
                .getFirst()
                .lines()
                .filter(line -> line.contains(" # "))
                .toList();
        assertThat(examples).isNotEmpty();

        for (String example : examples) {
            String[] commandAndComment = example.split(" +# ");
            assertThat(outputOf(commandAndComment[0].split(" "))).as(example).contains(commandAndComment[1]);
        }
    }

    @Test
    void theJavaExampleIsThisCodeAndSellsTheSeatOnce() {
        readme.requireJavaIsCopiedIn(getClass());
        start(1);

        assertThat(buy(client())).isInstanceOf(Outcome.Accepted.class);
        assertThat(buy(client())).isInstanceOf(Outcome.Declined.class);
    }

    private static Outcome<String> buy(KestrelClient client) {
        Event sold = Event.of("SeatSold", "seat:A1", "fan:ada", "code:EARLY");
        Fact<Boolean> taken = Fact.exists(Query.typeAndTags("SeatSold", "seat:A1"));

        Outcome<String> outcome = client.decide(Decision.given(taken)
                .<String>then(facts -> facts.get(taken) ? Verdict.no("seat taken") : Verdict.append(sold))
                .within(Limit.atMost(6, Query.typeAndTags("SeatSold", "fan:ada")), "six tickets a fan")
                .within(Limit.atMost(10_000, Query.typeAndTags("SeatSold", "code:EARLY")), "code used up"));
        return outcome;
    }

    private String outputOf(String[] words) throws IOException {
        if (!words[0].equals("curl"))
            return kestrel(Arrays.copyOfRange(words, 1, words.length)).out();
        return cluster.leader()
                .http()
                .post(words[2].substring(words[2].indexOf('/')), words[4].replace("'", ""))
                .body();
    }
}

package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The README's examples do what it says. Those in Python and TypeScript run in the tests of those clients. */
class ReadmeTest extends RealProcessTest {
    /** The rule that the README's commands set, and that its programs run into. */
    static final Rule SIX_A_FAN = Rule.onPrefix("six-a-fan", "fan:", 6, "SeatSold");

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
        assertThat(client().admin().rules()).containsExactly(SIX_A_FAN);
    }

    @Test
    void theJavaExampleIsThisCodeAndSellsSixOfSevenSeats() {
        readme.requireJavaIsCopiedIn(getClass());
        start(1);
        committed(client().append(sale("A1", "ada")));

        runTheJavaExample(cluster.grpcAddresses().getFirst());

        assertThat(client().admin().rules()).containsExactly(SIX_A_FAN);
        assertThat(client().count(Query.tagged("fan:cy"))).isEqualTo(6);
        var seventh = (AppendResult.Declined) client().append(Append.of(Event.of("SeatSold", "seat:B7", "fan:cy")));
        assertThat(readme.fenced("java").getFirst()).endsWith("// " + seventh.explanation() + "\n");
    }

    private static void runTheJavaExample(String address) {
        try (KestrelClient client = KestrelClient.connect(address)) { // such as "127.0.0.1:50051"
            client.admin().setRule(Rule.onPrefix("six-a-fan", "fan:", 6, "SeatSold"));

            for (int n = 1; n <= 7; n++) {
                String seat = "seat:B" + n;
                Append sale =
                        Append.of(Event.of("SeatSold", seat, "fan:cy")).onlyIf(Clause.noneEver(Query.tagged(seat)));
                if (client.append(sale) instanceof AppendResult.Declined no) System.out.println(no.explanation());
            }
        }
        // rule 'six-a-fan' keeps the balance of fan:cy between 0 and 6, and it was 6 at position 7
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

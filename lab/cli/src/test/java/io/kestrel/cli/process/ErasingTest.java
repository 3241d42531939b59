package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The last recipe of docs/modelling.md, which moves a log to a new cluster without what it held in the clear. */
class ErasingTest extends RealProcessTest {
    private static final String ADDRESS = "ada@example.com";

    @Test
    void noSaleHasItsTicketIssuedAgain() throws Exception {
        String recipe = Guide.read(Guide.ROOT.resolve("docs/modelling.md"))
                .replaceAll("\\s+", " ")
                .replaceFirst(".*in the clear stays there", "");
        start(1);
        createTheConsumerAfter(0);
        KestrelClient before = client();
        for (String seat : List.of("A1", "A2", "A3")) sellAndIssue(before, seat, ADDRESS);

        Path rewritten =
                withoutRows(kestrel("read", "--export").succeeded().out().replace(ADDRESS, "forgotten"));
        cluster = closedAfterwards(LocalCluster.prepare(
                ClusterOptions.in(dir.resolve("imported")).nodes(1).light()));
        String folder = cluster.node("n1").dataDir().toString();
        long head = CommandRun.of("import", rewritten.toString(), "--data", folder, "--json")
                .succeeded()
                .json()
                .get("head")
                .asLong();
        cluster.startAll();
        cluster.node("n1").await("an answer", _ -> true);
        kestrel("init").succeeded();
        cluster.awaitReady();
        // An operator gives the option only if the guide says so.
        createTheConsumerAfter(recipe.contains("`--after` and the imported head") ? head : 0);
        KestrelClient after = client();
        sellAndIssue(after, "A4", "");

        assertThat(after.count(Query.ofTypes("TicketIssued"))).isEqualTo(4);
        assertThat(kestrel("read", "--export").succeeded().out()).doesNotContain(ADDRESS);
        assertThat(recipe).contains("stop the writers", "each consumer has no lag", "settle its parked messages");
    }

    private void createTheConsumerAfter(long position) {
        kestrel("consumer", "create", "tickets", "--type", "SeatSold", "--order-by", "fan:", "--after", "" + position)
                .succeeded();
    }

    /** All sales are one fan's, so this one's message comes after any earlier one. */
    private static void sellAndIssue(KestrelClient client, String seat, String data) {
        Event sold = Event.of("SeatSold", "seat:" + seat, "fan:1").withData(data);
        Position position = committed(client.append(Append.of(sold))).last();
        await("the ticket of " + seat, () -> {
            boolean issued = false;
            for (ConsumerMessage message : client.consumers().receive("tickets", 1, Duration.ofMillis(200))) {
                committed(client.append(Append.of(Event.of("TicketIssued")).acknowledging(message.receipt())));
                issued = message.position().equals(position);
            }
            return issued;
        });
    }

    private Path withoutRows(String export) throws IOException, InterruptedException {
        Path filtered = dir.resolve("filtered");
        Process filter = new ProcessBuilder("sh", "-c", new Guide("docs/importing.md").block("sed "))
                .redirectInput(Files.writeString(dir.resolve("export"), export).toFile())
                .redirectOutput(filtered.toFile())
                .start();
        assertThat(filter.waitFor()).isZero();
        return filtered;
    }
}

package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.Processes;
import io.kestrel.cli.local.Reaper;
import io.kestrel.client.ConsumerWorker;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.tools.ClientBuilds;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The commands and the workers of docs/consumers.md. */
class ConsumerGuideTest extends RealProcessTest {
    private static final int SALES = 50;

    private final Guide guide = new Guide("docs/consumers.md");
    private KestrelClient kestrel;

    @BeforeEach
    void startANode() {
        start(1);
        kestrel = client();
    }

    @Test
    void java() {
        guide.requireJavaIsCopiedIn(getClass());
        issueTickets(() -> {
            ConsumerWorker worker = kestrel.consumers().work("tickets", message -> {
                List<Event> tickets = message.events().stream()
                        .map(sale -> Event.of("TicketIssued", "order:" + sale.tagValue("order:")))
                        .toList();
                AppendResult answer = kestrel.append(Append.of(tickets).acknowledging(message.receipt()));
                if (!(answer instanceof AppendResult.Committed)) throw new IllegalStateException(answer.toString());
            });
            closedAfterwards(worker);
        });
    }

    @Test
    void theRecipeForParkedMessagesKeepsTheConsumer() {
        String recipe = Guide.read(Path.of("../../docs/consumers.md"))
                .split("## Parked messages", -1)[1]
                .split("\n## ", -1)[0];
        assertThat(recipe).contains("consumer replay").doesNotContain("consumer delete");
    }

    @Test
    void positionsAreNotAdvisedAsKeys() {
        assertThat(Guide.read(Path.of("../../docs/consumers.md")).replace('\n', ' '))
                .contains("an idempotency key from each event itself: its `id`")
                .doesNotContain("`position` as its idempotency key");
    }

    @Test
    void python() {
        Toolchain.prepare("python", ClientBuilds::installPython);
        Toolchain.run(ClientBuilds.pythonFolder(), ClientBuilds.python(), "tests/check_consumers.py", address());
        issueTickets(() -> startWorker(
                ClientBuilds.pythonFolder(),
                ClientBuilds.python(),
                "-c",
                guide.fenced("python").getFirst()));
    }

    @Test
    void pythonWithAsyncio() {
        Toolchain.prepare("python", ClientBuilds::installPython);
        issueTickets(() -> startWorker(ClientBuilds.pythonFolder(), ClientBuilds.python(), "tests/async_worker.py"));
    }

    @Test
    void typeScript() {
        Toolchain.prepare("typescript", ClientBuilds::installTypeScript);
        ClientBuilds.buildTypeScript();
        Path sources = ClientBuilds.typeScriptFolder();
        assertThat(guide.fenced("ts")).containsExactly(Guide.read(sources.resolve("examples/worker.ts")));
        Toolchain.run(sources, "node", "build/test/check-consumers.js", address());
        issueTickets(() -> startWorker(sources, "node", "build/examples/worker.js"));
    }

    @Test
    void pythonCarriesTraceContext() {
        Toolchain.prepare("python", ClientBuilds::installPython);
        Toolchain.run(ClientBuilds.pythonFolder(), ClientBuilds.python(), "tests/check_traces.py", address());
    }

    @Test
    void typeScriptCarriesTraceContext() {
        Toolchain.prepare("typescript", ClientBuilds::installTypeScript);
        ClientBuilds.buildTypeScript();
        Toolchain.run(ClientBuilds.typeScriptFolder(), "node", "build/test/check-traces.js", address());
    }

    /** The first sale has no order, so its handler fails. The next three are one append. */
    private void issueTickets(Runnable startWorker) {
        run("create", "--max-attempts", "1", "--ack-within", "3600");
        Position poison = committed(kestrel.append(Append.of(Event.of("SeatSold", "fan:0"))))
                .first();
        List<Event> sales = IntStream.range(0, SALES)
                .mapToObj(i -> Event.of("SeatSold", "fan:" + i % 5, "order:" + i))
                .toList();
        committed(kestrel.append(Append.of(sales.subList(0, 3))));
        for (Event sale : sales.subList(3, SALES)) committed(kestrel.append(Append.of(sale)));

        startWorker.run();

        await("the tickets", () -> kestrel.consumers().list().getFirst().lagEvents() == 0);
        assertThat(kestrel.read(Read.of(Selection.events(Query.ofTypes("TicketIssued"))))
                        .first()
                        .events())
                .map(ticket -> ticket.tagValue("order:"))
                .hasSize(SALES)
                .doesNotHaveDuplicates();
        assertThat(run("list")).contains("tickets");
        assertThat(run("show")).containsPattern("(?m)^" + poison + " .*(Error|Exception)");
        assertThat(run("replay")).contains(": 1.");
        assertThat(run("delete")).contains("is deleted");
        assertThat(guide.notTaken()).isEmpty();
    }

    private String run(String subcommand, String... more) {
        Stream<String> words = Stream.of(
                        guide.take("./kestrel consumer " + subcommand).split(" "))
                .skip(1);
        return kestrel(Stream.concat(words, Stream.of(more)).toArray(String[]::new))
                .succeeded()
                .out();
    }

    private void startWorker(Path directory, String... command) {
        var worker = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        worker.environment().put("KESTREL_CONNECT", address());
        try {
            Process process = worker.start();
            Reaper.watch(process);
            closedAfterwards((AutoCloseable) () -> Processes.kill(process));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String address() {
        return cluster.grpcAddresses().getFirst();
    }
}
